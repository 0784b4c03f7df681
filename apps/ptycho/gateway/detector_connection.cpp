#include "ptycho/gateway/detector_connection.h"

#include "ptycho/formats/input_error.h"

namespace lockstep::ptycho {
namespace {

constexpr Duration kConnectTimeout = std::chrono::seconds(1);
constexpr Duration kHandshakeTimeout = std::chrono::seconds(30);
constexpr Duration kReceiveTimeout = std::chrono::milliseconds(10);
/// How long a silent detector has to answer the end of the stream with its own.
constexpr Duration kPeerCloseTimeout = std::chrono::seconds(2);
/// The sender may have received a PING after its last byte that arrived.
constexpr Duration kTimeToLiveMargin = std::chrono::milliseconds(1300);
/// Between the interval of the PINGs and the pause after which a connection closes.
constexpr Duration kOverdueSilence = std::chrono::milliseconds(150);
constexpr size_t kMaximumReadyCommandSizeBytes = 65'536;

/// Reads no byte beyond the handshake.
class Handshake {
 public:
  Handshake(const TcpSocket& socket, bool subscribes, const std::function<bool()>& is_cancelled)
      : socket_(socket), subscribes_(subscribes), is_cancelled_(is_cancelled) {}

  Result<ZmtpGreeting> exchange_greetings() const {
    socket_.send_bytes(encode_greeting_prefix());
    std::string greeting;
    LOCKSTEP_RETURN_IF_ERROR(extend_to_size(greeting, kZmtpGreetingPrefixSizeBytes));
    LOCKSTEP_ASSIGN_OR_RETURN(const size_t size_bytes, get_greeting_size_bytes(greeting));
    socket_.send_bytes(encode_greeting_remainder(greeting, subscribes_));
    LOCKSTEP_RETURN_IF_ERROR(extend_to_size(greeting, size_bytes));
    return parse_greeting(greeting, subscribes_);
  }

  Status exchange_ready_commands() const {
    socket_.send_bytes(encode_ready_command(subscribes_));
    std::string bytes;
    ZmtpMessage message;
    while (true) {
      LOCKSTEP_ASSIGN_OR_RETURN(const size_t size_bytes, parse_zmtp_message(to_bytes(bytes), message));
      if (size_bytes == bytes.size() || size_bytes > kMaximumReadyCommandSizeBytes) break;
      LOCKSTEP_RETURN_IF_ERROR(extend_to_size(bytes, size_bytes));
    }
    if (message.commands.empty()) return make_input_error("the detector sent no READY command");
    return check_ready_command(message.commands.front(), subscribes_);
  }

 private:
  Status extend_to_size(std::string& bytes, size_t size_bytes) const {
    size_t offset = bytes.size();
    for (bytes.resize(size_bytes); offset < size_bytes;) {
      const Result<size_t> received_bytes =
          socket_.receive_bytes(std::as_writable_bytes(std::span(bytes)).subspan(offset), kConnectTimeout);
      if (!received_bytes.ok())
        return make_error(ErrorCode::kUnavailable, "expected a {} socket: {}", subscribes_ ? "PUB" : "PUSH",
                          received_bytes.status().message());
      offset += *received_bytes;
      // A detector that answers may already have queued a message for this connection.
      if (*received_bytes == 0 && is_cancelled_()) return {ErrorCode::kCancelled, "the capture has stopped"};
      if (*received_bytes == 0 && Clock::now() > deadline_)
        return make_error(ErrorCode::kUnavailable, "the peer sent no ZeroMQ handshake within {} s",
                          to_seconds(kHandshakeTimeout));
    }
    return {};
  }

