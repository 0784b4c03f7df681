// Shared memory: anonymous memory files and their mappings.
#pragma once

#include "common/file_descriptor.h"

namespace lockstep {

/// Creates a zero-filled memfd. `name` appears in /proc only.
Result<FileDescriptor> create_memory_file(const char* name, size_t size_bytes = 0);

/// Owns a shared mapping of a file. It stays valid after the descriptor is closed.
class MemoryMapping {
 public:
  enum class Access { kReadOnly, kReadWrite };

  static Result<MemoryMapping> map_range(int descriptor, size_t offset, size_t size_bytes, Access access);
  /// Maps the whole file. An empty file gives an empty mapping.
  static Result<MemoryMapping> map_file(int descriptor, Access access);

  MemoryMapping() = default;
  MemoryMapping(MemoryMapping&& other) noexcept : bytes_(std::exchange(other.bytes_, {})) {}
  MemoryMapping& operator=(MemoryMapping&& other) noexcept {
    std::swap(bytes_, other.bytes_);
    return *this;
  }
  ~MemoryMapping();

  MutableByteSpan bytes() const { return bytes_; }

 private:
  MutableByteSpan bytes_;
};

}  // namespace lockstep
