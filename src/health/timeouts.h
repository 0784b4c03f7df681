// All timeouts of failure detection (docs/failure-detection.md).
#pragma once

#include <algorithm>

#include "lockstep/types.h"

namespace lockstep {

/// The interval between the ticks of a worker that has a gang or waits for an answer.
inline constexpr Duration kProbeInterval = std::chrono::milliseconds(250);
/// Between heartbeats to the leader, and the silence after which a peer gets probes.
inline constexpr Duration kHeartbeatInterval = 2 * kProbeInterval;
/// Ticks are not exact, and an interval that is almost over must not wait for the next one.
inline constexpr Duration kTickTolerance = std::chrono::milliseconds(100);
/// With one tick, it stays below the 10 s in which any failure must end all ranks of a gang.
inline constexpr Duration kGangLeaseDuration = std::chrono::milliseconds(9500);
/// A worker's ranks end when it has not run, or has had no answer of a leader, for this long.
inline constexpr Duration kWorkerLeaseDuration = std::chrono::seconds(9);
/// Witnesses without a leader extend that lease by this. With a failover, it stays below 10 s.
inline constexpr Duration kWitnessLeaseDuration = std::chrono::seconds(5);
/// A pause of 0.5 s between two heartbeats must not exceed the suspicion timeout.
inline constexpr Duration kMinimumWorkerTimeout = 4 * kHeartbeatInterval;
/// Gang nodes send a beacon in each tick, so a pause of 0.5 s stays one tick below this.
inline constexpr Duration kMinimumFenceTimeout = 4 * kProbeInterval;
/// Data from a silent worker's machine shows that it runs, if it has arrived within this time.
inline constexpr Duration kSignOfLifeDuration = std::chrono::milliseconds(400);
inline constexpr Duration kMaximumLinkTimeout = kGangLeaseDuration - kHeartbeatInterval;

/// Set in the coordinators' configuration. Workers receive them when they register.
struct HealthTimeouts {
  Duration worker_timeout = std::chrono::milliseconds(2500);  ///< For a silence that no delay explains.
  Duration link_timeout = std::chrono::seconds(8);            ///< For any other silence.
  /// A gang with a recent checkpoint is fenced when no worker has heard one of its nodes for this long, even
  /// before that worker is lost (journal/decisions/early-fencing.md). Only the leader uses it.
  Duration fence_timeout = get_default_fence_timeout();

  /// The minimum saves 0.5 s at each lost machine, but a pause together with a sudden queue exceeds it.
  Duration get_default_fence_timeout() const {
    return std::max(kMinimumFenceTimeout, worker_timeout * 3 / 5);
  }
  /// After this silence a peer is avoided, but nothing fails.
  Duration get_suspicion_timeout() const { return worker_timeout / 2; }
};

}  // namespace lockstep
