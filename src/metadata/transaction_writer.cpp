#include "metadata/transaction_writer.h"

#include <algorithm>

#include "metadata/leader_election.h"

namespace lockstep {
namespace {

// These leave room for the comparisons, and for the put and the read of kSequenceKey, and for another read.
constexpr size_t kMaximumBatchSizeBytes = kMaxTransactionSizeBytes - 50'000;
constexpr size_t kMaximumBatchOperationCount = kMaxTransactionOperationCount - 3;

size_t count_operations(const Mutation& mutation) { return mutation.puts.size() + mutation.deletes.size(); }

size_t get_size_bytes(const Mutation& mutation) {
  size_t size_bytes = 0;
  for (const PutOperation& put : mutation.puts) size_bytes += put.key.size() + put.value.size();
  for (const DeleteOperation& deletion : mutation.deletes) size_bytes += deletion.key.size();
  return size_bytes;
}

bool deletes_key(const Mutation& mutation, const std::string& key) {
  return std::ranges::any_of(mutation.deletes, [&](const DeleteOperation& deletion) {
    return deletion.is_prefix ? key.starts_with(deletion.key) : key == deletion.key;
  });
}

bool can_merge(const Mutation& batch, const Mutation& next) {
  if (count_operations(batch) == 0 || count_operations(next) == 0) return true;
  // One transaction cannot both delete and put a key.
  return count_operations(batch) + count_operations(next) <= kMaximumBatchOperationCount &&
         get_size_bytes(batch) + get_size_bytes(next) <= kMaximumBatchSizeBytes &&
         std::ranges::none_of(next.puts,
                              [&](const PutOperation& put) { return deletes_key(batch, put.key); });
}

void merge_mutation(Mutation& batch, Mutation next) {
  std::erase_if(batch.puts, [&](const PutOperation& earlier) {
    return deletes_key(next, earlier.key) ||
           std::ranges::count(next.puts, earlier.key, &PutOperation::key) > 0;
  });
  std::ranges::move(next.puts, std::back_inserter(batch.puts));
  std::ranges::move(next.deletes, std::back_inserter(batch.deletes));
}

}  // namespace

void TransactionWriter::submit_mutation(Mutation mutation, Callback on_durable) {
  queue_.push_back({std::move(mutation), std::move(on_durable)});
}

void TransactionWriter::submit_read(std::string key, ReadCallback on_read) {
  queue_.push_back(
      {.callback = [this, on_read = std::move(on_read)] { on_read(std::exchange(read_value_, {})); },
       .read_key = std::move(key)});
}

void TransactionWriter::extend_mutation(size_t index, Mutation addition) {
  if (index == queue_.size()) return submit_mutation(std::move(addition));
  merge_mutation(queue_.at(index).mutation, std::move(addition));
}

void TransactionWriter::call_when_durable(Callback callback) {
  if (!queue_.empty()) {
    submit_barrier(std::move(callback));
  } else if (state_ != State::kIdle) {
    callbacks_.push_back(std::move(callback));
  } else {
    callback();
  }
}

std::optional<Transaction> TransactionWriter::take_transaction() {
  if (state_ == State::kIdle && !queue_.empty()) {
    build_transaction();
  } else if (state_ != State::kRetryDue) {
    return std::nullopt;
  }
  state_ = State::kInFlight;
  return transaction_;
}

void TransactionWriter::build_transaction() {
  Mutation batch;
  std::vector<std::string> reads{kSequenceKey};
  // A read ends the batch, so it sees no later mutation.
  for (; !queue_.empty() && reads.size() == 1 && can_merge(batch, queue_.front().mutation);
       queue_.pop_front()) {
    if (!queue_.front().read_key.empty()) reads.push_back(std::move(queue_.front().read_key));
    merge_mutation(batch, std::move(queue_.front().mutation));
    if (queue_.front().callback) callbacks_.push_back(std::move(queue_.front().callback));
  }
  ++transaction_count_;
  for (const DeleteOperation& deletion : batch.deletes) digest_.apply_deletion(deletion);
  for (const PutOperation& put : batch.puts) digest_.apply_put(put.key, put.value);
  if (count_operations(batch) > 0) batch.puts.push_back({kSequenceKey, get_sequence_value()});
  transaction_ = {
      .comparisons = {compare_leader_epoch(epoch_), compare_revision(kSequenceKey, last_write_revision_)},
      .puts = std::move(batch.puts),
      .deletes = std::move(batch.deletes),
      .reads = std::move(reads)};
}

std::string TransactionWriter::get_sequence_value() const {
  return fmt::format("{}.{}{}", epoch_, transaction_count_, digest_.format_suffix());
}

Status TransactionWriter::handle_result(const TransactionResult& result) {
  LOCKSTEP_CHECK(state_ == State::kInFlight && result.outcome != TransactionOutcome::kInvalid);
  if (result.outcome == TransactionOutcome::kUnknown) {
    state_ = State::kBackingOff;
    return {};
  }
  // A repetition is rejected if an earlier copy has applied. The sequence key then shows that copy.
  const std::optional<MetadataEntry>& sequence = result.reads.at(0);
  if (sequence && sequence->value == get_sequence_value()) {
    last_write_revision_ = sequence->revision;
  } else if (result.outcome == TransactionOutcome::kRejected) {
    return make_error(ErrorCode::kUnavailable, "the metadata store rejected a transaction of epoch {}",
                      epoch_);
  }
  if (result.reads.size() > 1 && result.reads[1]) read_value_ = result.reads[1]->value;
  complete_transaction();
  return {};
}

void TransactionWriter::complete_transaction() {
  // The state changes last, so that a callback that a callback registers runs after the others.
  while (!callbacks_.empty()) {
    const Callback callback = std::move(callbacks_.front());
    callbacks_.pop_front();
    callback();
  }
  state_ = State::kIdle;
}

void TransactionWriter::allow_retry() {
  if (state_ == State::kBackingOff) state_ = State::kRetryDue;
}

}  // namespace lockstep
