#include "ptycho/positions/position_source.h"

#include <thread>

#include "ptycho/formats/input_error.h"
#include "ptycho/formats/messages/position_samples.h"
#include "ptycho/gateway/detector_connection.h"

namespace lockstep::ptycho {
namespace {

using Events = std::vector<PositionEvent>;

constexpr std::string_view kSchemeSeparator = "://";
constexpr uint16_t kPandaboxDataPort = 8889;
constexpr Duration kConnectTimeout = std::chrono::seconds(1);
constexpr Duration kHandshakeTimeout = std::chrono::seconds(3);
constexpr Duration kReceiveTimeout = std::chrono::milliseconds(10);
constexpr Duration kReconnectDelay = std::chrono::milliseconds(50);
/// A wrong channel name fails on every connection.
constexpr Duration kInputErrorReconnectDelay = std::chrono::milliseconds(400);
constexpr size_t kMaximumMessageSizeBytes = size_t{64} << 20;
constexpr size_t kPandaboxBufferSizeBytes = size_t{64} << 10;

/// Returns the scheme and the address.
std::pair<std::string_view, std::string_view> split_url(std::string_view url) {
  const std::string_view scheme = url.substr(0, url.find(kSchemeSeparator));
  return {scheme, url.substr(std::min(url.size(), scheme.size() + kSchemeSeparator.size()))};
}

Result<TcpAddress> parse_source_address(std::string_view url) {
  const auto [scheme, address] = split_url(url);
  std::string endpoint = fmt::format("tcp://{}", address);
  if (scheme == "pandabox" && address.find(':') == std::string_view::npos)
    endpoint += fmt::format(":{}", kPandaboxDataPort);
  Result<TcpAddress> parsed = parse_tcp_address(endpoint);
  if (parsed.ok() && (scheme == "pandabox" || scheme == "tcp" || scheme == "sub+tcp" || scheme == "pull+tcp"))
    return parsed;
  return make_input_error(
      "the position source is {}, expected pandabox://HOST, tcp://HOST:PORT or pull+tcp://HOST:PORT",
      quote_input(url));
}

/// Decides when to connect and when to receive.
class SocketSource : public PositionSource {
 public:
  Result<Events> read_events(Duration timeout) final {
    const TimePoint deadline = Clock::now() + timeout;
    const bool was_connected = is_connected();
    do {
      if (has_connection()) {
        Result<Events> events = receive_events();
        if (!events.ok() || !events->empty()) return events;
      } else if (!is_closing_ && Clock::now() >= reconnect_time_) {
        record_status(open_connection());
      } else {
        std::this_thread::sleep_for(kReceiveTimeout);
      }
    } while (is_connected() == was_connected && Clock::now() < deadline);
    return Events();
  }

  void request_close() final { is_closing_ = true; }
  bool has_closed() const final { return is_closing_ && !has_connection(); }
  const LinkHealth& get_link_health() const final { return link_health_; }

 protected:
  virtual bool has_connection() const = 0;
  virtual Status open_connection() = 0;
  /// Waits for a few milliseconds at most.
  virtual Result<Events> receive_events() = 0;

  bool is_closing() const { return is_closing_; }
  void record_status(const Status& status, Duration reconnect_delay = kReconnectDelay) {
    link_health_.record_status(status, Clock::now());
    reconnect_time_ = Clock::now() + reconnect_delay;
  }

 private:
  LinkHealth link_health_;
  TimePoint reconnect_time_;
  bool is_closing_ = false;
};

class JsonSource final : public SocketSource {
 public:
  JsonSource(TcpAddress address, bool subscribes, std::unique_ptr<PositionParser> parser)
      : address_(std::move(address)), subscribes_(subscribes), parser_(std::move(parser)) {}

 private:
  bool has_connection() const override { return connection_.has_value(); }

  Status open_connection() override {
    const auto has_timed_out = [deadline = Clock::now() + kHandshakeTimeout] {
      return Clock::now() > deadline;
    };
    Result<DetectorConnection> connection =
        DetectorConnection::open(address_, subscribes_, kPositionSourceTimeToLive, has_timed_out);
    if (connection.status().code() == ErrorCode::kCancelled)
      return {ErrorCode::kUnavailable, "the sender does not complete the ZeroMQ handshake"};
    LOCKSTEP_ASSIGN_OR_RETURN(connection_, std::move(connection));
    return {};
  }

  Result<Events> receive_events() override {
    if (message_index_ == batch_.messages.size()) receive_batch();
    if (message_index_ == batch_.messages.size()) return Events();
    // A publisher may send a topic first.
    const ByteSpan message = batch_.messages[message_index_++].back();
    if (message.size() > kMaximumMessageSizeBytes) {
      return make_input_error("a position message of {} bytes exceeds the limit of {} bytes", message.size(),
                              kMaximumMessageSizeBytes);
    }
    return parser_->parse_input(message);
  }

