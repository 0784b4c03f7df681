// A Disk in memory that can lose unsynced writes.
#pragma once

#include <map>
#include <random>

#include "storage/format/disk.h"

namespace lockstep::storage {

/// A copy is an independent snapshot. Not thread-safe.
class MemoryDisk final : public Disk {
 public:
  Result<std::unique_ptr<DiskFile>> open_file(const std::string& name, OpenMode mode) override;
  Status remove_file(const std::string& name) override;
  Status rename_file(const std::string& name, const std::string& new_name) override;
  Result<std::vector<std::string>> list_files() override;
  Status sync_names() override;
  Result<uint64_t> get_available_bytes() override { return available_bytes; }

  /// Drops every unsynced write and name change.
  void drop_unsynced_writes();
  /// Keeps a random subset of the unsynced sectors, file sizes and name changes.
  void tear_unsynced_writes(std::mt19937_64& random_engine);
  std::string& get_content(const std::string& name) { return inodes_[names_.at(name)].content; }

  uint64_t available_bytes = uint64_t{1} << 40;
  bool fails_syncs = false;
  bool fails_opens = false;
  int failing_read_count = 0;  ///< Of the next reads after the block header.
  size_t sync_count = 0;

 private:
  class File;

  struct Inode {
    std::string content;
    std::string synced_content;
  };

  std::vector<Inode> inodes_;
  std::map<std::string, size_t> names_;
  std::map<std::string, size_t> synced_names_;
};

}  // namespace lockstep::storage
