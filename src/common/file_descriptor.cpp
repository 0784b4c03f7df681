#include "common/file_descriptor.h"

#include <unistd.h>

#include <cerrno>

namespace lockstep {

Status write_all(int descriptor, ByteSpan bytes) {
  while (!bytes.empty()) {
    const ssize_t written_bytes = write(descriptor, bytes.data(), bytes.size());
    if (written_bytes < 0 && errno != EINTR) return make_errno_error("write");
    if (written_bytes > 0) bytes = bytes.subspan(written_bytes);
  }
  return {};
}

}  // namespace lockstep
