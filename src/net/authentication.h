// TCP connections with a mutual HMAC challenge (docs/formats/transport.md). The challenge proves that both
// ends know a key and authenticates the initiator's hello; it does not protect later bytes. The resulting
// socket has no unread handshake bytes, so it can be passed to a Connection or to another process.
#pragma once

#include "net/tcp.h"

namespace lockstep {

inline constexpr size_t kMaximumHelloSizeBytes = 4096;

/// Fails with the error of the acceptor's check_hello, with kPermissionDenied if the keys differ, and
/// otherwise with kUnavailable. `timeout` covers the connection and the challenge.
[[nodiscard]] PendingOperation connect_authenticated(EventLoop& loop, const Endpoint& endpoint,
                                                     std::string key, std::string hello, Duration timeout,
                                                     SocketCallback on_connected);

struct AcceptorOptions {
  std::string key;
  /// Optional. Gets the authenticated hello; an error rejects the connection and is sent to the initiator.
  std::function<Status(const std::string& hello)> check_hello;
  /// Follows a successful check_hello in the same loop turn, unless the initiator has disconnected.
  std::function<void(FileDescriptor socket, std::string hello)> on_accepted;
  Duration timeout = std::chrono::seconds(30);
  /// Optional. An initiator with this key instead of `key` is passed to on_restricted_accepted.
  std::string restricted_key;
  std::function<void(FileDescriptor socket, std::string hello)> on_restricted_accepted;
};

/// Listens, and runs the challenge on each connection. Connections that fail it are closed.
Result<std::unique_ptr<TcpListener>> listen_authenticated(EventLoop& loop, const Endpoint& endpoint,
                                                          AcceptorOptions options);

}  // namespace lockstep
