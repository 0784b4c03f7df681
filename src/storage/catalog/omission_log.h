// Tells the workers which replicas to omit from their inventories (docs/formats/paging.md).
#pragma once

#include "storage/catalog/block_table.h"

namespace lockstep::storage {

/// The invariant: a worker at a PagingPosition omits only blocks that were paged out at that position, with
/// it as a holder. A registration replays the later page-ins, so an inventory has every resident block.
class OmissionLog {
 public:
  OmissionLog(CatalogContext& context, BlockTable& blocks) : context_(context), blocks_(blocks) {}

  /// Call it in the order of their numbers.
  void restore_record(const wire::PageInRecord& record);
  /// Submits `mutation`, which pages in `blocks`, and has their holders report them again.
  void submit_page_in(Mutation mutation, const std::vector<proto::BlockRef>& blocks);
  /// Answers an inventory that has stopped at `position`.
  void continue_inventory(WorkerId worker_id, const wire::PagingPosition& position);
  /// Has a holder check and omit its replica of an unretained block in a page, and forgets that replica.
  void omit_replica(WorkerId worker_id, const std::string& dataset_name, const proto::BlockRef& block);

 private:
  wire::OmissionCommand& add_command(WorkerId worker_id, bool has_position);

  CatalogContext& context_;
  BlockTable& blocks_;
  std::deque<wire::PageInRecord> records_;  ///< The latest ones, including those that are not durable.
  uint64_t durable_count_ = 0;
};

}  // namespace lockstep::storage
