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
  void record_message(uint32_t node_index) { monitor_.record_message(get_address(node_index)); }
  /// Call in every tick. Returns a failure if a peer is unreachable.
  std::optional<proto::Failure> watch_peers(Duration active_time);
  /// Returns the longest silence of a peer that the latest watch_peers has found.
  Duration get_link_silence() const { return link_silence_; }
  proto::Failure make_failure(uint32_t node_index, proto::AbortCause::Kind kind,
                              std::string_view reason) const;

 private:
  const proto::WorkerAddress& get_address(uint32_t index) const { return launch_.nodes(index).address(); }

  const proto::LaunchGang& launch_;
  LinkMonitor& monitor_;
  std::map<uint32_t, Duration> watch_start_times_;
  Duration link_silence_{};
};

}  // namespace lockstep
