#pragma once

#include "common/file_descriptor.h"
#include "proto/runtime.pb.h"

namespace lockstep {

/// Writes a rank's sections of one checkpoint to a memory file. It never maps the file, so no stray pointer
/// can change it, and the worker can seal it at any time (journal/decisions/retained-memory.md).
class CheckpointFile {
 public:
  /// Overwrites `file`, which is faster than allocating pages. Creates a file if that is invalid.
  explicit CheckpointFile(FileDescriptor file) : file_(std::move(file)) {}

  /// Appends to the current section.
  Status append_bytes(ByteSpan bytes);
  /// Returns space for the current section's next bytes, which is valid until the next call.
  Result<std::byte*> extend_section(size_t size_bytes);
  void finish_section(uint64_t key);

  /// The result may be invalid if there is no section.
  Result<FileDescriptor> finish_file();
  proto::Write& get_write() { return write_; }

 private:
  Status write_bytes(ByteSpan bytes);
  Status flush_buffer();
  void update_checksum();

  FileDescriptor file_;
  uint64_t size_bytes_ = 0;
  proto::Write write_;
  proto::Section section_;
  std::string buffer_;             ///< Joins small sections into one system call.
  size_t checked_size_bytes_ = 0;  ///< The part of `buffer_` that the sections' checksums cover.
};

}  // namespace lockstep
