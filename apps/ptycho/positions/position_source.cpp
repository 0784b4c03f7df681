#include "ptycho/positions/position_source.h"

#include <zmq_addon.hpp>

#include "lockstep/records.h"
#include "ptycho/formats/input_error.h"
#include "ptycho/formats/messages/position_samples.h"

namespace lockstep::ptycho {
namespace {

using Events = std::vector<PositionEvent>;

constexpr std::string_view kSchemeSeparator = "://";
constexpr uint16_t kPandaboxDataPort = 8889;

/// Returns the scheme and the address.
std::pair<std::string_view, std::string_view> split_url(std::string_view url) {
  const std::string_view scheme = url.substr(0, url.find(kSchemeSeparator));
  return {scheme, url.substr(std::min(url.size(), scheme.size() + kSchemeSeparator.size()))};
}

ByteSpan get_bytes(const zmq::message_t& message) { return to_bytes(message.to_string_view()); }

/// Owns the socket and converts the exceptions of cppzmq.
class SocketSource : public PositionSource {
 public:
  Result<Events> read_events(Duration timeout) final {
    try {
      return receive_events(
          std::chrono::ceil<std::chrono::milliseconds>(std::max(timeout, Duration::zero())));
    } catch (const zmq::error_t& error) {
      if (error.num() == EINTR) return Events();
      return make_error(ErrorCode::kUnavailable, "cannot receive positions: {}", error.what());
    }
  }

 protected:
  explicit SocketSource(zmq::socket_type type) : socket_(make_socket(type)) {}

  zmq::socket_t make_socket(zmq::socket_type type) {
    zmq::socket_t socket(context_, type);
    // This end sends nothing, so only keepalives show that the source has lost power.
    constexpr int kKeepaliveSeconds = 5;
    socket.set(zmq::sockopt::tcp_keepalive, 1);
    socket.set(zmq::sockopt::tcp_keepalive_idle, kKeepaliveSeconds);
    socket.set(zmq::sockopt::tcp_keepalive_intvl, kKeepaliveSeconds);
    socket.set(zmq::sockopt::linger, 0);
    return socket;
  }

  virtual Result<Events> receive_events(std::chrono::milliseconds timeout) = 0;

  zmq::context_t context_;
  zmq::socket_t socket_;
};

class JsonSource final : public SocketSource {
 public:
  JsonSource(zmq::socket_type type, const std::string& endpoint, std::unique_ptr<PositionParser> parser)
      : SocketSource(type), parser_(std::move(parser)), monitor_(context_, zmq::socket_type::pair) {
    constexpr const char* kMonitorEndpoint = "inproc://monitor";
    constexpr int64_t kMaximumMessageSizeBytes = 64 << 20;
    zmq_socket_monitor(socket_.handle(), kMonitorEndpoint,
                       ZMQ_EVENT_HANDSHAKE_SUCCEEDED | ZMQ_EVENT_DISCONNECTED);
    monitor_.connect(kMonitorEndpoint);
    socket_.set(zmq::sockopt::maxmsgsize, kMaximumMessageSizeBytes);
    if (type == zmq::socket_type::sub) socket_.set(zmq::sockopt::subscribe, "");
    socket_.connect(endpoint);
  }

  /// ZeroMQ's I/O thread would block on an event for a closed monitor.
  ~JsonSource() override { zmq_socket_monitor(socket_.handle(), nullptr, 0); }

  bool is_connected() const override { return is_connected_; }

 private:
  Result<Events> receive_events(std::chrono::milliseconds timeout) override {
    std::array<zmq::pollitem_t, 2> items{
        {{socket_.handle(), 0, ZMQ_POLLIN}, {monitor_.handle(), 0, ZMQ_POLLIN}}};
    zmq::poll(items, timeout);
    zmq::multipart_t parts;
    while (parts.recv(monitor_, ZMQ_DONTWAIT)) {
      is_connected_ =
          *decode_value<uint16_t>(get_bytes(parts.front()).first(sizeof(uint16_t))) != ZMQ_EVENT_DISCONNECTED;
    }
    if (!parts.recv(socket_, ZMQ_DONTWAIT)) return Events();
    // A publisher may send a topic first.
    return parser_->parse_input(get_bytes(parts.back()));
  }

