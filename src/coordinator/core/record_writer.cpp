#include "coordinator/core/record_writer.h"

#include "coordinator/core/record_keys.h"
#include "metadata/leader_election.h"
#include "proto/records.pb.h"

namespace lockstep::coordinator {
namespace {

constexpr size_t kChunkSizeBytes = 700'000;
// These leave room for the comparisons, and for the put and the read of kSequenceKey.
constexpr size_t kMaximumBatchSizeBytes = kMaxTransactionSizeBytes - 50'000;
constexpr size_t kMaximumBatchUpdateCount = kMaxTransactionOperationCount - 2;
constexpr Duration kRepeatDelay = std::chrono::milliseconds(50);

}  // namespace

RecordWriter::RecordWriter(LogicalClock& clock, Revision epoch, const RecordSnapshot& snapshot)
    : clock_(clock),
      epoch_(epoch),
      last_write_revision_(snapshot.last_write_revision),
      chunk_prefixes_(snapshot.chunk_prefixes) {
  for (const std::string& key : snapshot.orphan_chunk_keys) {
    queued_updates_.push_back({.kind = Update::Kind::kDelete, .key = key});
  }
}

void RecordWriter::put_record(const std::string& key, const google::protobuf::MessageLite& record) {
  std::optional<Update> chunk_deletion = extract_chunk_deletion(key);
  proto::RecordEnvelope envelope;
  envelope.set_format_version(kRecordFormatVersion);
  std::string body = record.SerializeAsString();
  if (body.size() <= kChunkSizeBytes) {
    envelope.set_body(std::move(body));
  } else {
    // New chunks have new keys and precede the envelope, so that the envelope's put switches the record.
    const std::string prefix =
        fmt::format("{}{}{}.{}/", key, kChunkSeparator, epoch_, ++chunked_record_count_);
    for (size_t offset = 0; offset < body.size(); offset += kChunkSizeBytes) {
      queued_updates_.push_back({.key = prefix + std::to_string(envelope.chunk_count()),
                                 .value = body.substr(offset, kChunkSizeBytes)});
      envelope.set_chunk_count(envelope.chunk_count() + 1);
    }
    envelope.set_chunk_prefix(prefix);
    chunk_prefixes_[key] = prefix;
  }
  queued_updates_.push_back({.key = key, .value = envelope.SerializeAsString()});
  if (chunk_deletion) queued_updates_.push_back(std::move(*chunk_deletion));
}

void RecordWriter::delete_record(const std::string& key) {
  queued_updates_.push_back({.kind = Update::Kind::kDelete, .key = key});
  if (auto chunk_deletion = extract_chunk_deletion(key))
    queued_updates_.push_back(std::move(*chunk_deletion));
}

std::optional<RecordWriter::Update> RecordWriter::extract_chunk_deletion(const std::string& key) {
  const auto prefix = chunk_prefixes_.extract(key);
  if (!prefix) return std::nullopt;
  return Update{.kind = Update::Kind::kDeletePrefix, .key = prefix.mapped()};
}

void RecordWriter::call_when_durable(Callback callback) {
  if (!queued_updates_.empty()) {
    call_when_leadership_confirmed(std::move(callback));
  } else if (current_transaction_) {
    current_callbacks_.push_back(std::move(callback));
  } else {
    callback();
  }
}

void RecordWriter::call_when_leadership_confirmed(Callback callback) {
  queued_updates_.push_back({.kind = Update::Kind::kCallback, .callback = std::move(callback)});
}

std::optional<Transaction> RecordWriter::take_transaction() {
  if (current_transaction_) {
    if (!repeat_time_ || clock_.get_active_time() < *repeat_time_) return std::nullopt;
    repeat_time_.reset();
  } else if (!queued_updates_.empty()) {
    current_transaction_ = make_transaction(take_batch());
  }
  return current_transaction_;
}

std::map<std::string, RecordWriter::Update> RecordWriter::take_batch() {
  std::map<std::string, Update> batch;
  size_t size_bytes = 0;
  for (; !queued_updates_.empty(); queued_updates_.pop_front()) {
    Update& update = queued_updates_.front();
    if (update.kind == Update::Kind::kCallback) {
      current_callbacks_.push_back(std::move(update.callback));
      continue;
    }
    size_bytes += update.key.size() + update.value.size();
    if (size_bytes > kMaximumBatchSizeBytes || batch.size() == kMaximumBatchUpdateCount) break;
    if (update.kind == Update::Kind::kDeletePrefix) {
      // One transaction cannot both put and delete a key.
      const auto covered = batch.lower_bound(update.key);
      if (covered != batch.end() && covered->first.starts_with(update.key)) break;
    }
    Update& entry = batch[update.key];
    entry = std::move(update);
  }
  return batch;
}

Transaction RecordWriter::make_transaction(std::map<std::string, Update> batch) {
  ++transaction_count_;
  Transaction transaction{
      .comparisons = {compare_leader_epoch(epoch_), compare_revision(kSequenceKey, last_write_revision_)},
      .reads = {kSequenceKey}};
  if (!batch.empty()) transaction.puts.push_back({kSequenceKey, get_sequence_value()});
  for (auto& [key, update] : batch) {
    if (update.kind == Update::Kind::kPut) {
      transaction.puts.push_back({key, std::move(update.value)});
    } else {
      transaction.deletes.push_back({key, update.kind == Update::Kind::kDeletePrefix});
    }
  }
  return transaction;
}

std::string RecordWriter::get_sequence_value() const {
  return fmt::format("{}.{}", epoch_, transaction_count_);
}

Status RecordWriter::handle_result(const TransactionResult& result) {
  LOCKSTEP_CHECK(current_transaction_ && result.outcome != TransactionOutcome::kInvalid);
  if (result.outcome == TransactionOutcome::kUnknown) {
    repeat_time_ = clock_.get_active_time() + kRepeatDelay;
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
  complete_transaction();
  return {};
}

void RecordWriter::complete_transaction() {
  // current_transaction_ stays set, so that a callback that a callback registers runs after the others.
  while (!current_callbacks_.empty()) {
    const Callback callback = std::move(current_callbacks_.front());
    current_callbacks_.pop_front();
    callback();
  }
  current_transaction_.reset();
}

}  // namespace lockstep::coordinator
