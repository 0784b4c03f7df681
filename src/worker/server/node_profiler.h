// Combines the profiles of a node's ranks with the counters of its machine (docs/explain.md).
#pragma once

#include <optional>

#include "lockstep/types.h"
#include "proto/profile.pb.h"
#include "utilities/machine_ticks.h"

namespace lockstep {

/// Created when the ranks pass the start fence.
class NodeProfiler {
 public:
  /// `core_count` is the node's share of the machine's cores.
  NodeProfiler(uint32_t worker_id, uint32_t rank_count, double core_count);

  /// The first call marks the time from which the attempt has its slots.
  void start_usage();
  /// Call it when a rank has finished. Its values are not trusted.
  void add_rank(const proto::RankProfile& rank, bool is_first_rank);
  proto::NodeProfile get_profile() const;

 private:
  TimePoint start_time_ = Clock::now();
  TimePoint slot_time_ = start_time_;
  TimePoint finish_time_ = start_time_;
  std::optional<MachineTicks> initial_ticks_;
  proto::NodeProfile profile_;
};

}  // namespace lockstep
