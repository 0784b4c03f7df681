#pragma once

#include <map>
#include <optional>

#include "health/timeouts.h"
#include "proto/gang.pb.h"
#include "worker/core/gang_topology.h"

namespace lockstep {

/// Tracks the latest time at which every node of the gang is known to have run. A node stops
/// kGangLeaseDuration after that time, so timeouts cannot add up when nodes fail before they pass on an
/// abort. The pings along the tree carry the time, always on the receiver's clock, and each hop ages it by
/// one tick.
class GangLease {
 public:
  GangLease(const GangTopology& topology, TimePoint now);

  /// `pause` is the result of ActiveClock::advance_to.
  void advance_to(TimePoint now, Duration pause);
  /// Returns a tree neighbour on whose side some node has not been confirmed for kGangLeaseDuration.
  std::optional<uint32_t> find_expired_neighbour() const;

  /// Ignores a node that is not a tree neighbour.
  void record_ping(uint32_t node_index, const proto::Ping& ping);
  /// Call directly after advance_to. `link_silence` is this node's longest wait for a node outside the tree.
  void annotate_ping(uint32_t node_index, Duration link_silence, proto::Ping& ping) const;

 private:
  struct Neighbour {
    std::optional<Duration> send_time;       ///< Of its latest ping, on its own clock.
    std::optional<Duration> confirmed_time;  ///< All nodes on its side of the tree ran then.
  };

  TimePoint launch_time_;  ///< The origin of this node's clock.
  Duration time_{};
  Duration resume_time_{};  ///< The end of this process's latest pause, which starts a new lease.
  std::map<uint32_t, Neighbour> neighbours_;
};

}  // namespace lockstep
