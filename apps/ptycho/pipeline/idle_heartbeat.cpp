#include "ptycho/pipeline/idle_heartbeat.h"

#include <netinet/in.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <zmq_addon.hpp>

#include "ptycho/pipeline/message_socket.h"

namespace lockstep::ptycho {
namespace {

constexpr char kMonitorAddress[] = "inproc://monitor";
constexpr int kEventTimeoutMilliseconds = 20;
constexpr Duration kPingInterval = std::chrono::seconds(1);
constexpr Duration kMinimumCancelDelay = std::chrono::milliseconds(100);
constexpr Duration kMaximumCancelDelay = std::chrono::seconds(3);
constexpr uint8_t kTimeToLiveDeciseconds = 60;

bool is_connected_to(int descriptor, std::string_view address) {
  sockaddr_in peer{};
  socklen_t size_bytes = sizeof(peer);
  return ::getpeername(descriptor, reinterpret_cast<sockaddr*>(&peer), &size_bytes) == 0 &&
         peer.sin_family == AF_INET && address.ends_with(fmt::format(":{}", ntohs(peer.sin_port)));
}

bool has_unread_bytes(int descriptor) {
  int byte_count = 0;
  return ::ioctl(descriptor, FIONREAD, &byte_count) == 0 && byte_count > 0;
}

}  // namespace

IdleHeartbeat::IdleHeartbeat(zmq::context_t& context, zmq::socket_t& socket, const std::atomic<bool>& is_idle)
    : socket_(socket), monitor_(context, zmq::socket_type::pair), is_idle_(is_idle) {
  constexpr int kEvents = ZMQ_EVENT_CONNECTED | ZMQ_EVENT_HANDSHAKE_SUCCEEDED | ZMQ_EVENT_DISCONNECTED;
  LOCKSTEP_CHECK(zmq_socket_monitor(socket_.handle(), kMonitorAddress, kEvents) == 0);
  monitor_.set(zmq::sockopt::rcvtimeo, kEventTimeoutMilliseconds);
  monitor_.connect(kMonitorAddress);
  thread_ = std::jthread([this](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      // Only a signal can interrupt the wait.
      std::ignore = call_zmq("cannot read the socket's events", [this] {
        read_connection_event();
        return Status();
      });
      if (has_completed_handshake_ && Clock::now() >= first_ping_time_) send_due_ping();
    }
  });
}

IdleHeartbeat::~IdleHeartbeat() {
  zmq_socket_monitor(socket_.handle(), nullptr, 0);
  thread_ = {};
  close_connection();
}

void IdleHeartbeat::read_connection_event() {
  zmq::multipart_t message;
  if (!message.recv(monitor_)) return;
  const uint16_t event = *message.front().data<uint16_t>();
  has_completed_handshake_ = event == ZMQ_EVENT_HANDSHAKE_SUCCEEDED && descriptor_ >= 0;
  has_time_to_live_ = false;
  // ZeroMQ reports the handshake before it has written its last command.
  first_ping_time_ = Clock::now() + kPingInterval;
  if (has_completed_handshake_) return;
  close_connection();
  if (event != ZMQ_EVENT_CONNECTED) return;
  int descriptor = 0;
  std::memcpy(&descriptor, message.front().data<char>() + sizeof(event), sizeof(descriptor));
  descriptor_ = ::dup(descriptor);
  // ZeroMQ may have closed the descriptor since the event, and another thread may have reused its number.
  if (!is_connected_to(descriptor_, message.back().to_string_view())) close_connection();
}

void IdleHeartbeat::close_connection() {
  if (descriptor_ >= 0) ::close(std::exchange(descriptor_, -1));
}

void IdleHeartbeat::send_due_ping() {
  const TimePoint now = Clock::now();
  const bool is_idle = is_idle_;
  // A sender that has closed with unsent bytes keeps the connection filled, and a PING would reset it.
  if (is_idle) idle_time_ = now;
  if (is_idle || has_unread_bytes(descriptor_)) cancel_time_ = now + kMinimumCancelDelay;
  const bool is_due =
      is_idle ? !has_time_to_live_ || now - ping_time_ >= kPingInterval
              : has_time_to_live_ && now >= std::min(cancel_time_, idle_time_ + kMaximumCancelDelay);
  if (!is_due) return;
  // A command frame of 7 bytes. A time to live of 0 cancels the previous one.
  const uint8_t ping[] = {0x04, 7, 4, 'P', 'I', 'N', 'G', 0, is_idle ? kTimeToLiveDeciseconds : uint8_t{0}};
  // ZeroMQ reports a failed connection.
  ::send(descriptor_, ping, sizeof(ping), MSG_DONTWAIT | MSG_NOSIGNAL);
  has_time_to_live_ = is_idle;
  ping_time_ = now;
}

}  // namespace lockstep::ptycho
