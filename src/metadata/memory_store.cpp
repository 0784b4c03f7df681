#include "metadata/memory_store.h"

#include <algorithm>

namespace lockstep {

TransactionResult MemoryDatabase::execute_transaction(const Transaction& transaction) {
  if (Status status = validate_transaction(transaction); !status.ok()) {
    return {.outcome = TransactionOutcome::kInvalid, .error = std::move(status)};
  }
  TransactionResult result{.outcome = TransactionOutcome::kRejected};
  if (std::all_of(transaction.comparisons.begin(), transaction.comparisons.end(),
                  [&](const Comparison& comparison) { return evaluate_comparison(comparison); })) {
    result.outcome = TransactionOutcome::kApplied;
    bool has_changed = !transaction.puts.empty();
    for (const DeleteOperation& operation : transaction.deletes) has_changed |= delete_keys(operation);
    if (has_changed) ++revision_;
    for (const PutOperation& put : transaction.puts) versions_[put.key] = {put.value, revision_};
  }
  result.revision = revision_;
  for (const std::string& key : transaction.reads) result.reads.push_back(read_key(key));
  return result;
}

MetadataSnapshot MemoryDatabase::read_prefix(std::string_view prefix) const {
  MetadataSnapshot snapshot{.revision = revision_};
  for (auto entry = versions_.lower_bound(prefix);
       entry != versions_.end() && entry->first.starts_with(prefix); ++entry) {
    snapshot.entries.push_back({entry->first, entry->second.value, entry->second.revision});
  }
  return snapshot;
}

std::optional<MetadataEntry> MemoryDatabase::read_key(std::string_view key) const {
  const auto entry = versions_.find(key);
  if (entry == versions_.end()) return std::nullopt;
  return MetadataEntry{entry->first, entry->second.value, entry->second.revision};
}

bool MemoryDatabase::evaluate_comparison(const Comparison& comparison) const {
  const auto entry = versions_.find(comparison.key);
  const bool exists = entry != versions_.end();
  if (comparison.kind == Comparison::Kind::kValueEquals)
    return exists && entry->second.value == comparison.value;
  return comparison.revision == (exists ? entry->second.revision : 0);
}

bool MemoryDatabase::delete_keys(const DeleteOperation& operation) {
  if (!operation.is_prefix) return versions_.erase(operation.key) > 0;
  const size_t previous_key_count = versions_.size();
  auto entry = versions_.lower_bound(operation.key);
  while (entry != versions_.end() && entry->first.starts_with(operation.key)) entry = versions_.erase(entry);
  return versions_.size() < previous_key_count;
}

void MemoryStore::execute_transaction(Transaction transaction, TransactionCallback callback) {
  executor_([callback = std::move(callback), result = database_.execute_transaction(transaction)]() mutable {
    callback(std::move(result));
  });
}

void MemoryStore::read_prefix(std::string prefix, SnapshotCallback callback) {
  executor_([callback = std::move(callback), snapshot = database_.read_prefix(prefix)]() mutable {
    callback(std::move(snapshot));
  });
}

}  // namespace lockstep
