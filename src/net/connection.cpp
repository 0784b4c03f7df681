#include "net/connection.h"

#include <sys/socket.h>

#include "net/frame_reader.h"
#include "net/lifetime.h"
#include "net/send_queue.h"

namespace lockstep {
namespace {

// These bound the delay that one busy connection causes for the others on its loop.
constexpr size_t kMaximumFramesPerTurn = 256;
constexpr size_t kMaximumBytesPerTurn = size_t{4} << 20;

class StreamConnection final : public Connection {
 public:
  StreamConnection(EventLoop& loop, FileDescriptor socket, std::unique_ptr<ByteStream> stream,
                   ConnectionCallbacks callbacks, const ConnectionOptions& options)
      : loop_(loop),
        socket_(std::move(socket)),
        stream_(std::move(stream)),
        watcher_(std::in_place, loop, socket_.get()),
        callbacks_(std::make_shared<ConnectionCallbacks>(std::move(callbacks))),
        options_(options),
        reader_(options.maximum_frame_size_bytes, !stream_->can_carry_descriptors()) {
    post_while_open([this] { advance_handshake(); });
  }

  ~StreamConnection() override {
    if (state_ == State::kOpen) (void)send_queue_.write_to(*stream_);
  }

  void send(std::string bytes, std::vector<FileDescriptor> descriptors) override {
    LOCKSTEP_CHECK(descriptors.size() <=
                   (stream_->can_carry_descriptors() ? kMaximumDescriptorsPerFrame : 0));
    enqueue({.owned_bytes = std::move(bytes), .descriptors = std::move(descriptors)});
  }

  void send_shared(ByteSpan bytes, std::shared_ptr<const void> owner) override {
    enqueue({.shared_bytes = bytes, .owner = std::move(owner)});
  }

  size_t get_queued_size_bytes() const override { return send_queue_.get_size_bytes(); }

  void receive_next_into(MutableByteSpan destination) override {
    reader_.set_next_destination(destination);
    turn_size_bytes_ += destination.size();
  }

  void set_receiving_paused(bool is_paused) override {
    if (std::exchange(is_receiving_paused_, is_paused) == is_paused || state_ != State::kOpen) return;
    update_read_watch();
    schedule_buffered_input();
  }

  const PeerIdentity& get_peer_identity() const override { return stream_->get_peer_identity(); }

 private:
  enum class State { kHandshaking, kOpen, kClosed };

  template <typename Function>
  void post_while_open(Function function) {
    loop_.post([this, observer = lifetime_.observe(), function] {
      if (!observer.expired() && state_ != State::kClosed) function();
    });
  }

  void advance_handshake() {
    const Result<HandshakeState> handshake = stream_->advance_handshake();
    if (!handshake.ok()) return close(handshake.status());
    const Callback advance = [this] { advance_handshake(); };
    watcher_->watch_readable(*handshake == HandshakeState::kNeedsRead ? advance : nullptr);
    watcher_->watch_writable(*handshake == HandshakeState::kNeedsWrite ? advance : nullptr);
    if (*handshake == HandshakeState::kComplete) {
      state_ = State::kOpen;
      handshake_timer_.reset();
      update_read_watch();
      if (send_queue_.get_size_bytes() > 0) schedule_flush();
    } else if (!handshake_timer_) {
      handshake_timer_.emplace(loop_).start(options_.tls_handshake_timeout, [this] {
        close(make_error(ErrorCode::kUnavailable, "the TLS handshake did not complete in {:g} s",
                         to_seconds(options_.tls_handshake_timeout)));
      });
    }
  }

  void update_read_watch() {
    watcher_->watch_readable(is_receiving_paused_ ? Callback() : [this] { receive_frames(); });
  }

  void schedule_buffered_input() {
    const bool has_input = reader_.has_buffered_input() || stream_->has_buffered_input();
    if (!has_input || is_receiving_paused_ || std::exchange(is_receive_scheduled_, true)) return;
    post_while_open([this] {
      is_receive_scheduled_ = false;
      receive_frames();
    });
  }

