// The leader's assessment of one worker, which the placement of gangs, tasks and replicas reads.
#pragma once

namespace lockstep {

/// In order of decreasing preference.
enum class HealthState {
  kHealthy,
  kDegraded,    ///< It works, but its CPU, link or disk is much slower than those of its peers.
  kQuarantined  ///< It is silent or fails repeatedly, or other workers cannot reach it.
};

}  // namespace lockstep
