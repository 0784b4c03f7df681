// Reads all pages in the background, to repair their blocks and to tell them from garbage
// (docs/formats/paging.md).
#pragma once

#include "storage/catalog/dataset_pager.h"
#include "storage/catalog/replica_repair.h"

namespace lockstep::storage {

/// It has no durable state: every worker registers with a new leader, which causes a pass.
class PageAudit {
 public:
  PageAudit(CatalogContext& context, BlockTable& blocks, GarbageCollector& collector,
            const ReplicaRepair& repair, PageStore& pages, DatasetPager& pager)
      : context_(context),
        blocks_(blocks),
        collector_(collector),
        repair_(repair),
        pages_(pages),
        pager_(pager) {}

  /// The next pass has the worker check its paged-out replicas, and moves them if it drains or its disk
  /// fails.
  void examine_worker(WorkerId worker_id);
  /// A pass after the repair delay moves the worker's replicas, unless it has returned.
  void handle_worker_lost(WorkerId worker_id);
  /// Takes the parts of a worker's report that concern its omitted replicas.
  void handle_report(WorkerId worker_id, const wire::WorkerStorageReport& report);
  /// Starts a pass if one is due, and reads its next page.
  void advance_pass();
  void add_metrics(std::map<std::string, double>& metrics) const;

 private:
  enum class Condition { kIntact, kNeedsPageIn, kUnreadable };

  struct Pass {
    Duration start_time{};
    std::set<WorkerId> worker_ids;  ///< They check their replicas.
    std::string next_name;
    uint64_t unreadable_block_count = 0;
    bool has_read_all_pages = true;
    bool has_deferred_repairs = false;
  };

  void page_in_for_repair(std::vector<std::string> names);
  void read_next_page();
  void examine_page(const wire::DatasetPage& page);
  Condition examine_block(const wire::PagedDataset& dataset, const proto::BlockRef& reference,
                          bool may_repair);
  void finish_pass();

  CatalogContext& context_;
  BlockTable& blocks_;
  GarbageCollector& collector_;
  const ReplicaRepair& repair_;
  PageStore& pages_;
  DatasetPager& pager_;
  std::optional<Pass> pass_;
  bool needs_pass_ = true;  ///< For another reason than garbage.
  bool is_reading_ = false;
  std::set<WorkerId> unchecked_worker_ids_;
  std::map<WorkerId, Duration> repair_times_;  ///< Of the lost workers that may still return.
  Duration next_read_time_{};
  Duration next_garbage_pass_time_{};
  uint64_t pass_count_ = 0;
  uint64_t unreadable_block_count_ = 0;  ///< In the last pass.
};

}  // namespace lockstep::storage
