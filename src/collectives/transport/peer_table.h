#pragma once

#include <unordered_map>

#include "collectives/transport/link_source.h"
#include "collectives/transport/peer.h"

namespace lockstep::collectives {

/// A rank's connections to the other ranks of the gang, which all its communicators share. It opens links
/// when they are first used.
class PeerTable {
 public:
  PeerTable(const Topology& topology, NodeMemory& memory, Poller& poller, Executor& executor,
            LinkSource& link_source)
      : topology_(topology),
        memory_(memory),
        poller_(poller),
        executor_(executor),
        link_source_(link_source) {}

  /// Returns the peer on which the caller then posts a transfer.
  Peer& activate_peer(uint32_t rank, bool is_initiator);

  /// Uses the events that the poller has collected. Returns whether anything progressed.
  bool advance_transfers();
  bool has_socket_transfers() const;
  /// Returns a rank for which a transfer waits, and whose connection is closed.
  std::optional<uint32_t> find_disconnected_rank() const;
  /// Returns a rank from which the communicator expects a message.
  std::optional<uint32_t> find_awaited_rank(uint64_t communicator_id) const;

 private:
  struct PeerEntry {
    Peer peer;
    uint32_t rank;
    bool is_link_requested = false;
    bool is_active = false;
  };

  PeerEntry& get_entry(uint32_t rank);

  const Topology& topology_;
  NodeMemory& memory_;
  Poller& poller_;
  Executor& executor_;
  LinkSource& link_source_;
  std::unordered_map<uint32_t, PeerEntry> peers_;
  std::vector<PeerEntry*> active_peers_;  ///< Includes all that have transfers.
};

}  // namespace lockstep::collectives