  void receive_frames() {
    const auto observer = lifetime_.observe();
    const auto callbacks = callbacks_;
    turn_size_bytes_ = 0;
    for (size_t count = 0; count < kMaximumFramesPerTurn; ++count) {
      if (is_receiving_paused_ || turn_size_bytes_ >= kMaximumBytesPerTurn) break;
      Result<std::optional<Frame>> frame = reader_.read_frame(*stream_);
      if (!frame.ok()) return close(frame.status());
      if (!frame->has_value()) break;
      turn_size_bytes_ += (*frame)->bytes.size();
      callbacks->on_frame(std::move(**frame));
      if (observer.expired()) return;
    }
    schedule_buffered_input();
  }

  void enqueue(OutgoingFrame frame) {
    if (!accepts_frames_) return;
    if (send_queue_.get_size_bytes() > options_.maximum_queued_size_bytes) {
      accepts_frames_ = false;
      return post_while_open([this] {
        close(make_error(ErrorCode::kResourceExhausted, "the send queue exceeds the limit of {} bytes",
                         options_.maximum_queued_size_bytes));
      });
    }
    send_queue_.push(std::move(frame));
    if (state_ == State::kOpen) schedule_flush();
  }

  void schedule_flush() {
    if (!std::exchange(is_flush_scheduled_, true)) post_while_open([this] { flush(); });
  }

  void flush() {
    if (!send_queue_.write_to(*stream_).ok()) return stop_sending();
    if (send_queue_.get_size_bytes() > 0) return watcher_->watch_writable([this] { flush(); });
    watcher_->watch_writable(nullptr);
    is_flush_scheduled_ = false;
    if (const auto callbacks = callbacks_; callbacks->on_drained) callbacks->on_drained();
  }

  // The frames that the peer sent before it closed are still delivered; the reader then finds the end.
  void stop_sending() {
    accepts_frames_ = false;
    send_queue_ = {};
    watcher_->watch_writable(nullptr);
    ::shutdown(socket_.get(), SHUT_RDWR);
  }

  void close(Status reason) {
    state_ = State::kClosed;
    accepts_frames_ = false;
    send_queue_ = {};
    handshake_timer_.reset();
    watcher_.reset();
    socket_.reset();
    if (const auto callbacks = callbacks_; callbacks->on_closed) callbacks->on_closed(std::move(reason));
  }

  EventLoop& loop_;
  FileDescriptor socket_;
  std::unique_ptr<ByteStream> stream_;
  std::optional<DescriptorWatcher> watcher_;
  std::shared_ptr<ConnectionCallbacks> callbacks_;  // Shared, so that it outlives a call that destroys this.
  ConnectionOptions options_;
  FrameReader reader_;
  SendQueue send_queue_;
  std::optional<Timer> handshake_timer_;
  State state_ = State::kHandshaking;
  size_t turn_size_bytes_ = 0;
  bool accepts_frames_ = true;
  bool is_flush_scheduled_ = false;
  bool is_receive_scheduled_ = false;
  bool is_receiving_paused_ = false;
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<Connection> Connection::create(EventLoop& loop, FileDescriptor socket,
                                               ConnectionCallbacks callbacks,
                                               const ConnectionOptions& options) {
  auto stream = create_socket_stream(socket.get());
  return std::make_unique<StreamConnection>(loop, std::move(socket), std::move(stream), std::move(callbacks),
                                            options);
}

std::unique_ptr<Connection> Connection::create_tls_client(EventLoop& loop, FileDescriptor socket,
                                                          const TlsContext& context,
                                                          ConnectionCallbacks callbacks,
                                                          const ConnectionOptions& options) {
  auto stream = create_tls_stream(socket.get(), context, TlsSide::kClient);
  return std::make_unique<StreamConnection>(loop, std::move(socket), std::move(stream), std::move(callbacks),
                                            options);
}

std::unique_ptr<Connection> Connection::create_tls_server(EventLoop& loop, FileDescriptor socket,
                                                          const TlsContext& context,
                                                          ConnectionCallbacks callbacks,
                                                          const ConnectionOptions& options) {
  auto stream = create_tls_stream(socket.get(), context, TlsSide::kServer);
  return std::make_unique<StreamConnection>(loop, std::move(socket), std::move(stream), std::move(callbacks),
                                            options);
}

}  // namespace lockstep
