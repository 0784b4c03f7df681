#include "collectives/transport/peer_table.h"

namespace lockstep::collectives {

bool PeerTable::advance_transfers() {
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

bool PeerTable::has_socket_transfers() const {
  return std::ranges::any_of(active_peers_, [this](const PeerEntry* entry) {
    return !topology_.is_local(entry->rank) && entry->peer.has_transfers();
  });
}

std::optional<uint32_t> PeerTable::find_disconnected_rank() const {
  for (const PeerEntry* entry : active_peers_) {
    if (entry->peer.has_transfers() && entry->peer.is_closed()) return entry->rank;
  }
  return std::nullopt;
}

std::optional<uint32_t> PeerTable::find_awaited_rank(uint64_t communicator_id) const {
  for (const PeerEntry* entry : active_peers_) {
    if (entry->peer.has_unmatched_receive(communicator_id)) return entry->rank;
  }
  return std::nullopt;
}

PeerTable::PeerEntry& PeerTable::get_entry(uint32_t rank) {
  if (const auto entry = peers_.find(rank); entry != peers_.end()) return entry->second;
  return peers_.emplace(rank, PeerEntry{Peer(executor_, topology_.rank, rank), rank}).first->second;
}

Peer& PeerTable::activate_peer(uint32_t rank, bool is_initiator) {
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
