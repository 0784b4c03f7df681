#include "collectives/region/region_allreduce.h"

namespace lockstep::collectives {

Task RegionAllreduce::execute_plan(Context& context, const OperationRecord& record, size_t offset_bytes,
                                   uint32_t active_rank_count, const TileProgress* progress, Task arrival) {
  ExecutionCounts& counts = counts_by_offset_[offset_bytes];
  const uint64_t index = counts.started_count++;
  co_await arrival;
  co_await context.executor.wait_until([&counts, index] { return counts.completed_count == index; });
  if (unused_exchanges_.empty())
    unused_exchanges_.push_back(std::make_unique<RegionExchange>(context, plan_));
  // The buffers that were used last are the most likely to be in the cache.
  std::unique_ptr<RegionExchange> exchange = std::move(unused_exchanges_.back());
  unused_exchanges_.pop_back();
  co_await exchange->exchange_tiles(record, offset_bytes, active_rank_count, progress);
  unused_exchanges_.push_back(std::move(exchange));
  if (++counts.completed_count == counts.started_count) counts_by_offset_.erase(offset_bytes);
}

}  // namespace lockstep::collectives
