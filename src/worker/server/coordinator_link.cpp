#include "worker/server/coordinator_link.h"

#include "net/tcp.h"

namespace lockstep {
namespace {

/// Allows one retransmission of the SYN. An unreachable coordinator delays the next one by this long.
constexpr Duration kConnectTimeout = std::chrono::milliseconds(1500);
constexpr size_t kMaximumBatchSizeBytes = size_t{64} << 10;
/// The largest frames hold the manifests of a gang's input.
constexpr size_t kMaximumCommandFrameSizeBytes = size_t{256} << 20;

}  // namespace

CoordinatorLink::CoordinatorLink(EventLoop& loop, TlsContext tls_context, Callbacks callbacks)
    : loop_(loop),
      tls_context_(std::move(tls_context)),
      callbacks_(std::move(callbacks)),
      delay_timer_(loop),
      deferred_(loop) {}

void CoordinatorLink::connect_after(const Endpoint& endpoint, Duration delay) {
  connect_operation_.reset();
  connection_.reset();
  batch_.clear();
  delay_timer_.start(delay, [this, endpoint] {
    connect_operation_ = connect_tcp(loop_, endpoint, kConnectTimeout, [this](Result<FileDescriptor> socket) {
      handle_socket(std::move(socket));
    });
  });
}

void CoordinatorLink::send_message(const proto::WorkerMessage& message) {
  if (batch_.empty()) deferred_.post([this] { send_batch(); });
  // Concatenated messages parse as one message with all their events.
  message.AppendToString(&batch_);
  if (batch_.size() >= kMaximumBatchSizeBytes) send_batch();
}

size_t CoordinatorLink::get_queued_size_bytes() const {
  return connection_ ? connection_->get_queued_size_bytes() : 0;
}

void CoordinatorLink::handle_socket(Result<FileDescriptor> socket) {
  if (!socket.ok()) return callbacks_.on_disconnected(socket.status());
  limit_retransmission_delay(*socket);
  connection_ =
      Connection::create_tls_client(loop_, std::move(*socket), tls_context_,
                                    {.on_frame = [this](const Frame& frame) { handle_frame(frame); },
                                     .on_closed = callbacks_.on_disconnected},
                                    {.maximum_frame_size_bytes = kMaximumCommandFrameSizeBytes});
  callbacks_.on_connected();
}

void CoordinatorLink::handle_frame(const Frame& frame) {
  proto::CoordinatorMessage message;
  if (message.ParseFromString(frame.bytes)) return callbacks_.on_message(std::move(message));
  callbacks_.on_disconnected(
      make_error(ErrorCode::kInvalidArgument, "malformed frame of {} bytes", frame.bytes.size()));
}

void CoordinatorLink::send_batch() {
  if (!batch_.empty()) connection_->send(std::exchange(batch_, {}));
}

}  // namespace lockstep
