// The non-blocking transports below Connection. Private to src/net.
#pragma once

#include <sys/uio.h>

#include <vector>

#include "common/file_descriptor.h"
#include "net/tls.h"

namespace lockstep {

enum class HandshakeState { kComplete, kNeedsRead, kNeedsWrite };

/// Does not own its socket. A transfer of 0 bytes means that it would block; the end of input is an error.
class ByteStream {
 public:
  virtual ~ByteStream() = default;

  virtual Result<HandshakeState> advance_handshake() = 0;
  /// Appends the descriptors that accompany the bytes to `descriptors`.
  virtual Result<size_t> read(MutableByteSpan destination, std::vector<FileDescriptor>& descriptors) = 0;
  /// After a result of 0, the next call must start with the same bytes.
  virtual Result<size_t> write(std::span<const iovec> buffers,
                               std::span<const FileDescriptor> descriptors) = 0;
  /// Whether read has bytes that no longer make the socket readable.
  virtual bool has_buffered_input() const = 0;
  virtual bool can_carry_descriptors() const = 0;

  const PeerIdentity& get_peer_identity() const { return peer_identity_; }

 protected:
  PeerIdentity peer_identity_;
};

std::unique_ptr<ByteStream> create_socket_stream(int socket);

enum class TlsSide { kClient, kServer };

std::unique_ptr<ByteStream> create_tls_stream(int socket, const TlsContext& context, TlsSide side);

/// Returns kUnavailable for the errno value `error_number`, where 0 stands for the end of input.
Status make_disconnection_error(int error_number);

}  // namespace lockstep
