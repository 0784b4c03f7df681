// Turns record updates into one totally ordered sequence of metadata transactions.
#pragma once

#include <deque>

#include "coordinator/core/logical_clock.h"
#include "coordinator/core/record_snapshot.h"

namespace lockstep::coordinator {

/// The store always holds a prefix of the updates. The core therefore decides on its in-memory state, and
/// delays only the consequences that others can observe, with call_when_durable.
///
/// One transaction is in flight, and the updates that arrive meanwhile share the next one. Each transaction
/// requires the leader's epoch and the revision of its predecessor, so it applies at most once and can be
/// repeated after an unknown outcome.
class RecordWriter {
 public:
  using Callback = std::function<void()>;

  RecordWriter(LogicalClock& clock, Revision epoch, const RecordSnapshot& snapshot);

  /// Atomically replaces the record of `key`, whatever its size.
  void put_record(const std::string& key, const google::protobuf::MessageLite& record);
  void delete_record(const std::string& key);

  /// Calls `callback` when all earlier updates are durable, and at once if they are. Callbacks run in order.
  void call_when_durable(Callback callback);
  /// Also waits for a transaction, started after this call, which shows that the leader has no successor.
  void call_when_leadership_confirmed(Callback callback);

  std::optional<Transaction> take_transaction();
  /// Returns kUnavailable if another leader has taken over. No further callback runs then.
  Status handle_result(const TransactionResult& result);

  Revision get_last_write_revision() const { return last_write_revision_; }
  uint64_t get_transaction_count() const { return transaction_count_; }

 private:
  struct Update {
    enum class Kind { kPut, kDelete, kDeletePrefix, kCallback };

    Kind kind = Kind::kPut;
    std::string key;
    std::string value;
    Callback callback;
  };

  /// Returns the update that deletes the chunks of the current record of `key`, if it has any.
  std::optional<Update> extract_chunk_deletion(const std::string& key);
  /// Removes as many leading updates as fit one transaction, and returns the last one of each key.
  std::map<std::string, Update> take_batch();
  Transaction make_transaction(std::map<std::string, Update> batch);
  std::string get_sequence_value() const;
  void complete_transaction();

  LogicalClock& clock_;
  const Revision epoch_;
  Revision last_write_revision_;
  std::map<std::string, std::string> chunk_prefixes_;
  uint64_t chunked_record_count_ = 0;
  uint64_t transaction_count_ = 0;

  std::deque<Update> queued_updates_;
  std::optional<Transaction> current_transaction_;
  std::deque<Callback> current_callbacks_;
  std::optional<Duration> repeat_time_;  ///< Set while the outcome of current_transaction_ is unknown.
};

}  // namespace lockstep::coordinator
