#pragma once

#include <map>
#include <set>

#include "lockstep/types.h"
#include "proto/gang.pb.h"
#include "rendezvous/gang_topology.h"

namespace lockstep {

/// Decides which nodes to ping, and detects silent ones. Of two nodes, the one with the higher index connects
/// and pings. All times are those of an ActiveClock. journal/heartbeat-timeouts.md explains the timeouts.
class PeerMonitor {
 public:
  PeerMonitor(const GangTopology& topology, uint32_t attempt_number);

  /// Records that a rank of this node is connected to a rank of `node_index`.
  void add_link(uint32_t node_index);
  /// Adds a link to every node on another host, for a program whose own transport may connect any pair.
  void add_all_links(const proto::LaunchGang& launch);
  void record_message(uint32_t node_index, const proto::PeerMessage& message, Duration active_time);
  /// Sets the fields of a message from which its receiver, `node_index`, derives its timeouts.
  void annotate_message(uint32_t node_index, proto::PeerMessage& message, Duration active_time) const;
  /// Applies until a tree neighbour's first message, and to opening a connection. The neighbour's LaunchGang
  /// may arrive late, and some networks take seconds to set up the paths to many new peers.
  Duration get_first_contact_timeout() const;

  /// Returns the linked nodes to ping in this tick: a few in rotation, or all if `is_node_blocked`. A cut
  /// link that is in use blocks the ranks, so a gang that makes progress needs few heartbeats.
  std::vector<uint32_t> select_links_to_ping(bool is_node_blocked, Duration active_time);
  std::optional<uint32_t> find_silent_peer(Duration active_time) const;

  /// The tree neighbours, and all nodes that have exchanged a message with this one.
  const std::set<uint32_t>& get_connected_peers() const { return connected_peers_; }

 private:
  Duration get_timeout(uint32_t node_index) const;
  bool is_tree_neighbour(uint32_t node_index) const;

  const GangTopology& topology_;
  uint32_t attempt_number_;
  std::set<uint32_t> connected_peers_;
  std::set<uint32_t> links_;
  bool has_seen_delay_ = false;  ///< A heartbeat of this attempt has been late on some node.
  std::map<uint32_t, Duration>
      reported_silences_;  ///< From the latest message of each node that has sent one.
  bool has_all_links_ = false;
  uint32_t last_pinged_link_ = 0;
  std::map<uint32_t, Duration> wait_start_times_;  ///< Of the nodes from which a message is due.
};

}  // namespace lockstep
