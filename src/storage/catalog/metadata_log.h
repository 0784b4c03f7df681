// Applies the catalog's changes to the metadata store in order and exactly once, with group commit.
#pragma once

#include <deque>
#include <functional>

#include "metadata/transaction.h"

namespace lockstep::storage {

/// Every transaction that writes compares and replaces this key, so that a repetition cannot apply twice.
inline constexpr std::string_view kSequenceKey = "storage/sequence";

/// Changes that apply atomically.
struct Mutation {
  std::vector<PutOperation> puts;
  std::vector<DeleteOperation> deletes;
};

/// A mutation fails only if the leadership is lost, and then no later one applies. The catalog therefore
/// changes its memory at once, and only delays the visible consequences until `on_applied`.
class MetadataLog {
 public:
  MetadataLog(Revision epoch, const MetadataSnapshot& snapshot);

  void submit_mutation(Mutation mutation, std::function<void()> on_applied = nullptr);
  /// Calls `on_confirmed` once all earlier mutations have applied and a transaction that started after this
  /// call has confirmed the leadership.
  void submit_barrier(std::function<void()> on_confirmed) { submit_mutation({}, std::move(on_confirmed)); }

  /// Returns the next transaction, unless one is in flight.
  std::optional<Transaction> poll_transaction();
  void handle_result(const TransactionResult& result);
  /// Permits the repetition of a transaction with an unknown outcome. The caller's interval is the backoff.
  void allow_retry();
  Revision get_last_write_revision() const { return sequence_revision_; }

 private:
  enum class State { kIdle, kInFlight, kBackingOff, kRetryDue, kDeposed };

  struct Entry {
    Mutation mutation;
    std::function<void()> on_applied;
  };

  void build_transaction();

  Revision epoch_;
  Revision sequence_revision_ = 0;
  State state_ = State::kIdle;
  std::deque<Entry> queue_;
  Transaction transaction_;
  std::string sequence_value_;  ///< Empty if `transaction_` writes nothing.
  std::vector<std::function<void()>> callbacks_;
};

}  // namespace lockstep::storage
