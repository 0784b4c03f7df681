// Reuses the files of small deleted replicas for new ones (journal/checkpoint-files.md).
#pragma once

#include <map>

#include "storage/disk.h"

namespace lockstep::storage {

/// A checkpoint replaces one small block on each of hundreds of workers. Overwriting a file avoids allocating
/// and freeing its inode, its disk blocks and its cached pages. Not thread-safe.
class SpareFiles {
 public:
  explicit SpareFiles(Disk& disk) : disk_(&disk) {}

  static bool is_spare_name(std::string_view name);

  /// Keeps the file as a spare, or else removes it.
  Status release_file(const std::string& name);
  /// Opens a new file for at least `size_bytes`. It may already have up to twice as many arbitrary bytes.
  Result<std::unique_ptr<DiskFile>> create_file(const std::string& name, uint64_t size_bytes);
  Status remove_all_files();

 private:
  Disk* disk_;
  std::multimap<uint64_t, std::string> names_by_size_;
  uint64_t last_file_number_ = 0;
};

}  // namespace lockstep::storage
