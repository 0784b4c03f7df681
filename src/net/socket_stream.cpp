#include <sys/socket.h>

#include <cstring>

#include "net/byte_stream.h"
#include "net/connection.h"

namespace lockstep {
namespace {

struct ControlBuffer {
  alignas(cmsghdr) char bytes[CMSG_SPACE(kMaximumDescriptorsPerFrame * sizeof(int))];
};

bool is_unix_socket(int socket) {
  int domain = 0;
  socklen_t size_bytes = sizeof(domain);
  return ::getsockopt(socket, SOL_SOCKET, SO_DOMAIN, &domain, &size_bytes) == 0 && domain == AF_UNIX;
}

void extract_descriptors(msghdr& message, std::vector<FileDescriptor>& descriptors) {
  for (cmsghdr* header = CMSG_FIRSTHDR(&message); header != nullptr; header = CMSG_NXTHDR(&message, header)) {
    if (header->cmsg_level != SOL_SOCKET || header->cmsg_type != SCM_RIGHTS) continue;
    for (size_t offset = 0; CMSG_LEN(offset) < header->cmsg_len; offset += sizeof(int)) {
      int descriptor = -1;
      std::memcpy(&descriptor, CMSG_DATA(header) + offset, sizeof(int));
      descriptors.emplace_back(descriptor);
    }
  }
}

void attach_descriptors(msghdr& message, ControlBuffer& control,
                        std::span<const FileDescriptor> descriptors) {
  control = {};
  message.msg_control = control.bytes;
  message.msg_controllen = CMSG_SPACE(descriptors.size() * sizeof(int));
  cmsghdr* header = CMSG_FIRSTHDR(&message);
  header->cmsg_level = SOL_SOCKET;
  header->cmsg_type = SCM_RIGHTS;
  header->cmsg_len = CMSG_LEN(descriptors.size() * sizeof(int));
  for (size_t index = 0; index < descriptors.size(); ++index) {
    const int descriptor = descriptors[index].get();
    std::memcpy(CMSG_DATA(header) + index * sizeof(int), &descriptor, sizeof(int));
  }
}

class SocketStream final : public ByteStream {
 public:
  explicit SocketStream(int socket) : socket_(socket), is_unix_socket_(is_unix_socket(socket)) {}

  Result<HandshakeState> advance_handshake() override { return HandshakeState::kComplete; }

  Result<size_t> read(MutableByteSpan destination, std::vector<FileDescriptor>& descriptors) override {
    iovec buffer{destination.data(), destination.size()};
    ControlBuffer control;
    msghdr message{
        .msg_iov = &buffer, .msg_iovlen = 1, .msg_control = control.bytes, .msg_controllen = sizeof(control)};
    const ssize_t size_bytes = ::recvmsg(socket_, &message, MSG_CMSG_CLOEXEC | MSG_DONTWAIT);
    if (size_bytes < 0 && (errno == EAGAIN || errno == EINTR)) return size_t{0};
    if (size_bytes <= 0) return make_disconnection_error(size_bytes == 0 ? 0 : errno);
    extract_descriptors(message, descriptors);
    if (message.msg_flags & MSG_CTRUNC) {
      return make_error(ErrorCode::kInternal, "cannot receive descriptors: RLIMIT_NOFILE is reached");
    }
    return static_cast<size_t>(size_bytes);
  }

  Result<size_t> write(std::span<const iovec> buffers, std::span<const FileDescriptor> descriptors) override {
    msghdr message{.msg_iov = const_cast<iovec*>(buffers.data()), .msg_iovlen = buffers.size()};
    ControlBuffer control;
    if (!descriptors.empty()) attach_descriptors(message, control, descriptors);
    const ssize_t size_bytes = ::sendmsg(socket_, &message, MSG_NOSIGNAL | MSG_DONTWAIT);
    if (size_bytes >= 0) return static_cast<size_t>(size_bytes);
    if (errno == EAGAIN || errno == EINTR) return size_t{0};
    return make_disconnection_error(errno);
  }

  bool has_buffered_input() const override { return false; }
  bool can_carry_descriptors() const override { return is_unix_socket_; }

 private:
  int socket_;
  bool is_unix_socket_;
};

}  // namespace

std::unique_ptr<ByteStream> create_socket_stream(int socket) {
  return std::make_unique<SocketStream>(socket);
}

Status make_disconnection_error(int error_number) {
  if (error_number == 0) return {ErrorCode::kUnavailable, "the peer closed the connection"};
  return make_error(ErrorCode::kUnavailable, "the connection failed: {}",
                    std::generic_category().message(error_number));
}

}  // namespace lockstep
