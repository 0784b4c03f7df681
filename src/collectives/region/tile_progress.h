// The tiles of an incremental region allreduce that the ranks of a node have not finished.
#pragma once

#include <set>
#include <unordered_map>

#include "collectives/region/region_plan.h"

namespace lockstep::collectives {

/// Each calling rank has one for an execution. It first reports the indices of all its contributed tiles to
/// the node's driver, and then those that it finishes.
class TileProgress {
 public:
  /// The arguments outlive this object. The node's first `caller_count` ranks take part.
  TileProgress(Context& context, const RegionPlan& plan, const OperationRecord& record,
               uint32_t caller_count);

  /// Finishes this rank's contributed tiles that lie wholly inside `area`.
  Status finish_area(size_t array_index, const Rectangle& area);
  void finish_all_tiles();
  /// Whether this rank has sent, or the driver received, all reports so far.
  bool is_idle() const { return std::ranges::all_of(transfers_, &Task::is_done); }

  /// On the driver: completes when every rank has finished `tiles`.
  Task wait_for_tiles(std::span<const NodeTile* const> tiles) const;
  Task wait_for_all_tiles() const;

 private:
  void report_finished_tiles(std::vector<uint32_t> tile_indices);
  Task send_report(std::vector<uint32_t> tile_indices);
  Task receive_reports(uint32_t local_rank);
  void add_writers(std::span<const uint32_t> tile_indices, int32_t count);

  Context& context_;
  const RegionPlan& plan_;
  const OperationRecord& record_;
  std::set<uint32_t> unfinished_indices_;  ///< Of this rank.
  std::vector<Task> transfers_;

  // Only on the driver.
  uint32_t unreported_rank_count_;
  std::unordered_map<uint32_t, int32_t> writer_counts_;  ///< By tile index.
};

}  // namespace lockstep::collectives
