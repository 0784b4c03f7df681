#include "storage/catalog/metadata_log.h"

#include <algorithm>

#include "metadata/leader_election.h"

namespace lockstep::storage {
namespace {

// Both leave room for the operations on kSequenceKey.
constexpr size_t kMaximumGroupOperationCount = kMaxTransactionOperationCount - 2;
constexpr size_t kMaximumGroupSizeBytes = kMaxTransactionSizeBytes * 2 / 3;

size_t get_size_bytes(const Mutation& mutation) {
  size_t size_bytes = 0;
  for (const PutOperation& put : mutation.puts) size_bytes += put.key.size() + put.value.size();
  return size_bytes;
}

/// A transaction must not put a key that it deletes, so deletions are not grouped with puts.
bool can_merge(const Mutation& group, const Mutation& next) {
  const size_t put_count = group.puts.size() + next.puts.size();
  const size_t delete_count = group.deletes.size() + next.deletes.size();
  return (put_count == 0 || delete_count == 0) && put_count + delete_count <= kMaximumGroupOperationCount &&
         get_size_bytes(group) + get_size_bytes(next) <= kMaximumGroupSizeBytes;
}

void merge_mutation(Mutation& group, Mutation next) {
  for (PutOperation& put : next.puts) {
    std::erase_if(group.puts, [&](const PutOperation& earlier) { return earlier.key == put.key; });
    group.puts.push_back(std::move(put));
  }
  std::ranges::move(next.deletes, std::back_inserter(group.deletes));
}

}  // namespace

MetadataLog::MetadataLog(Revision epoch, const MetadataSnapshot& snapshot) : epoch_(epoch) {
  const auto entry = std::ranges::find(snapshot.entries, kSequenceKey, &MetadataEntry::key);
  if (entry != snapshot.entries.end()) sequence_revision_ = entry->revision;
}

void MetadataLog::submit_mutation(Mutation mutation, std::function<void()> on_applied) {
  queue_.push_back({std::move(mutation), std::move(on_applied)});
}

std::optional<Transaction> MetadataLog::poll_transaction() {
  if (state_ == State::kIdle && !queue_.empty()) {
    build_transaction();
  } else if (state_ != State::kRetryDue) {
    return std::nullopt;
  }
  state_ = State::kInFlight;
  return transaction_;
}

void MetadataLog::build_transaction() {
  Mutation group;
  do {
    merge_mutation(group, std::move(queue_.front().mutation));
    if (queue_.front().on_applied) callbacks_.push_back(std::move(queue_.front().on_applied));
    queue_.pop_front();
  } while (!queue_.empty() && can_merge(group, queue_.front().mutation));

  const std::string sequence_key(kSequenceKey);
  transaction_ = {.comparisons = {compare_leader_epoch(epoch_)},
                  .puts = std::move(group.puts),
                  .deletes = std::move(group.deletes),
                  .reads = {sequence_key}};
  sequence_value_.clear();
  if (transaction_.puts.empty() && transaction_.deletes.empty()) return;
  sequence_value_ = fmt::format("{}/{}", epoch_, sequence_revision_);
  transaction_.comparisons.push_back(compare_revision(sequence_key, sequence_revision_));
  transaction_.puts.push_back({sequence_key, sequence_value_});
}

void MetadataLog::handle_result(const TransactionResult& result) {
  LOCKSTEP_CHECK(state_ == State::kInFlight && result.outcome != TransactionOutcome::kInvalid);
  if (result.outcome == TransactionOutcome::kUnknown) {
    state_ = State::kBackingOff;
    return;
  }
  // A repetition is rejected if the first execution had applied, and then reads that execution's value.
  const std::optional<MetadataEntry>& sequence = result.reads.at(0);
  const bool has_written = sequence && sequence->value == sequence_value_;
  if (result.outcome == TransactionOutcome::kRejected && !has_written) {
    state_ = State::kDeposed;
    return;
  }
  if (has_written) sequence_revision_ = sequence->revision;
  state_ = State::kIdle;
  for (const auto& callback : std::exchange(callbacks_, {})) callback();
}

void MetadataLog::allow_retry() {
  if (state_ == State::kBackingOff) state_ = State::kRetryDue;
}

}  // namespace lockstep::storage
