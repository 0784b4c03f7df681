#include "collectives/shared_work/outbox.h"

#include "collectives/topology.h"

namespace lockstep::collectives {
namespace {

/// The room before a record for the posted messages that share its write.
constexpr size_t kPrefixSizeBytes = 4 * kKibibyte;

ByteSpan get_bytes(const RecordHeader& header) { return std::as_bytes(std::span(&header, 1)); }

}  // namespace

std::byte* ScratchBuffer::reserve_bytes(size_t size_bytes) {
  if (size_bytes > size_bytes_) {
    data_ = std::make_unique_for_overwrite<std::byte[]>(size_bytes);
    size_bytes_ = size_bytes;
  }
  return data_.get();
}

void Outbox::post_message(uint32_t node_index, ByteSpan bytes) {
  const RecordHeader header{.kind = RecordKind::kPostedMessage, .size_bytes = bytes.size()};
  std::vector<std::byte>& records = posted_records_[node_index];
  for (const ByteSpan part : {get_bytes(header), bytes})
    records.insert(records.end(), part.begin(), part.end());
}

void Outbox::send_posted_messages() {
  for (const auto& [node_index, records] : posted_records_)
    transport_.send_message(node_index, records, /*is_discardable=*/false);
  posted_records_.clear();
}

std::byte* Outbox::begin_record(size_t maximum_size_bytes) {
  constexpr size_t kOffset = kPrefixSizeBytes + sizeof(RecordHeader);
  return buffer_.reserve_bytes(kOffset + maximum_size_bytes) + kOffset;
}

ByteSpan Outbox::finish_record(RecordHeader header, const std::byte* payload_end) {
  std::byte* const record = buffer_.data() + kPrefixSizeBytes;
  header.size_bytes = payload_end - record - sizeof(header);
  copy_bytes(get_bytes(header), record);
  return {record, payload_end};
}

void Outbox::send_terms(uint32_t node_index, ByteSpan record) {
  const auto posted = posted_records_.find(node_index);
  if (posted != posted_records_.end() && posted->second.size() <= kPrefixSizeBytes) {
    std::byte* const begin = buffer_.data() + kPrefixSizeBytes - posted->second.size();
    copy_bytes(posted->second, begin);
    record = {begin, posted->second.size() + record.size()};
    posted_records_.erase(posted);
  }
  transport_.send_message(node_index, record, /*is_discardable=*/false);
}

void Outbox::send_result(uint32_t node_index, NodeRole role, ByteSpan record) {
  if (role == NodeRole::kDetached) return;
  const bool is_follower = role == NodeRole::kFollower;
  if (is_follower && nodes_[node_index].is_detached) return notify_detached_node(node_index);
  nodes_[node_index].has_follower_results |= is_follower;
  transport_.send_message(node_index, record, /*is_discardable=*/is_follower);
}

void Outbox::detach_node(uint32_t node_index) {
  Node& node = nodes_[node_index];
  if (std::exchange(node.is_detached, true)) return;
  transport_.discard_messages(node_index);
  if (node.has_follower_results) notify_detached_node(node_index);
}

void Outbox::notify_detached_node(uint32_t node_index) {
  if (std::exchange(nodes_[node_index].is_notified, true)) return;
  transport_.send_message(node_index, get_bytes({.kind = RecordKind::kDetachment}), /*is_discardable=*/false);
}

}  // namespace lockstep::collectives
