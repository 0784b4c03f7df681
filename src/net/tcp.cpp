#include "net/tcp.h"

#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include <deque>

#include "common/log.h"
#include "net/host_resolver.h"
#include "net/lifetime.h"
#include "net/socket_address.h"

namespace lockstep {
namespace {

constexpr int kListenBacklog = 16384;  // The kernel lowers it to net.core.somaxconn.
constexpr Duration kAcceptRetryDelay = std::chrono::milliseconds(100);

constexpr int kKeepaliveIntervalSeconds = 15;
constexpr int kKeepaliveProbeCount = 8;

// Releases an idle connection whose peer has lost power or closed it during a partition. The peer's kernel
// answers the probes, so a paused or slow process is not affected.
void enable_keepalive(const FileDescriptor& socket) {
  set_socket_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIntervalSeconds);
  set_socket_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds);
  set_socket_option(socket, IPPROTO_TCP, TCP_KEEPCNT, kKeepaliveProbeCount);
  set_socket_option(socket, SOL_SOCKET, SO_KEEPALIVE);
}

Result<FileDescriptor> create_socket(const SocketAddress& address) {
  FileDescriptor socket(::socket(address.protocol().family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket.is_valid()) return make_errno_error("socket");
  set_socket_option(socket, IPPROTO_TCP, TCP_NODELAY);
  // A lost last segment otherwise costs 200 ms (journal/decisions/node-allreduce-messages.md). This minimum
  // exceeds the 40 ms of a delayed acknowledgement. Accepted sockets inherit it, and Linux before 6.15 lacks
  // the option.
  constexpr int kTcpRtoMinUs = 45;  // TCP_RTO_MIN_US, which older headers lack.
  set_socket_option(socket, IPPROTO_TCP, kTcpRtoMinUs, 50'000);
  return socket;
}

class SocketListener final : public TcpListener {
 public:
  SocketListener(EventLoop& loop, FileDescriptor socket, uint16_t port, AcceptCallback on_accepted,
                 int accepts_per_turn)
      : socket_(std::move(socket)),
        port_(port),
        accepts_per_turn_(accepts_per_turn),
        on_accepted_(std::make_shared<AcceptCallback>(std::move(on_accepted))),
        watcher_(loop, socket_.get()),
        retry_timer_(loop) {
    start_accepting();
  }

  uint16_t get_port() const override { return port_; }

 private:
  void start_accepting() {
    watcher_.watch_readable([this] { accept_connections(); });
  }

  void accept_connections() {
    const auto observer = lifetime_.observe();
    const auto on_accepted = on_accepted_;
    for (int count = 0; count < accepts_per_turn_ && !observer.expired(); ++count) {
      FileDescriptor socket(::accept4(socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (!socket.is_valid()) {
        if (errno == EMFILE || errno == ENFILE || errno == ENOBUFS || errno == ENOMEM) delay_accepting();
        return;
      }
      set_socket_option(socket, IPPROTO_TCP, TCP_NODELAY);
      (*on_accepted)(std::move(socket));
    }
  }

  // The connection stays in the backlog, so an immediate retry would spin.
  void delay_accepting() {
    log_warning("accept failed: port={} reason={:?}", port_, make_errno_error("accept").message());
    watcher_.watch_readable(nullptr);
    retry_timer_.start(kAcceptRetryDelay, [this] { start_accepting(); });
  }

  FileDescriptor socket_;
  uint16_t port_;
  int accepts_per_turn_;
  std::shared_ptr<AcceptCallback> on_accepted_;
  DescriptorWatcher watcher_;
  Timer retry_timer_;
  Lifetime lifetime_;
};

/// Tries each address of the endpoint in turn.
class ConnectOperation final : public Operation {
 public:
  ConnectOperation(EventLoop& loop, const Endpoint& endpoint, Duration timeout, SocketCallback on_connected)
      : loop_(loop), endpoint_(endpoint), on_connected_(std::move(on_connected)), timer_(loop) {
    timer_.start(timeout, [this, timeout] { fail(fmt::format("no answer in {:g} s", to_seconds(timeout))); });
    if (const auto address = parse_numeric_address(endpoint)) {
      addresses_.push_back(*address);
      connect_to_next_address({});
    } else {
      resolve_host();
    }
  }

 private:
  void resolve_host() {
    const auto on_resolved = [this, observer = lifetime_.observe()](const auto& addresses) {
      if (observer.expired() || !on_connected_) return;
      addresses.ok() ? connect_to_addresses(*addresses) : fail(addresses.status().message());
    };
    const auto addresses = HostResolver::get_instance(loop_).resolve_host(endpoint_.host, on_resolved);
    if (!addresses.empty()) connect_to_addresses(addresses);
  }

  void connect_to_addresses(const HostResolver::Addresses& addresses) {
    for (const asio::ip::address& address : addresses) addresses_.emplace_back(address, endpoint_.port);
    connect_to_next_address({});
  }

  void connect_to_next_address(std::string previous_error) {
    watcher_.reset();
    if (addresses_.empty()) {
      // Deferred, because the constructor may be the caller.
      timer_.start({}, [this, reason = std::move(previous_error)] { fail(reason); });
      return;
    }
    const SocketAddress address = addresses_.front();
    addresses_.pop_front();
    Result<FileDescriptor> socket = create_socket(address);
    if (!socket.ok()) return connect_to_next_address(socket.status().message());
    socket_ = *std::move(socket);
    if (::connect(socket_.get(), address.data(), address.size()) != 0 && errno != EINPROGRESS) {
      return connect_to_next_address(std::generic_category().message(errno));
    }
    watcher_.emplace(loop_, socket_.get());
    watcher_->watch_writable([this] { handle_writable(); });
  }

  void handle_writable() {
    int error = 0;
    socklen_t size_bytes = sizeof(error);
    ::getsockopt(socket_.get(), SOL_SOCKET, SO_ERROR, &error, &size_bytes);
    if (error != 0) return connect_to_next_address(std::generic_category().message(error));
    finish(std::move(socket_));
  }

  void fail(std::string_view reason) {
    finish(make_error(ErrorCode::kUnavailable, "cannot connect to {}: {}", endpoint_.to_string(), reason));
  }

  void finish(Result<FileDescriptor> result) {
    timer_.cancel();
    watcher_.reset();
    socket_.reset();
    std::exchange(on_connected_, nullptr)(std::move(result));
  }

  EventLoop& loop_;
  Endpoint endpoint_;
  SocketCallback on_connected_;
  Timer timer_;
  std::deque<SocketAddress> addresses_;
  FileDescriptor socket_;
  std::optional<DescriptorWatcher> watcher_;
  Lifetime lifetime_;
};

}  // namespace

Result<std::unique_ptr<TcpListener>> TcpListener::listen(EventLoop& loop, const Endpoint& endpoint,
                                                         AcceptCallback on_accepted, int accepts_per_turn) {
  LOCKSTEP_ASSIGN_OR_RETURN(SocketAddress address, resolve_listen_address(loop, endpoint));
  LOCKSTEP_ASSIGN_OR_RETURN(FileDescriptor socket, create_socket(address));
  set_socket_option(socket, SOL_SOCKET, SO_REUSEADDR);
  enable_keepalive(socket);  // Accepted sockets inherit it.
  socklen_t size_bytes = address.size();
  if (::bind(socket.get(), address.data(), size_bytes) != 0 || ::listen(socket.get(), kListenBacklog) != 0 ||
      ::getsockname(socket.get(), address.data(), &size_bytes) != 0) {
    return make_errno_error("cannot listen on " + endpoint.to_string());
  }
  return std::make_unique<SocketListener>(loop, std::move(socket), address.port(), std::move(on_accepted),
                                          accepts_per_turn);
}

bool has_peer_closed(const FileDescriptor& socket) {
  pollfd request{.fd = socket.get(), .events = POLLRDHUP};
  return ::poll(&request, 1, 0) > 0;
}

void limit_unsent_bytes(const FileDescriptor& socket, size_t size_bytes) {
  set_socket_option(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, static_cast<int>(size_bytes));
}

void limit_retransmission_delay(const FileDescriptor& socket, Duration delay) {
  constexpr int kTcpRtoMaxMs = 44;  // TCP_RTO_MAX_MS, which older headers lack.
  set_socket_option(socket, IPPROTO_TCP, kTcpRtoMaxMs,
                    static_cast<int>(delay / std::chrono::milliseconds(1)));
  set_socket_option(socket, IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS);
}

PendingOperation connect_tcp(EventLoop& loop, const Endpoint& endpoint, Duration timeout,
                             SocketCallback on_connected) {
  return std::make_unique<ConnectOperation>(loop, endpoint, timeout, std::move(on_connected));
}

}  // namespace lockstep
