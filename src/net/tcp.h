// Listening and connecting. Every socket is non-blocking and close-on-exec, and has TCP_NODELAY set.
#pragma once

#include "common/file_descriptor.h"
#include "net/endpoint.h"
#include "net/event_loop.h"

namespace lockstep {

using SocketCallback = std::function<void(Result<FileDescriptor>)>;

class TcpListener {
 public:
  using AcceptCallback = std::function<void(FileDescriptor)>;

  /// Port 0 selects a free port. Beyond `accepts_per_turn` in one turn of the loop, connections wait in the
  /// kernel.
  static Result<std::unique_ptr<TcpListener>> listen(EventLoop& loop, const Endpoint& endpoint,
                                                     AcceptCallback on_accepted, int accepts_per_turn = 64);
  virtual ~TcpListener() = default;

  virtual uint16_t get_port() const = 0;
};

/// Whether the peer has closed or reset the connection, even if its bytes are still unread.
bool has_peer_closed(const FileDescriptor& socket);

/// Bounds the unsent bytes in the kernel's buffer, so that a later urgent frame does not wait behind them.
void limit_unsent_bytes(const FileDescriptor& socket, size_t size_bytes);

/// Bounds TCP's exponential backoff, which can silence a congested connection for longer than any timeout.
/// The connection then fails after about 15 times `delay` without an acknowledgement. `delay` is at least 1
/// s. Before Linux 6.15, this helps only connections with fewer than four segments in flight.
void limit_retransmission_delay(const FileDescriptor& socket, Duration delay = std::chrono::seconds(1));

/// Fails with kUnavailable, also after `timeout`.
[[nodiscard]] PendingOperation connect_tcp(EventLoop& loop, const Endpoint& endpoint, Duration timeout,
                                           SocketCallback on_connected);

}  // namespace lockstep
