// Ownership of a file descriptor.
#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <utility>

#include "lockstep/status.h"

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
  void reset(int descriptor = -1) {
    if (is_valid()) ::close(descriptor_);
    descriptor_ = descriptor;
  }
  Result<FileDescriptor> duplicate() const {
    FileDescriptor copy(::fcntl(descriptor_, F_DUPFD_CLOEXEC, 0));
    if (!copy.is_valid()) return make_errno_error("duplicate descriptor");
    return copy;
  }

 private:
  int descriptor_ = -1;
};

}  // namespace lockstep