  const TcpSocket& socket_;
  const bool subscribes_;
  const std::function<bool()>& is_cancelled_;
  const TimePoint deadline_ = Clock::now() + kHandshakeTimeout;
};

}  // namespace

Result<DetectorConnection> DetectorConnection::open(const TcpAddress& address, bool subscribes,
                                                    Duration time_to_live,
                                                    const std::function<bool()>& is_cancelled) {
  LOCKSTEP_ASSIGN_OR_RETURN(TcpSocket socket, TcpSocket::connect(address, kConnectTimeout));
  const Handshake handshake(socket, subscribes, is_cancelled);
  LOCKSTEP_ASSIGN_OR_RETURN(const ZmtpGreeting greeting, handshake.exchange_greetings());
  if (greeting.has_commands) LOCKSTEP_RETURN_IF_ERROR(handshake.exchange_ready_commands());
  if (subscribes) socket.send_bytes(encode_subscription());
  return DetectorConnection(
      std::move(socket),
      {subscribes, greeting.supports_heartbeats ? time_to_live : Duration(), Clock::now()});
}

Result<MessageBatch> DetectorConnection::receive_messages() {
  LOCKSTEP_RETURN_IF_ERROR(protocol_error_);
  const MutableByteSpan space = buffer_.prepare_space(message_size_bytes_);
  const size_t missing_size_bytes = message_size_bytes_ - buffer_.get_pending_bytes().size();
  LOCKSTEP_ASSIGN_OR_RETURN(const size_t received_bytes,
                            socket_.receive_bytes(space, kReceiveTimeout, missing_size_bytes));
  buffer_.commit_bytes(received_bytes);
  MessageBatch batch{.memory = buffer_.share_chunk()};
  protocol_error_ = take_messages(batch);  // The messages before an error are delivered first.
  if (!batch.messages.empty()) policy_.record_message(Clock::now());
  LOCKSTEP_RETURN_IF_ERROR(measure_silence(received_bytes > 0));
  if (peer_close_deadline_ && received_bytes > 0) peer_close_deadline_ = Clock::now() + kPeerCloseTimeout;
  if (peer_close_deadline_ && received_bytes == 0 && Clock::now() > *peer_close_deadline_ &&
      !is_data_blocked())
    return make_error(ErrorCode::kUnavailable, "the detector did not close its end of the connection");
  is_caught_up_ = received_bytes < space.size() && buffer_.get_pending_bytes().empty();
  send_due_bytes(is_caught_up_);
  return batch;
}

Duration DetectorConnection::get_stall_duration() const {
  const bool is_stalled = policy_.sends_heartbeats() && silence_meter_.get_silence() > Duration() &&
                          !socket_.is_retransmitting() && !socket_.has_unanswered_probe();
  return is_stalled ? silence_meter_.get_silence() : Duration();
}

void DetectorConnection::abandon() {
  is_abandoned_ = true;
  if (!peer_close_deadline_) begin_close();
}

void DetectorConnection::begin_close() {
  // Unlike close, this keeps the bytes that the detector writes before it reads the end of the stream.
  socket_.shut_down_sending();
  peer_close_deadline_ = Clock::now() + kPeerCloseTimeout;
}

Status DetectorConnection::measure_silence(bool has_received_bytes) {
  // A detector with heartbeats owes a PONG, or else the rest of a message.
  silence_meter_.record_read(
      has_received_bytes,
      !has_received_bytes && (policy_.sends_heartbeats() || socket_.has_unanswered_probe()), kReceiveTimeout);
  if (silence_meter_.get_silence() > kOverdueSilence) policy_.record_overdue_answer(Clock::now());
  if (has_received_bytes) had_time_to_live_ = policy_.has_time_to_live();
  // TCP's backoff would delay the detector's reset for up to 25 s after the link is restored.
  if (had_time_to_live_ && silence_meter_.get_silence() > policy_.get_time_to_live() + kTimeToLiveMargin &&
      socket_.is_retransmitting())
    return make_error(ErrorCode::kUnavailable, "the sender acknowledges no heartbeat");
  return {};
}

Status DetectorConnection::take_messages(MessageBatch& batch) {
  for (ZmtpMessage message;;) {
    LOCKSTEP_ASSIGN_OR_RETURN(message_size_bytes_, parse_zmtp_message(buffer_.get_pending_bytes(), message));
    if (message_size_bytes_ > buffer_.get_pending_bytes().size()) return {};
    buffer_.consume_bytes(message_size_bytes_);
    for (const ByteSpan command : message.commands) socket_.send_bytes(encode_command_reply(command));
    if (message.parts.empty()) continue;
    batch.messages.push_back(std::exchange(message.parts, {}));
    batch.size_bytes += message_size_bytes_;
  }
}

void DetectorConnection::send_due_bytes(bool is_caught_up) {
  if (peer_close_deadline_) return;
  const TimePoint now = Clock::now();
  if (close_deadline_ && policy_.should_close(is_caught_up, *close_deadline_, now)) {
    begin_close();
  } else if (const std::optional<Duration> time_to_live = policy_.take_due_ping(is_caught_up, now)) {
    socket_.send_bytes(encode_ping_command(*time_to_live));
  }
}

}  // namespace lockstep::ptycho
