#include "worker/core/batch_log.h"

#include <algorithm>
#include <limits>
#include <utility>

namespace lockstep {
namespace {

/// Keeps the sum of a requested number and the lookahead from overflowing.
constexpr uint64_t kMaximumBatchNumber = std::numeric_limits<uint32_t>::max();

}  // namespace

BatchLog::BatchLog(const proto::Stage& stage, const proto::GangData& data) : has_slots_(!data.is_loading()) {
  for (int index = 0; index < std::min(stage.inputs_size(), data.consumed_prefixes_size()); ++index) {
    const proto::BatchPrefix& prefix = data.consumed_prefixes(index);
    inputs_.push_back({.is_batched = stage.inputs(index).is_batched(), .received = prefix});
    limits_.add_limits(prefix.batch_count() + kBatchLookaheadCount);
  }
}

Status BatchLog::check_request(uint32_t input_index, uint64_t batch_number) const {
  if (input_index >= inputs_.size() || !inputs_[input_index].is_batched)
    return make_error(ErrorCode::kInvalidArgument, "the stage has no input {} with is_batched", input_index);
  const uint64_t consumed_count = inputs_[input_index].get_consumed_count();
  if (batch_number >= consumed_count) return {};
  return make_error(
      ErrorCode::kInvalidArgument,
      "batch_number {} of input {} is below {}, the consumed batch count of the acknowledged checkpoint",
      batch_number, input_index, consumed_count);
}

const proto::Manifest* BatchLog::find_batch(uint32_t input_index, uint64_t batch_number) const {
  const InputLog& input = inputs_[input_index];
  if (batch_number < input.get_consumed_count() || batch_number >= input.received.batch_count())
    return nullptr;
  return &input.batches[batch_number - input.get_consumed_count()];
}

bool BatchLog::is_awaiting_batch() const {
  return std::ranges::any_of(inputs_, [](const InputLog& input) {
    return !input.is_sealed && input.requested_count > input.received.batch_count();
  });
}

void BatchLog::add_received_prefixes(google::protobuf::RepeatedPtrField<proto::BatchPrefix>& prefixes) const {
  for (const InputLog& input : inputs_) *prefixes.Add() = input.received;
}

Status BatchLog::copy_consumed_counts(const BatchCounts& counts, BatchCounts& destination) const {
  for (int index = 0; index < counts.size(); ++index) {
    const uint64_t batch_count = std::cmp_less(index, inputs_.size()) ? get_batch_count(index) : 0;
    if (counts[index] <= batch_count) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "consumed_batch_counts[{}] is {}, but only {} batches of that input have arrived",
                      index, counts[index], batch_count);
  }
  destination = counts;
  if (!counts.empty()) destination.Resize(static_cast<int>(inputs_.size()), 0);
  return {};
}

bool BatchLog::record_request(uint32_t input_index, uint64_t batch_number) {
  uint64_t& requested_count = inputs_[input_index].requested_count;
  requested_count = std::max(requested_count, std::min(batch_number, kMaximumBatchNumber) + 1);
  // A limit rises once half of the lookahead is used, so that few messages travel up the tree.
  uint64_t& limit = limits_.mutable_limits()->at(static_cast<int>(input_index));
  if (requested_count + kBatchLookaheadCount / 2 <= limit) return false;
  limit = requested_count + kBatchLookaheadCount;
  return true;
}

bool BatchLog::raise_limits(const proto::BatchLimits& limits) {
  bool has_changed = false;
  for (int index = 0; index < std::min(limits.limits_size(), limits_.limits_size()); ++index) {
    if (limits.limits(index) <= limits_.limits(index)) continue;
    limits_.set_limits(index, limits.limits(index));
    has_changed = true;
  }
  return has_changed;
}

bool BatchLog::add_input(proto::GangInput input) {
  bool has_changed = input.has_slots() && !std::exchange(has_slots_, true);
  for (proto::BatchRange& range : *input.mutable_ranges()) has_changed |= add_range(range);
  return has_changed;
}

bool BatchLog::add_range(proto::BatchRange& range) {
  if (range.input_index() >= inputs_.size()) return false;
  InputLog& input = inputs_[range.input_index()];
  if (input.is_sealed || range.prefix().batch_count() < input.received.batch_count()) return false;
  const uint64_t new_count = range.prefix().batch_count() - input.received.batch_count();
  if (std::cmp_greater(new_count, range.batches_size())) return false;
  for (int index = range.batches_size() - static_cast<int>(new_count); index < range.batches_size(); ++index)
    input.batches.push_back(std::move(*range.mutable_batches(index)));
  input.received = range.prefix();
  input.is_sealed = range.is_last();
  return new_count > 0 || input.is_sealed;
}

void BatchLog::release_batches(const BatchCounts& consumed_counts) {
  for (int index = 0; index < consumed_counts.size(); ++index) {
    InputLog& input = inputs_[index];
    while (!input.batches.empty() && input.get_consumed_count() < consumed_counts[index])
      input.batches.pop_front();
  }
}

}  // namespace lockstep
