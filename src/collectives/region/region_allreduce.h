#pragma once

#include "collectives/region/region_exchange.h"

namespace lockstep::collectives {

/// A plan and its executions.
class RegionAllreduce {
 public:
  explicit RegionAllreduce(RankRegions regions) : plan_{std::move(regions)} {}

  RegionPlan& plan() { return plan_; }

  /// Runs on the node's driver, after `arrival`. Executions with equal `offset_bytes` run one at a time, in
  /// call order. `progress` is null unless the execution is incremental.
  Task execute_plan(Context& context, const OperationRecord& record, size_t offset_bytes,
                    uint32_t active_rank_count, const TileProgress* progress, Task arrival);

 private:
  struct ExecutionCounts {
    uint64_t started_count = 0;
    uint64_t completed_count = 0;
  };

  RegionPlan plan_;
  std::map<size_t, ExecutionCounts> counts_by_offset_;  ///< Only offsets with an incomplete execution.
  std::vector<std::unique_ptr<RegionExchange>> unused_exchanges_;
};

}  // namespace lockstep::collectives
