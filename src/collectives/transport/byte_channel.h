// The two transports of messages: a stream socket between nodes, and shared memory within a node.
#pragma once

#include <sys/uio.h>

#include "collectives/transport/poller.h"

namespace lockstep::collectives {

/// An ordered, nonblocking byte stream in both directions. Reads and writes return the transferred size.
class ByteChannel {
 public:
  virtual ~ByteChannel() = default;

  virtual size_t write_some(std::span<iovec> buffers) = 0;
  virtual size_t read_some(std::span<iovec> buffers) = 0;
  /// False if the call is known to transfer nothing.
  virtual bool is_writable() const = 0;
  virtual bool is_readable() const = 0;
  /// Whether the peer has closed or reset the stream. Earlier bytes may still be readable.
  virtual bool is_closed() const = 0;
  /// Returns how many of the written bytes are not known to have arrived.
  virtual size_t count_unacknowledged_bytes() const = 0;
};

Result<std::unique_ptr<ByteChannel>> create_socket_channel(FileDescriptor socket, Poller& poller);

std::unique_ptr<ByteChannel> create_ring_channel(NodeMemory& memory, Poller& poller, uint32_t local_rank,
                                                 uint32_t peer_local_rank);

}  // namespace lockstep::collectives
