#include "collectives/transport/link_detours.h"

#include "collectives/shared_work/relay_grid.h"

namespace lockstep::collectives {
namespace {

/// Of the copies for one link. A longer backlog shows a slow link, and not a stalled one.
constexpr size_t kMaximumRetainedSizeBytes = 2 * kMebibyte;
/// After this time, the receiver or its link has failed.
constexpr Duration kMaximumStallDuration = std::chrono::seconds(2);

}  // namespace

void LinkDetours::PendingLink::remove_first_message() {
  size_bytes -= messages.front().bytes.size();
  messages.pop_front();
}

void LinkDetours::add_message(uint32_t rank, MessageId id, ByteSpan bytes, uint64_t end_offset,
                              TimePoint now) {
  if (topology_.is_single_host || topology_.node_count < 3 || topology_.is_local(rank)) return;
  const auto [entry, is_new] = pending_links_.try_emplace(rank);
  PendingLink& link = entry->second;
  if (is_new) next_deadline_ = std::min(next_deadline_, link.deadline = now + kAcknowledgementTimeout);
  if (link.detour)
    return send_message(link.detour->relay_rank, {Kind::kCopy, topology_.rank, rank, id}, bytes);
  if (link.size_bytes + bytes.size() > kMaximumRetainedSizeBytes) return;
  link.messages.push_back({id, end_offset, now, {bytes.begin(), bytes.end()}});
  link.size_bytes += bytes.size();
}

void LinkDetours::check_links(TimePoint now) {
  if (now < next_deadline_) return;
  next_deadline_ = TimePoint::max();
  for (auto entry = pending_links_.begin(); entry != pending_links_.end();) {
    auto& [rank, link] = *entry;
    if (now >= link.deadline && !check_link(rank, link, now)) {
      entry = pending_links_.erase(entry);
      continue;
    }
    next_deadline_ = std::min(next_deadline_, link.deadline);
    ++entry;
  }
}

bool LinkDetours::check_link(uint32_t rank, PendingLink& link, TimePoint now) {
  const uint64_t acknowledged_size_bytes = links_.count_acknowledged_bytes(rank);
  if (link.detour) {
    link.deadline = now + kAcknowledgementTimeout;
    return acknowledged_size_bytes < link.detour->end_offset;
  }
  while (!link.messages.empty() && link.messages.front().end_offset <= acknowledged_size_bytes) {
    link.remove_first_message();
    link.question_count = 0;
  }
  if (link.messages.empty()) return false;
  const SentMessage& oldest = link.messages.front();
  const Duration age = now - oldest.send_time;
  // Each question doubles the time until the next one.
  const bool is_late = age >= kAcknowledgementTimeout;
  link.deadline = oldest.send_time + (is_late ? 2 * age : kAcknowledgementTimeout);
  if (is_late) {
    if (const std::optional<uint32_t> relay_rank = select_relay(rank, link.question_count++))
      send_message(*relay_rank, {Kind::kQuestion, topology_.rank, rank});
  }
  return age < kMaximumStallDuration;
}

// A rank that has sent a message recently is running, and probably has a fast link.
std::optional<uint32_t> LinkDetours::select_relay(uint32_t rank, uint32_t question_index) const {
  std::vector<std::pair<TimePoint, uint32_t>> candidates;
  for (const uint32_t node :
       RelayGrid(topology_.node_count).list_common_peers(topology_.node_index, topology_.find_node(rank))) {
    const LinkStatus status = links_.get_link_status(topology_.first_ranks[node]);
    if (status.is_connected) candidates.emplace_back(status.receive_time, topology_.first_ranks[node]);
  }
  if (candidates.empty()) return std::nullopt;
  std::ranges::sort(candidates, std::greater());
  return candidates[question_index % candidates.size()].second;
}

bool LinkDetours::handle_message(uint32_t sender_rank, ByteSpan bytes, TimePoint now) {
  Header header{};
  if (bytes.size() < sizeof(header)) return false;
  std::memcpy(&header, bytes.data(), sizeof(header));
  if (header.kind > Kind::kCopy ||
      std::max(header.source_rank, header.destination_rank) >= topology_.rank_count)
    return false;
  const ByteSpan payload = bytes.subspan(sizeof(header));
  if (header.destination_rank != topology_.rank) {
    send_message(header.destination_rank, header, payload);
    return true;
  }
  const uint32_t next_number = links_.get_link_status(header.source_rank).next_received_number;
  if (header.kind == Kind::kAnswer) {
    handle_answer(header.source_rank, sender_rank, header.id.number, now);
  } else if (header.kind == Kind::kCopy) {
    if (header.id.number == next_number)
      links_.deliver_message(header.source_rank, header.id, {payload.begin(), payload.end()});
  } else {
    send_message(sender_rank, {Kind::kAnswer, topology_.rank, header.source_rank, {.number = next_number}});
  }
  return true;
}

void LinkDetours::handle_answer(uint32_t rank, uint32_t relay_rank, uint32_t missing_number, TimePoint now) {
  const auto entry = pending_links_.find(rank);
  if (entry == pending_links_.end()) return;
  PendingLink& link = entry->second;
  while (!link.messages.empty() && precedes(link.messages.front().id.number, missing_number))
    link.remove_first_message();
  // The receiver can use only consecutive copies.
  if (link.messages.empty() || link.messages.front().id.number != missing_number ||
      now - link.messages.front().send_time < kAcknowledgementTimeout)
    return;
  link.detour = {relay_rank, link.messages.back().end_offset};
  for (; !link.messages.empty(); link.remove_first_message())
    send_message(relay_rank, {Kind::kCopy, topology_.rank, rank, link.messages.front().id},
                 link.messages.front().bytes);
}

void LinkDetours::send_message(uint32_t next_rank, const Header& header, ByteSpan payload) const {
  if (links_.get_link_status(next_rank).is_connected)
    links_.send_detour_message(next_rank, std::as_bytes(std::span(&header, 1)), payload);
}

}  // namespace lockstep::collectives
