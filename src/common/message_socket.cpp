#include "common/message_socket.h"

#include <sys/socket.h>

#include <array>
#include <cerrno>
#include <cstring>

#include "common/record_format.h"

namespace lockstep {
namespace {

constexpr size_t kMaximumDescriptorCount = 253;  // The kernel's SCM_MAX_FD.

struct alignas(cmsghdr) ControlBuffer {
  std::array<char, CMSG_SPACE(kMaximumDescriptorCount * sizeof(int))> bytes{};
};

Status check_message_size(size_t size_bytes) {
  if (size_bytes <= kMaximumSocketMessageSizeBytes) return {};
  return make_error(ErrorCode::kResourceExhausted, "a message of {} bytes exceeds the limit of {} bytes",
                    size_bytes, kMaximumSocketMessageSizeBytes);
}

void take_descriptors(msghdr& header, std::vector<FileDescriptor>& descriptors) {
  for (cmsghdr* control = CMSG_FIRSTHDR(&header); control != nullptr;
       control = CMSG_NXTHDR(&header, control)) {
    if (control->cmsg_type != SCM_RIGHTS) continue;
    for (size_t offset = 0; CMSG_LEN(offset) < control->cmsg_len; offset += sizeof(int)) {
      int descriptor = -1;
      std::memcpy(&descriptor, CMSG_DATA(control) + offset, sizeof(int));
      descriptors.emplace_back(descriptor);
    }
  }
}

Status receive_bytes(int socket, MutableByteSpan bytes, std::vector<FileDescriptor>& descriptors) {
  while (!bytes.empty()) {
    ControlBuffer control;
    iovec vector{bytes.data(), bytes.size()};
    msghdr header{
        .msg_iov = &vector, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = sizeof(control)};
    const ssize_t received_bytes = recvmsg(socket, &header, MSG_CMSG_CLOEXEC);
    if (received_bytes < 0 && errno == EINTR) continue;
    if (received_bytes < 0) return make_errno_error("receive message");
    if (received_bytes == 0) return make_error(ErrorCode::kUnavailable, "the peer closed the socket");
    take_descriptors(header, descriptors);
    if ((header.msg_flags & MSG_CTRUNC) != 0) {
      return make_error(ErrorCode::kResourceExhausted, "receive descriptors: too many open files");
    }
    bytes = bytes.subspan(received_bytes);
  }
  return {};
}

}  // namespace

Status send_socket_message(int socket, std::string_view payload, std::span<const int> descriptors) {
  LOCKSTEP_CHECK(descriptors.size() <= kMaximumDescriptorCount);
  LOCKSTEP_RETURN_IF_ERROR(check_message_size(payload.size()));
  std::string frame;
  append_record(frame, to_bytes(payload));
  for (size_t offset = 0; offset < frame.size();) {
    iovec vector{frame.data() + offset, frame.size() - offset};
    msghdr header{.msg_iov = &vector, .msg_iovlen = 1};
    ControlBuffer buffer;
    if (offset == 0 && !descriptors.empty()) {
      header.msg_control = &buffer;
      header.msg_controllen = CMSG_SPACE(descriptors.size_bytes());
      cmsghdr* control = CMSG_FIRSTHDR(&header);
      control->cmsg_len = CMSG_LEN(descriptors.size_bytes());
      control->cmsg_level = SOL_SOCKET;
      control->cmsg_type = SCM_RIGHTS;
      std::memcpy(CMSG_DATA(control), descriptors.data(), descriptors.size_bytes());
    }
    const ssize_t sent_bytes = sendmsg(socket, &header, MSG_NOSIGNAL);
    if (sent_bytes < 0 && errno != EINTR) return make_errno_error("send message");
    if (sent_bytes > 0) offset += sent_bytes;
  }
  return {};
}

Result<SocketMessage> receive_socket_message(int socket) {
  SocketMessage message;
  uint32_t size_bytes = 0;
  LOCKSTEP_RETURN_IF_ERROR(
      receive_bytes(socket, std::as_writable_bytes(std::span(&size_bytes, 1)), message.descriptors));
  LOCKSTEP_RETURN_IF_ERROR(check_message_size(size_bytes));
  message.payload.resize(size_bytes);
  LOCKSTEP_RETURN_IF_ERROR(
      receive_bytes(socket, std::as_writable_bytes(std::span(message.payload)), message.descriptors));
  return message;
}

}  // namespace lockstep
