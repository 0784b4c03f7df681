// Finds the file of each replica (docs/formats/storage.md).
#pragma once

#include <map>
#include <mutex>
#include <set>

#include "storage/format/block_file.h"

namespace lockstep::storage {

/// A replica's file is named after its block, unless it is pooled: then only its header names the block. The
/// pooled file of a deleted replica is a spare, which the next block of the same size overwrites. That needs
/// no new inode or extent, no directory sync and no discard (journal/decisions/checkpoint-files.md).
///
/// open_file is thread-safe. All other calls come from one thread.
class ReplicaFiles {
 public:
  struct NewFile {
    std::unique_ptr<DiskFile> file;  ///< It may hold the bytes of another block.
    bool has_durable_name = false;
  };

  explicit ReplicaFiles(Disk& disk) : disk_(disk) {}

  /// Returns the keys of all replicas. They include the deleted ones whose spare files remain.
  /// Reads every pooled file, and removes those that were partly overwritten.
  Result<std::set<BlockKey>> load_directory();

  Result<std::unique_ptr<DiskFile>> open_file(BlockKey key, OpenMode mode) const;
  bool has_pooled_file(BlockKey key) const;
  /// `key` has no file yet.
  Result<NewFile> acquire_pooled_file(BlockKey key, uint64_t block_size_bytes);
  /// Replaces any file of `key` by the file of `temporary_key`, which is not pooled.
  Status replace_file(BlockKey temporary_key, BlockKey key);
  /// With `is_reusable`, a pooled file becomes a spare. Its name must then be durable.
  void remove_file(BlockKey key, bool is_reusable);

  uint64_t get_spare_size_bytes() const { return spare_size_bytes_; }
  /// Removes the slots that have been spare since the previous call.
  void remove_idle_spares();
  void remove_all_spares();

 private:
  struct PooledFile {
    std::string name;
    uint64_t size_bytes = 0;  ///< In whole pages.
    bool is_idle = false;
  };

  Status load_pooled_file(const std::string& name, std::set<BlockKey>& keys);
  void assign_pooled_file(BlockKey key, PooledFile slot);
  std::optional<PooledFile> unassign_pooled_file(BlockKey key);
  void remove_or_warn(const std::string& name);

  Disk& disk_;
  mutable std::mutex mutex_;
  std::map<BlockKey, PooledFile> assigned_files_;    ///< Guarded by `mutex_`.
  std::multimap<uint64_t, PooledFile> spare_files_;  ///< By size.
  uint64_t spare_size_bytes_ = 0;
};

}  // namespace lockstep::storage
