#include "ptycho/pipeline/gateway_heartbeat.h"

#include <netdb.h>

namespace lockstep::ptycho {

Result<HeartbeatAddress> resolve_heartbeat_address(const std::string& host, uint16_t port) {
  const addrinfo hints{.ai_socktype = SOCK_DGRAM};
  addrinfo* entries = nullptr;
  if (const int error = ::getaddrinfo(host.c_str(), std::to_string(port).c_str(), &hints, &entries);
      error != 0)
    return make_error(ErrorCode::kUnavailable, "cannot resolve {}: {}", host, ::gai_strerror(error));
  HeartbeatAddress address{.size_bytes = entries->ai_addrlen};
  std::memcpy(&address.storage, entries->ai_addr, entries->ai_addrlen);
  ::freeaddrinfo(entries);
  return address;
}

Result<std::shared_ptr<const HeartbeatSocket>> HeartbeatSocket::bind(const std::string& host) {
  LOCKSTEP_ASSIGN_OR_RETURN(const HeartbeatAddress address, resolve_heartbeat_address(host, 0));
  FileDescriptor descriptor(
      ::socket(address.storage.ss_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!descriptor.is_valid()) return make_errno_error("cannot create a UDP socket");
  if (::bind(descriptor.get(), reinterpret_cast<const sockaddr*>(&address.storage), address.size_bytes) != 0)
    return make_errno_error("cannot bind a UDP port of " + host);
  return std::make_shared<const HeartbeatSocket>(std::move(descriptor));
}

uint16_t HeartbeatSocket::get_port() const {
  static_assert(offsetof(sockaddr_in, sin_port) == offsetof(sockaddr_in6, sin6_port));
  sockaddr_in6 address{};
  socklen_t size_bytes = sizeof(address);
  LOCKSTEP_CHECK(::getsockname(descriptor_.get(), reinterpret_cast<sockaddr*>(&address), &size_bytes) == 0);
  return ntohs(address.sin6_port);
}

void HeartbeatSocket::send_heartbeat(const HeartbeatAddress& address, const Heartbeat& heartbeat) const {
  // A failure has the effect of a lost datagram.
  ::sendto(descriptor_.get(), &heartbeat, sizeof(heartbeat), 0,
           reinterpret_cast<const sockaddr*>(&address.storage), address.size_bytes);
}

std::vector<Heartbeat> HeartbeatSocket::receive_heartbeats(GatewayId receiver_id) const {
  std::vector<Heartbeat> heartbeats;
  Heartbeat heartbeat;
  for (ssize_t size_bytes = 0;
       (size_bytes = ::recv(descriptor_.get(), &heartbeat, sizeof(heartbeat), 0)) >= 0;) {
    if (size_bytes == sizeof(heartbeat) && heartbeat.receiver_id == receiver_id)
      heartbeats.push_back(heartbeat);
  }
  return heartbeats;
}

}  // namespace lockstep::ptycho
