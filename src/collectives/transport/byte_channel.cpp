#include "collectives/transport/byte_channel.h"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

namespace lockstep::collectives {
namespace {

class SocketChannel final : public ByteChannel {
 public:
  explicit SocketChannel(FileDescriptor socket) : socket_(std::move(socket)) {}

  Status watch_socket(Poller& poller) { return poller.watch_descriptor(socket_.get(), readiness_); }

  size_t write_some(std::span<iovec> buffers) override {
    const msghdr message{.msg_iov = buffers.data(), .msg_iovlen = buffers.size()};
    return handle_result(sendmsg(socket_.get(), &message, MSG_DONTWAIT | MSG_NOSIGNAL),
                         readiness_.is_writable);
  }

  size_t read_some(std::span<iovec> buffers) override {
    msghdr message{.msg_iov = buffers.data(), .msg_iovlen = buffers.size()};
    const size_t size_bytes =
        handle_result(recvmsg(socket_.get(), &message, MSG_DONTWAIT), readiness_.is_readable);
    size_t capacity_bytes = 0;
    for (const iovec& buffer : buffers) capacity_bytes += buffer.iov_len;
    // epoll(7): a short read has drained a stream socket, which saves the call that returns EAGAIN.
    if (size_bytes < capacity_bytes) readiness_.is_readable = false;
    return size_bytes;
  }

  bool is_writable() const override { return readiness_.is_writable; }
  bool is_readable() const override { return readiness_.is_readable; }
  bool is_closed() const override { return readiness_.is_closed; }

  size_t count_unacknowledged_bytes() const override {
    int size_bytes = 0;
    return ioctl(socket_.get(), SIOCOUTQ, &size_bytes) == 0 ? size_bytes : 0;
  }

 private:
  size_t handle_result(ssize_t result, bool& is_ready) {
    if (result > 0) return result;
    if (result == 0 || errno != EAGAIN) readiness_.is_closed = true;
    is_ready = false;
    return 0;
  }

  FileDescriptor socket_;
  Poller::Readiness readiness_;
};

class RingChannel final : public ByteChannel {
 public:
  RingChannel(SharedRing& outgoing, SharedRing& incoming, Poller& poller, uint32_t peer_local_rank)
      : outgoing_(outgoing), incoming_(incoming), poller_(poller), peer_local_rank_(peer_local_rank) {}

  size_t write_some(std::span<iovec> buffers) override {
    return transfer_bytes(buffers, outgoing_.written_size_bytes, outgoing_.read_size_bytes + kCapacityBytes,
                          [this](std::byte* data, size_t ring_offset, size_t size_bytes) {
                            std::memcpy(&outgoing_.bytes[ring_offset], data, size_bytes);
                          });
  }

  size_t read_some(std::span<iovec> buffers) override {
    return transfer_bytes(buffers, incoming_.read_size_bytes, incoming_.written_size_bytes,
                          [this](std::byte* data, size_t ring_offset, size_t size_bytes) {
                            std::memcpy(data, &incoming_.bytes[ring_offset], size_bytes);
                          });
  }

  bool is_writable() const override {
    return outgoing_.written_size_bytes - outgoing_.read_size_bytes < kCapacityBytes;
  }
  bool is_readable() const override { return incoming_.written_size_bytes != incoming_.read_size_bytes; }
  bool is_closed() const override { return false; }
  size_t count_unacknowledged_bytes() const override { return 0; }

 private:
  static constexpr size_t kCapacityBytes = sizeof(SharedRing::bytes);
  /// Publishing after a part of the ring lets the reader and the writer copy at the same time.
  static constexpr size_t kMaximumTransferSizeBytes = kCapacityBytes / 8;

  template <typename Copy>
  size_t transfer_bytes(std::span<iovec> buffers, SharedCounter& counter, uint64_t limit, Copy copy) {
    const uint64_t start = counter;
    limit = std::min(limit, start + kMaximumTransferSizeBytes);
    uint64_t position = start;
    for (const iovec& buffer : buffers) {
      for (size_t offset = 0; offset < buffer.iov_len && position < limit;) {
        const size_t ring_offset = position % kCapacityBytes;
        const size_t size_bytes =
            std::min({buffer.iov_len - offset, limit - position, kCapacityBytes - ring_offset});
        copy(static_cast<std::byte*>(buffer.iov_base) + offset, ring_offset, size_bytes);
        offset += size_bytes;
        position += size_bytes;
      }
    }
    counter.store(position);
    poller_.wake_rank(peer_local_rank_);
    return position - start;
  }

  SharedRing& outgoing_;
  SharedRing& incoming_;
  Poller& poller_;
  uint32_t peer_local_rank_;
};

}  // namespace

Result<std::unique_ptr<ByteChannel>> create_socket_channel(FileDescriptor socket, Poller& poller) {
  // This fails only for sockets other than TCP, which do not delay.
  const int is_enabled = 1;
  setsockopt(socket.get(), IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof(is_enabled));
  auto channel = std::make_unique<SocketChannel>(std::move(socket));
  LOCKSTEP_RETURN_IF_ERROR(channel->watch_socket(poller));
  return channel;
}

std::unique_ptr<ByteChannel> create_ring_channel(NodeMemory& memory, Poller& poller, uint32_t local_rank,
                                                 uint32_t peer_local_rank) {
  return std::make_unique<RingChannel>(memory.get_ring(local_rank, peer_local_rank),
                                       memory.get_ring(peer_local_rank, local_rank), poller, peer_local_rank);
}

}  // namespace lockstep::collectives
