#pragma once

#include <unordered_map>

#include "collectives/transport/link_source.h"
#include "collectives/transport/peer.h"

namespace lockstep::collectives {

/// Identifies a message. Messages with equal envelopes are received in the order in which they were sent.
struct Envelope {
  const OperationRecord* record;
  uint32_t peer_rank;
  uint64_t tag;
};

/// The memory of one message's payload, in order.
class BufferList {
 public:
  BufferList() = default;
  explicit BufferList(ByteSpan bytes) { append_bytes(bytes); }

  void append_bytes(ByteSpan bytes);
  size_t size_bytes() const { return size_bytes_; }
  std::vector<iovec> release_buffers() { return std::move(buffers_); }

 private:
  std::vector<iovec> buffers_;
  size_t size_bytes_ = 0;
};

/// Sends messages between any two ranks, and opens links when they are first used.
class Messenger {
 public:
  Messenger(const Topology& topology, NodeMemory& memory, Poller& poller, Executor& executor,
            AttemptId attempt_id, LinkSource& link_source);

  /// May not complete until the peer receives.
  Task send_message(Envelope envelope, BufferList payload);
  /// The message must fill `payload`, unless `received_size_bytes` is given.
  Task receive_message(Envelope envelope, BufferList payload, size_t* received_size_bytes = nullptr);

  Executor& executor() const { return executor_; }

  /// Uses the events that the poller has collected. Returns whether anything progressed.
  bool advance_transfers();
  bool has_socket_transfers() const;
  /// Returns a rank for which a transfer waits, and whose connection is closed.
  std::optional<uint32_t> find_disconnected_rank() const;

 private:
  struct PeerEntry {
    Peer peer;
    uint32_t rank;
    bool is_link_requested = false;
    bool is_active = false;
  };

  Transfer make_transfer(const Envelope& envelope, BufferList& payload) const;
  PeerEntry& get_entry(uint32_t rank);
  Peer& activate_peer(uint32_t rank, bool is_initiator);

  const Topology& topology_;
  NodeMemory& memory_;
  Poller& poller_;
  Executor& executor_;
  AttemptId attempt_id_;
  LinkSource& link_source_;
  std::unordered_map<uint32_t, PeerEntry> peers_;
  std::vector<PeerEntry*> active_peers_;  ///< Includes all that have transfers.
};

}  // namespace lockstep::collectives
