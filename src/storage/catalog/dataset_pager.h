// Moves idle sealed datasets into pages, and back when they are needed (docs/formats/paging.md).
#pragma once

#include "storage/catalog/dataset_compactor.h"
#include "storage/catalog/omission_log.h"

namespace lockstep::storage {

/// A dataset is either resident, with its own keys and an entry in the DatasetTable, or in one page. One
/// transaction moves it, and no client can observe that.
class DatasetPager {
 public:
  using Callback = std::function<void(const Status&)>;

  DatasetPager(CatalogContext& context, BlockTable& blocks, GarbageCollector& collector,
               DatasetTable& datasets, CompactionRecovery& recovery, PageStore& pages)
      : context_(context),
        blocks_(blocks),
        collector_(collector),
        datasets_(datasets),
        recovery_(recovery),
        pages_(pages) {}

  OmissionLog& get_omissions() { return omissions_; }
  /// Returns false if the DatasetTable alone shows whether `name` exists.
  bool may_be_paged_out(const std::string& name) const;
  /// Calls `on_resident` when none of `names` is paged out, and at once if that needs no read. It gets an
  /// error if a page is corrupt.
  void page_in(std::vector<std::string> names, Callback on_resident);
  /// Starts a page-out if more than CatalogOptions::resident_dataset_count datasets are resident.
  void page_out_if_due();

 private:
  struct PageIn {
    std::vector<std::string> names;  ///< Ascending.
    Callback on_resident;
    size_t next_index = 0;
  };

  void continue_page_in(const std::shared_ptr<PageIn>& request, Status status);
  /// Pages in those of the next names that one transaction can take from the cached page.
  void page_in_batch(const wire::PageInfo& info, const wire::DatasetPage& page, PageIn& request);
  /// Every mutation of the datasets that were last used before `idle_time` is durable.
  void page_out_batch(Duration idle_time);
  /// Returns nothing unless only the dataset needs its blocks, and they have exactly their durable replicas.
  std::optional<wire::PagedDataset> prepare_page_out(const DatasetEntry& dataset, Duration idle_time) const;
  void submit_page_out(const wire::PageInfo* info, std::vector<wire::PagedDataset> batch);
  void forget_blocks(const wire::PagedDataset& dataset, const std::vector<RetentionId>& retention_ids);

  CatalogContext& context_;
  BlockTable& blocks_;
  GarbageCollector& collector_;
  DatasetTable& datasets_;
  CompactionRecovery& recovery_;
  PageStore& pages_;
  OmissionLog omissions_{context_, blocks_};
  std::multiset<std::string> awaited_names_;  ///< Of the unfinished page-ins.
  std::string next_name_;                     ///< At which the search for idle datasets continues.
  Duration next_page_out_time_{};
  bool is_page_out_pending_ = false;
};

}  // namespace lockstep::storage
