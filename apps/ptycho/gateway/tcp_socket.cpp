#include "ptycho/gateway/tcp_socket.h"

#include <netdb.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <charconv>
#include <cstring>
#include <memory>
#include <system_error>

#include "ptycho/formats/input_error.h"

namespace lockstep::ptycho {
namespace {

constexpr std::string_view kScheme = "tcp://";
// Unanswered keepalive probes or heartbeats reveal a failed link, or a peer that has lost power.
constexpr int kKeepaliveIntervalSeconds = 1;
constexpr int kUnacknowledgedTimeoutMilliseconds = 50'000;
constexpr size_t kMaximumLowWatermarkBytes = size_t{512} << 10;

bool wait_for_events(const FileDescriptor& descriptor, int16_t events, Duration timeout) {
  pollfd request{.fd = descriptor.get(), .events = events};
  return ::poll(&request, 1,
                static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(timeout).count())) > 0;
}

void set_options(const FileDescriptor& descriptor) {
  const auto set_option = [&](int level, int name, int value) {
    ::setsockopt(descriptor.get(), level, name, &value, sizeof(value));
  };
  // A connection attempt to a closed local port can connect to itself, and must not block the detector's
  // bind.
  set_option(SOL_SOCKET, SO_REUSEADDR, 1);
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIntervalSeconds);
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds);
  set_option(IPPROTO_TCP, TCP_USER_TIMEOUT, kUnacknowledgedTimeoutMilliseconds);
  set_option(IPPROTO_TCP, TCP_NODELAY, 1);
}

/// Returns an errno value, or 0.
int connect_socket(const FileDescriptor& descriptor, const addrinfo& address, Duration timeout) {
  set_options(descriptor);
  if (::connect(descriptor.get(), address.ai_addr, address.ai_addrlen) != 0 && errno != EINPROGRESS)
    return errno;
  int error_number = ETIMEDOUT;
  socklen_t size_bytes = sizeof(error_number);
  if (wait_for_events(descriptor, POLLOUT, timeout))
    ::getsockopt(descriptor.get(), SOL_SOCKET, SO_ERROR, &error_number, &size_bytes);
  return error_number;
}

tcp_info read_tcp_info(const FileDescriptor& descriptor) {
  tcp_info info{};
  socklen_t size_bytes = sizeof(info);
  ::getsockopt(descriptor.get(), IPPROTO_TCP, TCP_INFO, &info, &size_bytes);
  return info;
}

using AddressList = std::unique_ptr<addrinfo, void (*)(addrinfo*)>;

Result<AddressList> resolve_address(const TcpAddress& address) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  if (const int code = ::getaddrinfo(address.host.c_str(), address.port.c_str(), &hints, &entries); code != 0)
    return make_error(ErrorCode::kUnavailable, "cannot resolve {}: {}", address.host, ::gai_strerror(code));
  return AddressList(entries, ::freeaddrinfo);
}

/// An attempt to connect to a closed local port can get that port as its own.
bool is_connected_to_itself(const FileDescriptor& descriptor, const addrinfo& peer) {
  sockaddr_storage local{};
  socklen_t size_bytes = sizeof(local);
  return ::getsockname(descriptor.get(), reinterpret_cast<sockaddr*>(&local), &size_bytes) == 0 &&
         size_bytes == peer.ai_addrlen && std::memcmp(&local, peer.ai_addr, size_bytes) == 0;
}

}  // namespace

bool is_same_endpoint(const TcpAddress& first, const TcpAddress& second) {
  if (first.host == second.host && first.port == second.port) return true;
  const Result<AddressList> first_list = resolve_address(first);
  const Result<AddressList> second_list = resolve_address(second);
  if (!first_list.ok() || !second_list.ok()) return false;
  for (const addrinfo* left = first_list->get(); left != nullptr; left = left->ai_next) {
    for (const addrinfo* right = second_list->get(); right != nullptr; right = right->ai_next) {
      if (left->ai_addrlen == right->ai_addrlen &&
          std::memcmp(left->ai_addr, right->ai_addr, left->ai_addrlen) == 0)
        return true;
    }
  }
  return false;
}

Result<TcpAddress> parse_tcp_address(std::string_view url) {
  const size_t colon = url.rfind(':');
  const std::string_view port = url.substr(colon + 1);
  uint16_t port_number = 0;
  if (!url.starts_with(kScheme) || colon <= kScheme.size() ||
      std::from_chars(port.begin(), port.end(), port_number).ptr != port.end() || port_number == 0) {
    return make_input_error("the detector address is {}, expected tcp://HOST:PORT", quote_input(url));
  }
  std::string_view host = url.substr(kScheme.size(), colon - kScheme.size());
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  return TcpAddress{std::string(host), std::string(port)};
}

Result<TcpSocket> TcpSocket::connect(const TcpAddress& address, Duration timeout) {
  LOCKSTEP_ASSIGN_OR_RETURN(const AddressList candidates, resolve_address(address));
  int error_number = 0;
  bool is_refused = false;
  for (const addrinfo* candidate = candidates.get(); candidate != nullptr; candidate = candidate->ai_next) {
    FileDescriptor descriptor(::socket(candidate->ai_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
    error_number = descriptor.is_valid() ? connect_socket(descriptor, *candidate, timeout) : errno;
    if (error_number == 0 && is_connected_to_itself(descriptor, *candidate)) error_number = ECONNREFUSED;
    if (error_number == 0) return TcpSocket(std::move(descriptor));
    is_refused |= error_number == ECONNREFUSED;
  }
  return make_error(is_refused ? ErrorCode::kNotFound : ErrorCode::kUnavailable, "cannot connect: {}",
                    std::generic_category().message(error_number));
}

Result<size_t> TcpSocket::receive_bytes(MutableByteSpan buffer, Duration timeout,
                                        size_t expected_size_bytes) const {
  ssize_t size_bytes = ::recv(descriptor_.get(), buffer.data(), buffer.size(), 0);
  if (size_bytes < 0 && errno == EAGAIN) {
    const int low_watermark_bytes =
        static_cast<int>(std::clamp<size_t>(expected_size_bytes, 1, kMaximumLowWatermarkBytes));
    ::setsockopt(descriptor_.get(), SOL_SOCKET, SO_RCVLOWAT, &low_watermark_bytes, sizeof(int));
    if (!wait_for_events(descriptor_, POLLIN, timeout)) return 0;
    size_bytes = ::recv(descriptor_.get(), buffer.data(), buffer.size(), 0);
  }
  if (size_bytes > 0) return size_bytes;
  if (size_bytes == 0) return make_error(ErrorCode::kNotFound, "the sender closed the connection");
  if (errno == EAGAIN) return 0;
  return make_error(ErrorCode::kUnavailable, "cannot receive: {}", std::generic_category().message(errno));
}

void TcpSocket::send_bytes(std::string_view bytes) const {
  if (!bytes.empty()) ::send(descriptor_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
}

void TcpSocket::shut_down_sending() const { ::shutdown(descriptor_.get(), SHUT_WR); }

bool TcpSocket::has_unanswered_probe() const { return read_tcp_info(descriptor_).tcpi_probes > 0; }

bool TcpSocket::is_retransmitting() const { return read_tcp_info(descriptor_).tcpi_retransmits > 0; }

bool TcpSocket::awaits_peer_close() const { return read_tcp_info(descriptor_).tcpi_state == TCP_FIN_WAIT2; }

}  // namespace lockstep::ptycho
