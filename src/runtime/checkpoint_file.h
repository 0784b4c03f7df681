#pragma once

#include "common/file_descriptor.h"
#include "proto/runtime.pb.h"

namespace lockstep {

/// Writes a rank's sections of one checkpoint to a new memory file. The file is never changed afterwards, so
/// that the worker can keep it for the next attempt (journal/decisions/retained-memory.md).
class CheckpointFile {
 public:
  /// Appends to the current section.
  Status append_bytes(ByteSpan bytes);
  /// Returns space for the current section's next bytes, which is valid until the next call.
  Result<std::byte*> extend_section(size_t size_bytes);
  void finish_section(uint64_t key);

  /// Returns the sealed file, which is invalid if there is no section.
  Result<FileDescriptor> finish_file();
  proto::Write& get_write() { return write_; }

 private:
  Status write_bytes(ByteSpan bytes);
  Status flush_buffer();
  void update_checksum();

  FileDescriptor file_;
  proto::Write write_;
  proto::Section section_;
  std::string buffer_;             ///< Joins small sections into one system call.
  size_t checked_size_bytes_ = 0;  ///< The part of `buffer_` that the sections' checksums cover.
};

}  // namespace lockstep
