#pragma once

#include "collectives/transport/peer_table.h"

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

/// Sends messages between the ranks of one communicator.
class Messenger {
 public:
  Messenger(const Topology& topology, PeerTable& peers, Executor& executor, AttemptId attempt_id,
            uint64_t communicator_id)
      : topology_(topology),
        peers_(peers),
        executor_(executor),
        attempt_id_(attempt_id),
        communicator_id_(communicator_id) {}

  /// May not complete until the peer receives.
  Task send_message(Envelope envelope, BufferList payload);
  /// The message must fill `payload`, unless `received_size_bytes` is given.
  Task receive_message(Envelope envelope, BufferList payload, size_t* received_size_bytes = nullptr);

  Executor& executor() const { return executor_; }
  uint64_t communicator_id() const { return communicator_id_; }

 private:
  Transfer make_transfer(const Envelope& envelope, BufferList& payload) const;

  const Topology& topology_;
  PeerTable& peers_;
  Executor& executor_;
  AttemptId attempt_id_;
  uint64_t communicator_id_;
};

}  // namespace lockstep::collectives
