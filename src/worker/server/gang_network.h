#pragma once

#include <deque>

#include "health/driver/connection_progress.h"
#include "net/connection.h"
#include "proto/runtime.pb.h"
#include "worker/server/gang_port.h"

namespace lockstep {

class GangMachine;

/// One node's connections to the other nodes of an attempt: those that carry its machine's messages, and
/// those that it opens and accepts for its ranks.
class GangNetwork {
 public:
  GangNetwork(EventLoop& loop, GangPort& port, GangMachine& machine);
  GangNetwork(const GangNetwork&) = delete;
  ~GangNetwork();

  /// Implements GangHost::send_to_peer. Pings and aborts overtake the fragments of a large message.
  void send_to_peer(uint32_t node_index, const proto::PeerMessage& message);
  /// Implements GangHost::find_stalled_connection.
  std::optional<uint32_t> find_stalled_connection(Duration active_time, Duration timeout);

  /// Returns the next local rank's end of its link socket. Links that arrive earlier wait for it.
  Result<FileDescriptor> create_link_socket();
  /// Whether the latest find_stalled_connection has found bytes of the rank on their way to another node.
  bool is_transferring(uint32_t local_rank) const;
  /// Only the network or the end of the attempt on another node closes a link, never a rank.
  bool has_closed_link(uint32_t local_rank) const;

 private:
  struct Peer {
    PendingOperation connect_operation;
    std::unique_ptr<Connection> connection;
    std::deque<std::string> unsent_frames;
    std::string received_fragments;
    bool has_sent_message = false;
  };

  struct RankLink {
    uint32_t local_rank = 0;
    proto::LinkOpened description;
    FileDescriptor socket;
  };

  /// It stays open until the attempt ends. The kernel would otherwise discard what a finished rank has sent
  /// to a late receiver.
  struct WatchedConnection {
    uint32_t node_index = 0;
    std::optional<uint32_t> local_rank;  ///< Absent for a connection of the tree.
    FileDescriptor socket;               ///< A duplicate of the descriptor that carries the data.
    ConnectionProgress progress;
  };

  void watch_connection(const FileDescriptor& socket, uint32_t node_index,
                        std::optional<uint32_t> local_rank);
  proto::GangHello make_hello(uint32_t target_node_index) const;
  void handle_accepted(const proto::GangHello& hello, FileDescriptor socket);

  void send_frame(uint32_t node_index, std::string frame);
  static void send_queued_frames(Peer& peer);
  void attach_peer(uint32_t node_index, FileDescriptor socket);
  void handle_peer_frame(uint32_t node_index, const Frame& frame);

  void open_rank_link(uint32_t local_rank, const Frame& frame);
  void deliver_rank_link(RankLink link);

  EventLoop& loop_;
  GangPort& port_;
  GangMachine& machine_;
  std::map<uint32_t, Peer> peers_;
  std::vector<std::unique_ptr<Connection>> link_sockets_;
  std::vector<RankLink> early_links_;
  std::list<PendingOperation> link_operations_;
  std::vector<WatchedConnection> watched_connections_;
};

}  // namespace lockstep
