// All timeouts of failure detection (docs/failure-detection.md).
#pragma once

#include "lockstep/types.h"

namespace lockstep {

/// The interval between the ticks of a worker that has a gang or waits for an answer.
inline constexpr Duration kProbeInterval = std::chrono::milliseconds(250);
/// Between heartbeats to the leader, and the silence after which a peer that is in use gets probes.
inline constexpr Duration kHeartbeatInterval = 2 * kProbeInterval;
/// The silence after which a peer that is watched in the background gets probes.
inline constexpr Duration kBackgroundProbeInterval = 8 * kProbeInterval;
/// With one tick, it stays below the 10 s in which any failure must end all ranks of a gang.
inline constexpr Duration kGangLeaseDuration = std::chrono::milliseconds(9500);

/// A pause of 0.5 s between two heartbeats must not exceed the suspicion timeout.
inline constexpr Duration kMinimumWorkerTimeout = 4 * kHeartbeatInterval;
/// The connection timeout must end before the lease.
inline constexpr Duration kMaximumLinkTimeout =
    kGangLeaseDuration - kBackgroundProbeInterval - kHeartbeatInterval;

/// Set in the coordinators' configuration. Workers receive them when they register.
struct HealthTimeouts {
  /// A worker that several others do not hear for this long has failed.
  Duration worker_timeout = std::chrono::milliseconds(2500);
  /// A link that answers no probe for this long has failed.
  Duration link_timeout = std::chrono::seconds(6);

  /// After this silence a peer is avoided, but nothing fails.
  Duration get_suspicion_timeout() const { return worker_timeout / 2; }
  /// The limit for whatever can be slow without a fault: a first contact, a TCP connection that is
  /// retransmitting, and many workers that are silent at once.
  Duration get_connection_timeout() const { return link_timeout + kBackgroundProbeInterval; }
};

}  // namespace lockstep
