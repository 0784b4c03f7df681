#pragma once

#include "collectives/shared_work/outbox.h"

namespace lockstep::collectives {

/// A record whose header has been read.
struct Record {
  uint32_t node_index;  ///< Of the sender.
  RecordHeader header;
  ByteSpan bytes;  ///< With the header.

  ByteSpan get_payload() const { return bytes.subspan(sizeof(header)); }
};

/// The arguments that every kind of sum has.
struct SumDescription {
  RecordHeader make_header(RecordKind kind, uint32_t part_index) const {
    return {kind, part_index, id, digest};
  }
  NodeRole get_role(uint32_t any_node_index) const { return (*roles)[any_node_index]; }

  SumExchange::SumId id;
  uint64_t digest;
  std::shared_ptr<const std::vector<NodeRole>> roles;
  uint32_t node_index;  ///< Of this node.
};

/// One node's part in a sum that it has started.
class PendingSum {
 public:
  explicit PendingSum(SumDescription description) : description_(std::move(description)) {}
  virtual ~PendingSum() = default;

  const SumDescription& description() const { return description_; }

  /// Does what needs no record.
  virtual Status begin_sum() = 0;
  /// Requires a record with this sum's digest.
  virtual Status handle_record(const Record& record) = 0;
  virtual bool is_complete() const = 0;
  /// Requires an incomplete sum.
  virtual NodeTransport::Wait describe_wait() const = 0;

 private:
  SumDescription description_;
};

inline Status make_malformed_record_error(uint32_t node_index) {
  return make_error(ErrorCode::kInternal, "node {} sent a malformed record", node_index);
}

}  // namespace lockstep::collectives
