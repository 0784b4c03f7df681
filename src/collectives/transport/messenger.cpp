#include "collectives/transport/messenger.h"

namespace lockstep::collectives {

void BufferList::append_bytes(ByteSpan bytes) {
  if (bytes.empty()) return;
  size_bytes_ += bytes.size();
  if (!buffers_.empty() &&
      static_cast<std::byte*>(buffers_.back().iov_base) + buffers_.back().iov_len == bytes.data()) {
    buffers_.back().iov_len += bytes.size();
  } else {
    buffers_.push_back({const_cast<std::byte*>(bytes.data()), bytes.size()});
  }
}

Task Messenger::send_message(Envelope envelope, BufferList payload) {
  Transfer transfer = make_transfer(envelope, payload);
  // Both ranks take part in a collective, so the lower one connects. A send does not wait for its receive.
  Peer& peer =
      peers_.activate_peer(topology_.get_gang_rank(envelope.peer_rank),
                           topology_.rank < envelope.peer_rank || envelope.record->sequence_number == 0);
  if (executor_.status().ok()) peer.post_send(transfer);
  co_await executor_.wait_until([&transfer] { return transfer.is_complete; });
}

Task Messenger::receive_message(Envelope envelope, BufferList payload, size_t* received_size_bytes) {
  Transfer transfer = make_transfer(envelope, payload);
  transfer.accepts_shorter_message = received_size_bytes != nullptr;
  Peer& peer =
      peers_.activate_peer(topology_.get_gang_rank(envelope.peer_rank),
                           topology_.rank < envelope.peer_rank && envelope.record->sequence_number != 0);
  if (executor_.status().ok()) peer.post_receive(transfer);
  co_await executor_.wait_until([&transfer] { return transfer.is_complete; });
  if (received_size_bytes) *received_size_bytes = transfer.header.size_bytes;
}

Transfer Messenger::make_transfer(const Envelope& envelope, BufferList& payload) const {
  const OperationRecord& record = *envelope.record;
  return {.header = {attempt_id_.value, communicator_id_, record.sequence_number, envelope.tag, record.hash,
                     pack_arguments(record.arguments), record.arguments.count, payload.size_bytes()},
          .buffers = payload.release_buffers()};
}

}  // namespace lockstep::collectives
