// An in-memory MetadataStore with etcd's semantics, for tests and simulation.
#pragma once

#include <map>

#include "metadata/metadata_store.h"

namespace lockstep {

/// The synchronous state of a store. Not thread-safe.
class MemoryDatabase {
 public:
  TransactionResult execute_transaction(const Transaction& transaction);
  MetadataSnapshot read_prefix(std::string_view prefix) const;
  std::optional<MetadataEntry> read_key(std::string_view key) const;

 private:
  struct Version {
    std::string value;
    Revision revision = 0;
  };

  bool evaluate_comparison(const Comparison& comparison) const;
  /// Returns whether a key was deleted.
  bool delete_keys(const DeleteOperation& operation);

  std::map<std::string, Version, std::less<>> versions_;
  Revision revision_ = 1;
};

/// Executes each request at once and delivers its result through `executor`. Not thread-safe.
/// `database` must outlive the store; several stores may share it.
class MemoryStore final : public MetadataStore {
 public:
  MemoryStore(MemoryDatabase& database, CallbackExecutor executor)
      : database_(database), executor_(std::move(executor)) {}

  void execute_transaction(Transaction transaction, TransactionCallback callback) override;
  void read_prefix(std::string prefix, SnapshotCallback callback) override;

 private:
  MemoryDatabase& database_;
  CallbackExecutor executor_;
};

}  // namespace lockstep
