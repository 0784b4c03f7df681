// Applies a leader's changes to the metadata store in order and exactly once (docs/formats/records.md).
#pragma once

#include <deque>
#include <functional>

#include "metadata/metadata_digest.h"
#include "metadata/transaction.h"

namespace lockstep {

/// Every transaction that writes compares and replaces this key, so that a repetition cannot apply twice.
inline constexpr char kSequenceKey[] = "coordinator/sequence";

/// Changes that apply atomically. They must fit one transaction.
struct Mutation {
  std::vector<PutOperation> puts;
  std::vector<DeleteOperation> deletes;
};

/// The store always holds a prefix of the mutations, and one fails only if the leadership is lost. Callers
/// therefore decide on their in-memory state, and delay only the consequences that others can observe.
///
/// One transaction is in flight, and the mutations that arrive meanwhile share the next one. Callbacks run in
/// the order of their submission. Performs no I/O.
class TransactionWriter {
 public:
  using Callback = std::function<void()>;
  /// The value is empty if the key does not exist.
  using ReadCallback = std::function<void(const std::string& value)>;

  /// `last_write_revision` is the revision of kSequenceKey in the leader's snapshot, or 0 without that key.
  /// `digest` is that of the same snapshot.
  TransactionWriter(Revision epoch, Revision last_write_revision, MetadataDigest digest = {})
      : epoch_(epoch), last_write_revision_(last_write_revision), digest_(std::move(digest)) {}

  void submit_mutation(Mutation mutation, Callback on_durable = nullptr);
  /// Returns the index that the next mutation gets. It is valid until take_transaction.
  size_t get_next_mutation_index() const { return queue_.size(); }
  /// Makes `addition` a part of the mutation with that `index`, or submits it if there is none yet.
  void extend_mutation(size_t index, Mutation addition);
  /// Calls `callback` when all earlier mutations are durable, and at once if they are.
  void call_when_durable(Callback callback);
  /// Also waits for a transaction, started after this call, which shows that the leader has no successor.
  void submit_barrier(Callback on_confirmed) { submit_mutation({}, std::move(on_confirmed)); }

  /// Reads `key` after all earlier mutations, in a transaction that shows that the leader has no successor.
  void submit_read(std::string key, ReadCallback on_read);

  /// Returns the next transaction to execute, unless one is in flight.
  std::optional<Transaction> take_transaction();
  /// Returns kUnavailable if another leader has taken over. No further callback runs then.
  Status handle_result(const TransactionResult& result);
  /// Permits the repetition of a transaction with an unknown outcome. The caller's interval is the backoff.
  void allow_retry();

  /// Counts the mutations and callbacks that wait for a transaction.
  size_t get_callback_count() const { return queue_.size() + callbacks_.size(); }
  Revision get_epoch() const { return epoch_; }
  Revision get_last_write_revision() const { return last_write_revision_; }
  uint64_t get_transaction_count() const { return transaction_count_; }

 private:
  enum class State { kIdle, kInFlight, kBackingOff, kRetryDue };

  struct Entry {
    Mutation mutation;
    Callback callback;
    std::string read_key;
  };

  /// Moves as many leading entries of `queue_` as fit into `transaction_` and `callbacks_`.
  void build_transaction();
  std::string get_sequence_value() const;
  void complete_transaction();

  Revision epoch_;
  Revision last_write_revision_;
  MetadataDigest digest_;  ///< Includes `transaction_`.
  uint64_t transaction_count_ = 0;
  State state_ = State::kIdle;
  std::deque<Entry> queue_;
  Transaction transaction_;
  std::deque<Callback> callbacks_;  ///< Of `transaction_`.
  std::string read_value_;          ///< While `callbacks_` run.
};

}  // namespace lockstep
