#include "net/datagram_socket.h"

#include <netinet/ip.h>
#include <sys/socket.h>

#include <map>

#include "net/host_resolver.h"
#include "net/signature.h"
#include "net/socket_address.h"

namespace lockstep {
namespace {

constexpr char kSignatureContext[] = "D1";
/// Fits in one packet of any IPv6 link.
constexpr size_t kMaximumDatagramSizeBytes = 1200;
/// More would let the probes of waiting workers displace their handshakes at an overloaded leader.
constexpr int kMaximumDatagramsPerTurn = 32;

class UdpSocket final : public DatagramSocket {
 public:
  UdpSocket(EventLoop& loop, FileDescriptor socket, asio::ip::tcp protocol, std::string key, Handler handler)
      : socket_(std::move(socket)),
        protocol_(protocol),
        key_(std::move(key)),
        handler_(std::move(handler)),
        resolver_(HostResolver::get_instance(loop)),
        watcher_(loop, socket_.get()) {
    watcher_.watch_readable([this] { receive_datagrams(); });
  }

  void send_datagram(const Endpoint& endpoint, const proto::Datagram& datagram) override {
    if (const auto address = parse_numeric_address(endpoint)) return send_to_address(*address, datagram);
    const HostResolver::Addresses addresses = resolver_.resolve_host(endpoint.host);
    const bool is_v6 = protocol_ == asio::ip::tcp::v6();
    if (const auto address = std::ranges::find(addresses, is_v6, &asio::ip::address::is_v6);
        address != addresses.end()) {
      send_to_address({*address, endpoint.port}, datagram);
    } else if (is_v6 && !addresses.empty()) {
      send_to_address({asio::ip::make_address_v6(asio::ip::v4_mapped, addresses[0].to_v4()), endpoint.port},
                      datagram);
    }
  }

 private:
  void send_to_address(const SocketAddress& address, const proto::Datagram& datagram) {
    const std::string bytes = sign_body(key_, kSignatureContext, datagram.SerializeAsString());
    ::sendto(socket_.get(), bytes.data(), bytes.size(), 0, address.data(), address.size());
  }

  void receive_datagrams() {
    char buffer[kMaximumDatagramSizeBytes];
    for (int count = 0; count < kMaximumDatagramsPerTurn; ++count) {
      SocketAddress source;
      socklen_t source_size_bytes = source.capacity();
      const ssize_t size_bytes =
          ::recvfrom(socket_.get(), buffer, sizeof(buffer), 0, source.data(), &source_size_bytes);
      if (size_bytes < 0) return;
      const Result<std::string> body =
          verify_body(key_, kSignatureContext, std::string(buffer, size_bytes), 0);
      proto::Datagram datagram;
      if (!body.ok() || !datagram.ParseFromString(*body)) continue;
      if (const auto answer = handler_(datagram)) send_to_address(source, *answer);
    }
  }

  FileDescriptor socket_;
  asio::ip::tcp protocol_;  ///< Only its address family matters.
  std::string key_;
  Handler handler_;
  HostResolver& resolver_;
  DescriptorWatcher watcher_;
};

}  // namespace

Result<std::unique_ptr<DatagramSocket>> DatagramSocket::open(EventLoop& loop, const Endpoint& endpoint,
                                                             std::string key, Handler handler) {
  LOCKSTEP_ASSIGN_OR_RETURN(const SocketAddress address, resolve_listen_address(loop, endpoint));
  FileDescriptor socket(::socket(address.protocol().family(), SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket.is_valid() || ::bind(socket.get(), address.data(), address.size()) != 0)
    return make_errno_error("cannot open UDP port " + endpoint.to_string());
  // Queues with priorities send these datagrams before bulk data.
  set_socket_option(socket, IPPROTO_IP, IP_TOS, IPTOS_LOWDELAY);
  return std::make_unique<UdpSocket>(loop, std::move(socket), address.protocol(), std::move(key),
                                     std::move(handler));
}

}  // namespace lockstep