  void receive_batch() {
    if (is_closing()) {
      close_deadline_ = std::min(close_deadline_, Clock::now() + (subscribes_ ? Duration() : kPauseTimeout));
      connection_->request_close(close_deadline_);
    }
    Result<MessageBatch> batch = connection_->receive_messages();
    record_status(batch.ok() ? connection_->check_responsiveness() : batch.status());
    if (!batch.ok()) return connection_.reset();
    batch_ = std::move(*batch);
    message_index_ = 0;
  }

  /// A closing connection to a PUSH socket waits this long for a pause.
  static constexpr Duration kPauseTimeout = std::chrono::seconds(1);

  const TcpAddress address_;
  const bool subscribes_;
  const std::unique_ptr<PositionParser> parser_;
  std::optional<DetectorConnection> connection_;
  MessageBatch batch_;
  size_t message_index_ = 0;  ///< Of the next message in `batch_`.
  TimePoint close_deadline_ = TimePoint::max();
};

class PandaboxSource final : public SocketSource {
 public:
  PandaboxSource(TcpAddress address, PositionStreamOptions options)
      : address_(std::move(address)), options_(std::move(options)) {}

 private:
  bool has_connection() const override { return socket_.has_value(); }

  Status open_connection() override {
    LOCKSTEP_ASSIGN_OR_RETURN(parser_, make_pandabox_parser(options_));
    LOCKSTEP_ASSIGN_OR_RETURN(socket_, TcpSocket::connect(address_, kConnectTimeout));
    socket_->send_bytes(kPandaboxRequest);
    silence_meter_ = {};
    return {};
  }

  Result<Events> receive_events() override {
    const Result<size_t> size_bytes = socket_->receive_bytes(buffer_, kReceiveTimeout);
    if (!size_bytes.ok()) {
      record_status(size_bytes.status());
      return end_connection({ErrorCode::kUnavailable, "the PandABox closed the connection during a capture"});
    }
    silence_meter_.record_read(*size_bytes > 0, *size_bytes == 0 && socket_->has_unanswered_probe(),
                               kReceiveTimeout);
    record_status(silence_meter_.check_responsiveness());
    if (is_closing() && *size_bytes < buffer_.size()) socket_.reset();
    if (*size_bytes == 0) return Events();

    Result<Events> events = parser_->parse_input(std::span(buffer_).first(*size_bytes));
    if (!events.ok()) {
      // The link works, and another gateway would get the same error.
      record_status({ErrorCode::kNotFound, events.status().message()}, kInputErrorReconnectDelay);
      const Events final_events = end_connection(events.status());
      if (!final_events.empty()) return final_events;
    } else if (!events->empty()) {
      is_capturing_ = events->back().kind != PositionEventKind::kEnd;
    }
    return events;
  }

  Events end_connection(const Status& cause) {
    socket_.reset();
    if (!std::exchange(is_capturing_, false)) return {};
    return {{.kind = PositionEventKind::kEnd, .end_status = cause}};
  }

  const TcpAddress address_;
  const PositionStreamOptions options_;
  std::optional<TcpSocket> socket_;
  std::unique_ptr<PositionParser> parser_;  ///< Of the current connection.
  SilenceMeter silence_meter_;
  std::vector<std::byte> buffer_ = std::vector<std::byte>(kPandaboxBufferSizeBytes);
  bool is_capturing_ = false;
};

}  // namespace

bool is_position_url(std::string_view text) { return text.find(kSchemeSeparator) != std::string_view::npos; }

bool is_pushed_position_url(std::string_view url) { return split_url(url).first == "pull+tcp"; }

Status validate_position_source(std::string_view url, const PositionStreamOptions& options) {
  LOCKSTEP_RETURN_IF_ERROR(validate_position_stream_options(options));
  return parse_source_address(url).status();
}

Result<std::unique_ptr<PositionSource>> PositionSource::connect(std::string_view url,
                                                                const PositionStreamOptions& options) {
  LOCKSTEP_RETURN_IF_ERROR(validate_position_stream_options(options));
  LOCKSTEP_ASSIGN_OR_RETURN(TcpAddress address, parse_source_address(url));
  if (split_url(url).first == "pandabox")
    return std::make_unique<PandaboxSource>(std::move(address), options);
  LOCKSTEP_ASSIGN_OR_RETURN(auto parser, make_json_position_parser(options));
  return std::make_unique<JsonSource>(std::move(address), !is_pushed_position_url(url), std::move(parser));
}

}  // namespace lockstep::ptycho