  std::unique_ptr<PositionParser> parser_;
  zmq::socket_t monitor_;
  bool is_connected_ = false;
};

/// A ZeroMQ STREAM socket is plain TCP. Each message has the connection's identifier and some bytes, and an
/// empty one reports a connect or a disconnect.
class PandaboxSource final : public SocketSource {
 public:
  PandaboxSource(std::string endpoint, PositionStreamOptions options)
      : SocketSource(zmq::socket_type::stream), endpoint_(std::move(endpoint)), options_(std::move(options)) {
    socket_.connect(endpoint_);
  }

  bool is_connected() const override { return parser_ != nullptr; }

 private:
  Result<Events> receive_events(std::chrono::milliseconds timeout) override {
    if (reconnect_time_ && Clock::now() >= *reconnect_time_) {
      socket_.connect(endpoint_);
      reconnect_time_.reset();
    }
    zmq::pollitem_t item{socket_.handle(), 0, ZMQ_POLLIN};
    zmq::poll(&item, 1, reconnect_time_ ? std::min(timeout, kReconnectDelay) : timeout);
    zmq::multipart_t parts;
    if (!parts.recv(socket_, ZMQ_DONTWAIT)) return Events();
    if (!is_connected()) return send_request(parts.pop());
    if (parts.back().empty())
      return end_connection({ErrorCode::kUnavailable, "the PandABox closed the connection during a capture"});

    Result<Events> events = parser_->parse_input(get_bytes(parts.back()));
    if (!events.ok()) {
      socket_ = make_socket(zmq::socket_type::stream);
      reconnect_time_ = Clock::now() + kReconnectDelay;
      const Events final_events = end_connection(events.status());
      if (!final_events.empty()) return final_events;
    } else if (!events->empty()) {
      is_capturing_ = events->back().kind != PositionEventKind::kEnd;
    }
    return events;
  }

  Result<Events> send_request(zmq::message_t connection_id) {
    LOCKSTEP_ASSIGN_OR_RETURN(parser_, make_pandabox_parser(options_));
    zmq::multipart_t request(std::move(connection_id));
    request.addstr(std::string(kPandaboxRequest));
    request.send(socket_, ZMQ_DONTWAIT);
    return Events();
  }

  Events end_connection(const Status& cause) {
    parser_.reset();
    if (!std::exchange(is_capturing_, false)) return {};
    return {{.kind = PositionEventKind::kEnd, .end_status = cause}};
  }

  /// A wrong channel name fails on every connection.
  static constexpr std::chrono::milliseconds kReconnectDelay{500};

  std::string endpoint_;
  PositionStreamOptions options_;
  std::unique_ptr<PositionParser> parser_;  ///< Of the current connection.
  std::optional<TimePoint> reconnect_time_;
  bool is_capturing_ = false;
};

}  // namespace

bool is_position_url(std::string_view text) { return text.find(kSchemeSeparator) != std::string_view::npos; }

Status validate_position_source(std::string_view url, const PositionStreamOptions& options) {
  LOCKSTEP_RETURN_IF_ERROR(validate_position_stream_options(options));
  const auto [scheme, address] = split_url(url);
  if (address.empty() ||
      (scheme != "pandabox" && scheme != "tcp" && scheme != "sub+tcp" && scheme != "pull+tcp")) {
    return make_input_error(
        "the position source is {}, expected pandabox://HOST, tcp://HOST:PORT or pull+tcp://HOST:PORT",
        quote_input(url));
  }
  return {};
}

Result<std::unique_ptr<PositionSource>> PositionSource::connect(std::string_view url,
                                                                const PositionStreamOptions& options) {
  LOCKSTEP_RETURN_IF_ERROR(validate_position_source(url, options));
  const auto [scheme, address] = split_url(url);
  std::string endpoint = fmt::format("tcp://{}", address);
  try {
    if (scheme == "pandabox") {
      if (address.find(':') == std::string_view::npos) endpoint += fmt::format(":{}", kPandaboxDataPort);
      return std::make_unique<PandaboxSource>(endpoint, options);
    }
    LOCKSTEP_ASSIGN_OR_RETURN(auto parser, make_json_position_parser(options));
    return std::make_unique<JsonSource>(scheme == "pull+tcp" ? zmq::socket_type::pull : zmq::socket_type::sub,
                                        endpoint, std::move(parser));
  } catch (const zmq::error_t& error) {
    return make_input_error("cannot connect to the position source {}: {}", quote_input(url), error.what());
  }
}

}  // namespace lockstep::ptycho
