// The file operations of a spool (docs/formats/spool.md).
#pragma once

#include <deque>

#include "ptycho/gateway/spool_format.h"
#include "utilities/file_descriptor.h"

namespace lockstep::ptycho {

/// A file of records with consecutive sequence numbers.
struct SpoolFile {
  uint64_t first_sequence_number = 0;
  uint64_t end_sequence_number = 0;
  uint64_t size_bytes = sizeof(SpoolHeader);
};

struct RecoveredSpool {
  SpoolHeader header;  ///< With a range_start that no earlier opening has used.
  std::deque<SpoolFile> files;
};

/// Holds the directory's lock. It has no mutable state, so it is thread-safe.
class SpoolDirectory {
 public:
  /// Creates the directory if necessary. Returns kUnavailable if it is locked.
  static Result<SpoolDirectory> open(const std::filesystem::path& path);

  /// Reads only the last file of each opening, so that a large spool does not delay a gateway's restart.
  Result<RecoveredSpool> recover_spool() const;

  Status write_state(const SpoolHeader& header) const;
  /// Also makes the directory itself durable.
  Status sync_state() const;

  Result<FileDescriptor> create_file(const SpoolFile& file, const SpoolHeader& header) const;
  /// Writes `record` at the end of `file`, and returns the number of bytes written.
  Result<size_t> write_record(const FileDescriptor& descriptor, const SpoolFile& file,
                              const SpoolRecord& record, uint64_t identity) const;
  /// Returns the content from `offset` on, which refers to `buffer`. A deleted file has no content.
  /// A few pages that stay unreadable on a working disk are returned as zeros.
  Result<ByteSpan> read_file(const SpoolFile& file, uint64_t offset, std::vector<std::byte>& buffer) const;
  /// Makes the content and the names of `files` durable. Skips deleted files.
  Status sync_files(std::span<const SpoolFile> files) const;
  void delete_file(const SpoolFile& file) const;
  /// Deletes the state file and, if it is then empty, the directory.
  void delete_spool() const;

  uint64_t get_free_disk_bytes() const;
  const std::filesystem::path& path() const { return path_; }

 private:
  SpoolDirectory(std::filesystem::path path, FileDescriptor directory, FileDescriptor state)
      : path_(std::move(path)), directory_(std::move(directory)), state_(std::move(state)) {}

  std::filesystem::path get_file_path(const SpoolFile& file) const;
  /// Returns the record files in ascending order, without their end_sequence_number.
  Result<std::deque<SpoolFile>> list_files() const;
  Result<std::optional<SpoolHeader>> read_latest_header(const std::deque<SpoolFile>& files) const;

  std::filesystem::path path_;
  FileDescriptor directory_;
  FileDescriptor state_;
};

}  // namespace lockstep::ptycho
