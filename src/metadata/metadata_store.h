// The interface of the linearizable key-value store that holds the cluster's durable records.
#pragma once

#include <functional>

#include "metadata/transaction.h"

namespace lockstep {

/// Calls never block. A callback runs once, within a bounded time, and never inside the call that
/// registered it. Destroying the store drops the callbacks of unfinished requests.
/// Requests that are in flight together may execute in any order.
class MetadataStore {
 public:
  using TransactionCallback = std::function<void(TransactionResult)>;
  using SnapshotCallback = std::function<void(Result<MetadataSnapshot>)>;
  /// Queues a function for the thread that runs the callbacks. A store may call it from any thread.
  using CallbackExecutor = std::function<void(std::function<void()>)>;

  virtual ~MetadataStore() = default;

  /// Executes `transaction` at most once. A replicated store returns only reads on which two members agree,
  /// so a transaction whose outcome must survive a corrupt member reads a key that it puts.
  virtual void execute_transaction(Transaction transaction, TransactionCallback callback) = 0;

  /// Reads all keys that start with the nonempty `prefix`, at one revision that includes every transaction
  /// acknowledged before the call. After an error the caller repeats the call.
  virtual void read_prefix(std::string prefix, SnapshotCallback callback) = 0;

  /// Like read_prefix, for keys that nobody changes meanwhile. It needs no common revision, and may therefore
  /// take any time. Each `attempt_index` reads another member's copy, in rotation.
  virtual void read_constant_prefix(std::string prefix, size_t /*attempt_index*/, SnapshotCallback callback) {
    read_prefix(std::move(prefix), std::move(callback));
  }
  /// Returns kResourceExhausted while the store refuses writes because it is full. It does not block.
  virtual Status check_free_space() const { return {}; }
};

}  // namespace lockstep
