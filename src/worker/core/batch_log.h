#pragma once

#include <deque>

#include "lockstep/status.h"
#include "proto/gang.pb.h"

namespace lockstep {

/// A node asks for at most this many batches beyond the highest that a rank has requested.
inline constexpr uint64_t kBatchLookaheadCount = 1024;

/// One node's descriptions of the batches of its attempt's batched inputs (docs/formats/gang-protocol.md).
/// It holds those from the acknowledged checkpoint's position to the lookahead of the gang's fastest rank.
class BatchLog {
 public:
  using BatchCounts = google::protobuf::RepeatedField<uint64_t>;

  BatchLog() = default;
  BatchLog(const proto::Stage& stage, const proto::GangData& data);

  bool has_batched_input() const { return !inputs_.empty(); }
  /// False while the attempt is loading.
  bool has_slots() const { return has_slots_; }
  /// Returns kInvalidArgument unless the input is batched, and no acknowledged checkpoint has consumed the
  /// batch.
  Status check_request(uint32_t input_index, uint64_t batch_number) const;

  /// The next three require a batched input.
  /// Counts the batches that have arrived, including the consumed ones.
  uint64_t get_batch_count(uint32_t input_index) const { return inputs_[input_index].received.batch_count(); }
  /// Whether get_batch_count is final.
  bool is_sealed(uint32_t input_index) const { return inputs_[input_index].is_sealed; }
  /// Returns nullptr unless the batch has arrived and is not consumed. The result is valid until a
  /// checkpoint that has consumed the batch is acknowledged.
  const proto::Manifest* find_batch(uint32_t input_index, uint64_t batch_number) const;

  /// Whether a local rank has requested a batch that may still arrive.
  bool is_awaiting_batch() const;
  const proto::BatchLimits& get_limits() const { return limits_; }
  void add_received_prefixes(google::protobuf::RepeatedPtrField<proto::BatchPrefix>& prefixes) const;
  /// Validates a rank's `counts`, and copies them with one element for each input. Missing elements are 0,
  /// but empty `counts` stay empty, and abstain in the vote.
  Status copy_consumed_counts(const BatchCounts& counts, BatchCounts& destination) const;

  /// These three return whether the limits, or the batches and slots, have changed.
  bool record_request(uint32_t input_index, uint64_t batch_number);
  bool raise_limits(const proto::BatchLimits& limits);
  /// Ignores batches that have already arrived, and those after a gap, which the coordinator sends again.
  bool add_input(proto::GangInput input);
  void release_batches(const BatchCounts& consumed_counts);

 private:
  struct InputLog {
    bool is_batched = false;
    bool is_sealed = false;
    proto::BatchPrefix received;
    std::deque<proto::Manifest> batches;  ///< The last ones of `received`.
    uint64_t requested_count = 0;  ///< Exceeds the number of each batch that a local rank has requested.

    uint64_t get_consumed_count() const { return received.batch_count() - batches.size(); }
  };

  bool add_range(proto::BatchRange& range);

  std::vector<InputLog> inputs_;  ///< Empty if the stage has no batched input.
  proto::BatchLimits limits_;
  bool has_slots_ = true;
};

}  // namespace lockstep
