// Metadata transactions as plain values, so that state machines can emit them without performing I/O.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "lockstep/status.h"

namespace lockstep {

/// The store's logical time. Each transaction that changes a key increments it by one.
using Revision = uint64_t;

/// etcd's default bound, on the comparisons and separately on the sum of puts, deletes and reads.
inline constexpr size_t kMaxTransactionOperationCount = 128;
/// The bound on the sum of a transaction's keys and values. etcd's default request limit is 1.5 MiB.
inline constexpr size_t kMaxTransactionSizeBytes = 1'500'000;

struct Comparison {
  enum class Kind { kRevisionEquals, kValueEquals };

  Kind kind = Kind::kRevisionEquals;
  std::string key;
  Revision revision = 0;
  std::string value;
};

/// Holds if `key` was last written at `revision`. Revision 0 means that `key` does not exist.
inline Comparison compare_revision(std::string key, Revision revision) {
  return {.kind = Comparison::Kind::kRevisionEquals, .key = std::move(key), .revision = revision};
}

/// Holds if `key` exists and has `value`.
inline Comparison compare_value(std::string key, std::string value) {
  return {.kind = Comparison::Kind::kValueEquals, .key = std::move(key), .value = std::move(value)};
}

struct PutOperation {
  std::string key;
  std::string value;
};

struct DeleteOperation {
  std::string key;
  bool is_prefix = false;  ///< Deletes every key that starts with `key`.
};

/// Atomically applies `puts` and `deletes` if all `comparisons` hold, then executes `reads` in either case.
/// A key that is put must not be put again or deleted by the same transaction.
struct Transaction {
  std::vector<Comparison> comparisons;
  std::vector<PutOperation> puts;
  std::vector<DeleteOperation> deletes;
  std::vector<std::string> reads;
  bool is_urgent = false;  ///< Overtakes the requests that wait for a connection.
};

struct MetadataEntry {
  std::string key;
  std::string value;
  Revision revision = 0;  ///< Of the key's last write.

  friend bool operator==(const MetadataEntry&, const MetadataEntry&) = default;
};

enum class TransactionOutcome {
  kApplied,
  kRejected,  ///< A comparison failed, and nothing was written.
  kUnknown,   ///< It may have applied, or may apply later. Only a conditional write resolves this.
  kInvalid,   ///< validate_transaction failed, and nothing was sent. Repeating it cannot succeed.
};

struct TransactionResult {
  TransactionOutcome outcome = TransactionOutcome::kUnknown;
  /// kApplied and kRejected: the store's revision after the transaction, and so that of the keys it put.
  Revision revision = 0;
  /// kApplied and kRejected: one element for each of Transaction::reads, empty if the key does not exist.
  std::vector<std::optional<MetadataEntry>> reads;
  Status error;  ///< kUnknown and kInvalid: the cause.
};

/// The keys under a prefix at one revision, in ascending order.
struct MetadataSnapshot {
  Revision revision = 0;
  std::vector<MetadataEntry> entries;
};

/// Returns kInvalidArgument for an empty key, a key that is written twice, or an exceeded bound.
Status validate_transaction(const Transaction& transaction);

}  // namespace lockstep
