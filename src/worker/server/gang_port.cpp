#include "worker/server/gang_port.h"

#include "net/authentication.h"

namespace lockstep {
namespace {

constexpr uint32_t kGangProtocolVersion = 3;
constexpr int kMaximumPortSelectionCount = 100;
constexpr Duration kHeldConnectionTimeout = std::chrono::seconds(10);
constexpr size_t kMaximumHeldConnectionCount = 1024;

}  // namespace

GangPort::GangPort(EventLoop& loop, std::string key, std::function<bool(AttemptId)> has_attempt_ended)
    : loop_(loop), key_(std::move(key)), has_attempt_ended_(std::move(has_attempt_ended)), deferred_(loop) {}

Result<uint16_t> GangPort::start_listening(const Endpoint& endpoint,
                                           const DatagramSocket::Handler& handle_datagram) {
  AcceptorOptions options{.key = key_, .check_hello = std::bind_front(&GangPort::check_hello, this)};
  options.on_accepted = [this](FileDescriptor socket, const std::string& hello) {
    HeldConnection connection{.socket = std::move(socket),
                              .expiry_time = Clock::now() + kHeldConnectionTimeout};
    LOCKSTEP_CHECK(connection.hello.ParseFromString(hello));
    dispatch_connection(std::move(connection));
  };
  // The number of a free TCP port may be in use for UDP.
  for (int selection_count = 1;; ++selection_count) {
    LOCKSTEP_ASSIGN_OR_RETURN(listener_, listen_authenticated(loop_, endpoint, options));
    auto socket = DatagramSocket::open(loop_, {endpoint.host, listener_->get_port()}, key_, handle_datagram);
    if (!socket.ok() && endpoint.port == 0 && selection_count < kMaximumPortSelectionCount) continue;
    LOCKSTEP_ASSIGN_OR_RETURN(datagram_socket_, std::move(socket));
    return listener_->get_port();
  }
}

void GangPort::add_receiver(AttemptId attempt_id, Receiver receiver) {
  receivers_[attempt_id] = std::move(receiver);
  deferred_.post([this] {
    for (HeldConnection& connection : std::exchange(held_connections_, {}))
      dispatch_connection(std::move(connection));
  });
}

void GangPort::close_expired_connections(TimePoint now) {
  held_connections_.remove_if([&](const HeldConnection& connection) {
    return connection.expiry_time <= now || has_attempt_ended_({connection.hello.attempt_id()});
  });
}

PendingOperation GangPort::connect_to_peer(const proto::WorkerAddress& address, proto::GangHello hello,
                                           Duration timeout, SocketCallback on_connected) {
  hello.set_protocol_version(kGangProtocolVersion);
  return connect_authenticated(loop_, get_gang_endpoint(address), key_, hello.SerializeAsString(), timeout,
                               std::move(on_connected));
}

Status GangPort::check_hello(const std::string& bytes) const {
  proto::GangHello hello;
  if (!hello.ParseFromString(bytes) || hello.protocol_version() != kGangProtocolVersion) {
    return make_error(ErrorCode::kInvalidArgument, "the hello has gang protocol_version {}, expected {}",
                      hello.protocol_version(), kGangProtocolVersion);
  }
  if (has_attempt_ended_({hello.attempt_id()})) {
    return make_error(ErrorCode::kAborted, "attempt {:016x} has ended there", hello.attempt_id());
  }
  if (!receivers_.contains({hello.attempt_id()}) && held_connections_.size() >= kMaximumHeldConnectionCount) {
    return make_error(ErrorCode::kResourceExhausted, "{} connections already wait for their attempts",
                      held_connections_.size());
  }
  return {};
}

void GangPort::dispatch_connection(HeldConnection connection) {
  const auto receiver = receivers_.find({connection.hello.attempt_id()});
  if (receiver == receivers_.end()) return held_connections_.push_back(std::move(connection));
  receiver->second(connection.hello, std::move(connection.socket));
}

}  // namespace lockstep
