// The records that the SumExchanges of two nodes send each other. See docs/formats/collectives.md.
#pragma once

#include <map>

#include "lockstep/shared_work.h"

namespace lockstep::collectives {

enum class RecordKind : uint32_t { kPostedMessage, kDetachment, kTerms, kResult };

/// A message is any number of posted messages, and then at most one other record.
struct RecordHeader {
  RecordKind kind;
  uint32_t part_index;  ///< The cell of a region sum, or the segment of a dense sum.
  uint64_t sum_id;
  uint64_t digest;      ///< Of the arguments of the sum.
  uint64_t size_bytes;  ///< Of the payload that follows.
};

/// Uninitialized memory, of which only the pages in use are committed.
class ScratchBuffer {
 public:
  /// May discard the contents.
  std::byte* reserve_bytes(size_t size_bytes);
  std::byte* data() const { return data_.get(); }

 private:
  std::unique_ptr<std::byte[]> data_;
  size_t size_bytes_ = 0;
};

/// Builds records one at a time, and sends them.
class Outbox {
 public:
  Outbox(NodeTransport& transport, uint32_t node_count) : transport_(transport), nodes_(node_count) {}

  void post_message(uint32_t node_index, ByteSpan bytes);
  void send_posted_messages();

  /// Returns the memory for the payload of the next record.
  std::byte* begin_record(size_t maximum_size_bytes);
  /// Sets the size in `header`. The result is valid until the next begin_record.
  ByteSpan finish_record(RecordHeader header, const std::byte* payload_end);

  /// Requires the result of finish_record. Posted messages for the node share its write.
  void send_terms(uint32_t node_index, ByteSpan record);
  /// `role` is the node's role in the record's sum.
  void send_result(uint32_t node_index, NodeRole role, ByteSpan record);
  /// Drops the results that the node is sent as a follower, now and later.
  void detach_node(uint32_t node_index);

 private:
  struct Node {
    bool has_follower_results = false;
    bool is_detached = false;
    bool is_notified = false;
  };

  void notify_detached_node(uint32_t node_index);

  NodeTransport& transport_;
  std::vector<Node> nodes_;
  std::map<uint32_t, std::vector<std::byte>> posted_records_;  ///< By node.
  ScratchBuffer buffer_;
};

}  // namespace lockstep::collectives
