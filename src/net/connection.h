// Framed messages over TCP, TLS or a Unix stream socket. docs/formats/transport.md specifies the framing.
#pragma once

#include <vector>

#include "common/file_descriptor.h"
#include "net/event_loop.h"
#include "net/tls.h"

namespace lockstep {

/// The kernel's SCM_MAX_FD.
inline constexpr size_t kMaximumDescriptorsPerFrame = 253;

struct Frame {
  std::string bytes;                        ///< A large frame is received directly into this string.
  std::vector<FileDescriptor> descriptors;  ///< Unix sockets only.
};

struct ConnectionOptions {
  /// A larger incoming frame closes the connection with kResourceExhausted, before any allocation.
  size_t maximum_frame_size_bytes = size_t{64} << 20;
  /// A send while more than this is queued closes the connection with kResourceExhausted.
  size_t maximum_queued_size_bytes = size_t{256} << 20;
  Duration tls_handshake_timeout = std::chrono::seconds(30);
};

struct ConnectionCallbacks {
  std::function<void(Frame)> on_frame;
  /// The last callback, after all complete frames. The peer's close or reset gives kUnavailable, and a
  /// rejected certificate gives kPermissionDenied.
  std::function<void(Status)> on_closed;
  Callback on_drained;  ///< Optional. The send queue has become empty.
};

/// Sends never block or fail: errors arrive through on_closed, after which sends are ignored. The frames of
/// one loop turn are written together. Destruction writes what the socket accepts at once, and closes it.
class Connection {
 public:
  /// For a TCP or Unix stream socket.
  static std::unique_ptr<Connection> create(EventLoop& loop, FileDescriptor socket,
                                            ConnectionCallbacks callbacks,
                                            const ConnectionOptions& options = {});
  /// The server must have the role kCoordinator. Frames can be sent before the handshake has completed.
  static std::unique_ptr<Connection> create_tls_client(EventLoop& loop, FileDescriptor socket,
                                                       const TlsContext& context,
                                                       ConnectionCallbacks callbacks,
                                                       const ConnectionOptions& options = {});
  static std::unique_ptr<Connection> create_tls_server(EventLoop& loop, FileDescriptor socket,
                                                       const TlsContext& context,
                                                       ConnectionCallbacks callbacks,
                                                       const ConnectionOptions& options = {});
  virtual ~Connection() = default;

  /// Queues one frame. `descriptors` need a Unix socket, and are closed once they are sent.
  virtual void send(std::string bytes, std::vector<FileDescriptor> descriptors = {}) = 0;
  /// Queues one frame without copying it. `owner` keeps `bytes` valid, and is released once they are sent.
  virtual void send_shared(ByteSpan bytes, std::shared_ptr<const void> owner) = 0;
  virtual size_t get_queued_size_bytes() const = 0;

  /// Call inside on_frame. The next frame must have the size of `destination` and is stored there; on_frame
  /// then gets an empty Frame. `destination` stays valid until then, or until the connection is destroyed.
  virtual void receive_next_into(MutableByteSpan destination) = 0;
  /// While paused, no frame is delivered, the peer's close is not noticed, and its sends accumulate.
  virtual void set_receiving_paused(bool is_paused) = 0;

  /// The verified identity of a TLS peer. Valid from the first on_frame.
  virtual const PeerIdentity& get_peer_identity() const = 0;
};

}  // namespace lockstep
