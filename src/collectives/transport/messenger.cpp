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

Messenger::Messenger(const Topology& topology, NodeMemory& memory, Poller& poller, Executor& executor,
                     AttemptId attempt_id, LinkSource& link_source)
    : topology_(topology),
      memory_(memory),
      poller_(poller),
      executor_(executor),
      attempt_id_(attempt_id),
      link_source_(link_source) {}

Task Messenger::send_message(Envelope envelope, BufferList payload) {
  Transfer transfer = make_transfer(envelope, payload);
  // Both ranks take part in a collective, so the lower one connects. A send does not wait for its receive.
  Peer& peer = activate_peer(envelope.peer_rank,
                             topology_.rank < envelope.peer_rank || envelope.record->sequence_number == 0);
  if (executor_.status().ok()) peer.post_send(transfer);
  co_await executor_.wait_until([&transfer] { return transfer.is_complete; });
}

Task Messenger::receive_message(Envelope envelope, BufferList payload, size_t* received_size_bytes) {
  Transfer transfer = make_transfer(envelope, payload);
  transfer.accepts_shorter_message = received_size_bytes != nullptr;
  Peer& peer = activate_peer(envelope.peer_rank,
                             topology_.rank < envelope.peer_rank && envelope.record->sequence_number != 0);
  if (executor_.status().ok()) peer.post_receive(transfer);
  co_await executor_.wait_until([&transfer] { return transfer.is_complete; });
  if (received_size_bytes) *received_size_bytes = transfer.header.size_bytes;
}

bool Messenger::advance_transfers() {
  if (active_peers_.empty()) return false;
  while (std::optional<LinkSource::Link> link = link_source_.take_link(LinkChannel::kCollectives))
    get_entry(link->peer_rank).peer.add_channel(std::move(link->bytes));
  bool has_progress = false;
  std::erase_if(active_peers_, [&](PeerEntry* entry) {
    if (executor_.status().ok()) has_progress |= entry->peer.advance_transfers();
    entry->is_active = entry->peer.has_transfers();
    return !entry->is_active;
  });
  if (has_progress) memory_.get_node_control().progress_count.fetch_add(1, std::memory_order_relaxed);
  return has_progress;
}

bool Messenger::has_socket_transfers() const {
  return std::ranges::any_of(active_peers_, [this](const PeerEntry* entry) {
    return !topology_.is_local(entry->rank) && entry->peer.has_transfers();
  });
}

std::optional<uint32_t> Messenger::find_disconnected_rank() const {
  for (const PeerEntry* entry : active_peers_) {
    if (entry->peer.has_transfers() && entry->peer.is_closed()) return entry->rank;
  }
  return std::nullopt;
}

Transfer Messenger::make_transfer(const Envelope& envelope, BufferList& payload) const {
  const OperationRecord& record = *envelope.record;
  return {.header = {attempt_id_.value, record.sequence_number, envelope.tag, record.hash,
                     pack_arguments(record.arguments), record.arguments.count, payload.size_bytes()},
          .buffers = payload.release_buffers()};
}

Messenger::PeerEntry& Messenger::get_entry(uint32_t rank) {
  if (const auto entry = peers_.find(rank); entry != peers_.end()) return entry->second;
  return peers_.emplace(rank, PeerEntry{Peer(executor_, topology_.rank, rank), rank}).first->second;
}

Peer& Messenger::activate_peer(uint32_t rank, bool is_initiator) {
  PeerEntry& entry = get_entry(rank);
  if (!std::exchange(entry.is_active, true)) active_peers_.push_back(&entry);
  if (entry.peer.has_channel()) return entry.peer;
  if (topology_.is_local(rank)) {
    entry.peer.add_channel(
        create_ring_channel(memory_, poller_, topology_.local_rank, rank - topology_.get_first_local_rank()));
    return entry.peer;
  }
  link_source_.expect_links();
  if (is_initiator && !std::exchange(entry.is_link_requested, true))
    link_source_.request_link(rank, LinkChannel::kCollectives);
  return entry.peer;
}

}  // namespace lockstep::collectives
