// The leader's assessment of one worker, which the placement of gangs, tasks and replicas reads.
#pragma once

#include <compare>
#include <cstdint>

namespace lockstep {

/// In order of decreasing preference.
enum class HealthState {
  kHealthy,
  kDegraded,    ///< It works, but its CPU, link or disk is much slower than those of its peers.
  kQuarantined  ///< It is silent or fails repeatedly, or other workers cannot reach it.
};

struct WorkerCondition {
  HealthState state = HealthState::kHealthy;
  uint32_t severity = 0;        ///< Orders the workers of one state. 0 exactly for a healthy worker.
  bool is_unreachable = false;  ///< Quarantined, and work on it would fail or give wrong results.

  friend auto operator<=>(const WorkerCondition&, const WorkerCondition&) = default;
};

}  // namespace lockstep
