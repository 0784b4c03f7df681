#include "process/descriptor_pair.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>

namespace lockstep {

Result<DescriptorPair> create_pipe() {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return make_errno_error("create pipe");
  return DescriptorPair{FileDescriptor(ends[0]), FileDescriptor(ends[1])};
}

Result<DescriptorPair> create_socket_pair() {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0)
    return make_errno_error("create socket pair");
  return DescriptorPair{FileDescriptor(ends[0]), FileDescriptor(ends[1])};
}

}  // namespace lockstep
