// The TCP connection to a detector.
#pragma once

#include "lockstep/status.h"
#include "lockstep/types.h"
#include "utilities/file_descriptor.h"

namespace lockstep::ptycho {

struct TcpAddress {
  std::string host;
  std::string port;
};

/// Parses tcp://HOST:PORT. An IPv6 address is in brackets.
Result<TcpAddress> parse_tcp_address(std::string_view url);

/// Returns whether the ports are equal, and the hosts are equal or resolve to a common address.
bool is_same_endpoint(const TcpAddress& first, const TcpAddress& second);

class TcpSocket {
 public:
  /// Tries each address of the host for at most `timeout`. Returns kNotFound if the host refuses the
  /// connection.
  static Result<TcpSocket> connect(const TcpAddress& address, Duration timeout);

  /// Returns the number of bytes stored in `buffer`, which is 0 after `timeout` or a signal.
  /// Returns kNotFound at the end of the stream. If no byte is available, waits for `expected_size_bytes`,
  /// so that a large message does not cost a wake-up for each packet.
  Result<size_t> receive_bytes(MutableByteSpan buffer, Duration timeout,
                               size_t expected_size_bytes = 1) const;
  /// Sends a few bytes without waiting. Only receive_bytes reports a failed connection, after all its bytes.
  void send_bytes(std::string_view bytes) const;
  /// Sends the end of the stream. Receiving continues.
  void shut_down_sending() const;
  /// Returns whether the peer's kernel has yet to answer a keepalive probe.
  bool has_unanswered_probe() const;
  /// Returns whether the peer's kernel has yet to acknowledge bytes that were sent more than once.
  bool is_retransmitting() const;
  /// Returns whether the peer's kernel has acknowledged the end of the stream, but its own has not arrived.
  bool awaits_peer_close() const;

 private:
  explicit TcpSocket(FileDescriptor descriptor) : descriptor_(std::move(descriptor)) {}

  FileDescriptor descriptor_;
};

}  // namespace lockstep::ptycho
