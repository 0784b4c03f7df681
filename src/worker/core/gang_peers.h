#pragma once

#include <map>

#include "health/link_monitor.h"
#include "worker/core/gang_topology.h"

namespace lockstep {

/// The nodes on which one node of an attempt depends: its tree neighbours, and those on other hosts to which
/// its ranks are connected. It has the LinkMonitor watch them. All times are the attempt's active time.
class GangPeers {
 public:
  /// The arguments outlive this object.
  GangPeers(const proto::LaunchGang& launch, const GangTopology& topology, LinkMonitor& monitor);

  void add_link(uint32_t node_index, Duration active_time);
  /// For a program whose own transport may connect any pair of ranks.
  void add_all_links(Duration active_time);
  void record_message(uint32_t node_index) { monitor_.record_message(get_worker_id(node_index)); }

  /// Call in every tick. Returns a failure if a peer is unreachable. A cut link that is in use blocks the
  /// ranks, so links outside the tree are watched in the background unless `is_node_blocked`.
  std::optional<proto::Failure> watch_peers(Duration active_time, bool is_node_blocked);
  /// Returns the longest silence of a peer outside the tree that the latest watch_peers has found.
  Duration get_link_silence() const { return link_silence_; }

  proto::Failure make_failure(uint32_t node_index, proto::AbortCause::Kind kind,
                              std::string_view reason) const;
  WorkerId get_worker_id(uint32_t node_index) const {
    return {launch_.nodes(node_index).address().worker_id()};
  }

 private:
  proto::LinkState watch_peer(uint32_t node_index, Duration watch_duration, bool is_background);

  const proto::LaunchGang& launch_;
  const GangTopology& topology_;
  LinkMonitor& monitor_;
  std::map<uint32_t, Duration> watch_start_times_;
  bool has_all_links_ = false;
  Duration link_silence_{};
};

}  // namespace lockstep
