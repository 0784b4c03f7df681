#pragma once

#include <map>
#include <set>

#include "lockstep/types.h"
#include "proto/gang.pb.h"
#include "worker/core/gang_topology.h"
#include "worker/core/path_monitor.h"

namespace lockstep {

/// Decides which nodes to ping, and detects silent ones. Of two nodes, the one with the higher index connects
/// and, outside the tree, pings. All times are those of an ActiveClock. journal/heartbeat-timeouts.md
/// explains the timeouts.
class PeerMonitor {
 public:
  /// Tells `paths` of each wait and each message.
  PeerMonitor(const GangTopology& topology, PathMonitor& paths);

  /// Records that a rank of this node is connected to a rank of `node_index`.
  void add_link(uint32_t node_index);
  /// Adds a link to every node on another host, for a program whose own transport may connect any pair.
  void add_all_links();
  void record_message(uint32_t node_index, const proto::PeerMessage& message, Duration active_time);
  /// Sets the fields of a message from which its receiver derives its timeouts.
  void annotate_message(proto::PeerMessage& message) const;
  /// The path to the node works, but the node may still owe a message.
  void record_path_answer(uint32_t node_index, Duration active_time);
  /// Applies until a tree neighbour's first message, and to opening a connection. The neighbour's LaunchGang
  /// may arrive late, and some networks take seconds to set up the paths to many new peers.
  Duration get_first_contact_timeout() const;

  /// Returns the linked nodes to ping in this tick: a few in rotation, or all if `is_node_blocked`. A cut
  /// link that is in use blocks the ranks, so a gang that makes progress needs few heartbeats.
  std::vector<uint32_t> select_links_to_ping(bool is_node_blocked, Duration active_time);
  std::optional<uint32_t> find_silent_peer(Duration active_time) const;
  /// Returns the age of the oldest unanswered ping to a node outside the tree.
  Duration get_link_silence(Duration active_time) const;
  bool is_tree_neighbour(uint32_t node_index) const;

  /// The tree neighbours, and all nodes that have exchanged a message with this one.
  const std::set<uint32_t>& get_connected_peers() const { return connected_peers_; }

 private:
  /// Returns false if a message from the node is already due.
  bool start_wait(uint32_t node_index, Duration active_time);
  Duration get_timeout(uint32_t node_index) const;

  const GangTopology& topology_;
  PathMonitor& paths_;
  std::set<uint32_t> connected_peers_;
  std::set<uint32_t> links_;
  bool has_seen_delay_ = false;     ///< A heartbeat of this attempt has been late on some node.
  std::set<uint32_t> heard_peers_;  ///< They have sent a message.
  bool has_all_links_ = false;
  uint32_t last_pinged_link_ = 0;
  std::map<uint32_t, Duration> wait_start_times_;  ///< Of the nodes from which a message is due.
};

}  // namespace lockstep
