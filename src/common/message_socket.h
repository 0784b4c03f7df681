// Blocking framed messages with descriptors on a Unix stream socket (proto/runtime.proto).
#pragma once

#include <vector>

#include "common/file_descriptor.h"

namespace lockstep {

inline constexpr size_t kMaximumSocketMessageSizeBytes = size_t{64} << 20;

struct SocketMessage {
  std::string payload;
  std::vector<FileDescriptor> descriptors;
};

/// Sends one frame with at most 253 descriptors.
Status send_socket_message(int socket, std::string_view payload, std::span<const int> descriptors = {});

/// Receives one frame, and no byte of the next. Returns kUnavailable if the peer has closed the socket.
Result<SocketMessage> receive_socket_message(int socket);

}  // namespace lockstep
