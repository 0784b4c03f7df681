#pragma once

#include <utility>

#include "lockstep/status.h"
#include "lockstep/types.h"

namespace lockstep {

/// Owns a file descriptor. Create every descriptor with its close-on-exec flag set.
class FileDescriptor {
 public:
  FileDescriptor() = default;
  explicit FileDescriptor(int descriptor) : descriptor_(descriptor) {}
  FileDescriptor(FileDescriptor&& other) noexcept : descriptor_(other.release()) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    reset(other.release());
    return *this;
  }
  ~FileDescriptor() { reset(); }

  int get() const { return descriptor_; }
  bool is_valid() const { return descriptor_ >= 0; }
  int release() { return std::exchange(descriptor_, -1); }
  void reset(int descriptor = -1);
  Result<FileDescriptor> duplicate() const;

 private:
  int descriptor_ = -1;
};

/// Writes all of `bytes` to a blocking `descriptor`.
Status write_all(int descriptor, ByteSpan bytes);

}  // namespace lockstep
