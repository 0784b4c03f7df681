#include "common/file_descriptor.h"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>

namespace lockstep {

void FileDescriptor::reset(int descriptor) {
  if (is_valid()) close(descriptor_);
  descriptor_ = descriptor;
}

Result<FileDescriptor> FileDescriptor::duplicate() const {
  FileDescriptor copy(fcntl(descriptor_, F_DUPFD_CLOEXEC, 0));
  if (!copy.is_valid()) return make_errno_error("duplicate descriptor");
  return copy;
}

Status write_all(int descriptor, ByteSpan bytes) {
  while (!bytes.empty()) {
    const ssize_t written_bytes = write(descriptor, bytes.data(), bytes.size());
    if (written_bytes < 0 && errno != EINTR) return make_errno_error("write");
    if (written_bytes > 0) bytes = bytes.subspan(written_bytes);
  }
  return {};
}

}  // namespace lockstep
