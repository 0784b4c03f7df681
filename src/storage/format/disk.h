// A flat directory of files. Tests replace it with one that loses unsynced writes.
#pragma once

#include <filesystem>
#include <memory>
#include <vector>

#include "lockstep/status.h"
#include "lockstep/types.h"

namespace lockstep::storage {

class DiskFile {
 public:
  virtual ~DiskFile() = default;

  /// Returns kResourceExhausted if the disk is full.
  virtual Status write_range(uint64_t offset, ByteSpan bytes) = 0;
  /// Returns kDataLoss if the file ends within the range.
  virtual Status read_range(uint64_t offset, MutableByteSpan destination) = 0;
  virtual Result<uint64_t> get_size_bytes() = 0;
  /// Starts writing the file to the device, so that the syncs of several files overlap.
  virtual void start_writeback() = 0;
  virtual Status sync_data() = 0;
};

enum class OpenMode { kRead, kWrite, kCreate };

/// Thread-safe.
class Disk {
 public:
  virtual ~Disk() = default;

  /// kCreate truncates an existing file.
  virtual Result<std::unique_ptr<DiskFile>> open_file(const std::string& name, OpenMode mode) = 0;
  virtual Status remove_file(const std::string& name) = 0;
  virtual Status rename_file(const std::string& name, const std::string& new_name) = 0;
  virtual Result<std::vector<std::string>> list_files() = 0;
  /// Makes the creations, renames and removals durable.
  virtual Status sync_names() = 0;
  virtual Result<uint64_t> get_available_bytes() = 0;
};

/// `file_name` is used in the error message.
Status write_file_range(int descriptor, uint64_t offset, ByteSpan bytes, std::string_view file_name);

Result<std::unique_ptr<DiskFile>> open_local_file(const std::filesystem::path& path, OpenMode mode);

/// `directory` exists.
std::unique_ptr<Disk> open_local_disk(std::filesystem::path directory);

}  // namespace lockstep::storage
