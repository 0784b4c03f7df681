#include "worker/server/torch_rendezvous.h"

#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>

#include <cmath>
#include <set>

#include "process/process_inspection.h"

namespace lockstep {
namespace {

constexpr Duration kSampleInterval = std::chrono::seconds(1);
/// Until all ranks have joined, the store's constructor polls their count every 10 ms. The reply adds its
/// digits.
constexpr double kPollRequestSizeBytes = 36;
constexpr size_t kPollReplyHeaderSizeBytes = 9;
constexpr double kRequiredPollCount = 100;
constexpr Duration kRequiredPollDuration = std::chrono::seconds(5);
/// PyTorch retries a refused connection until its timeout. Another client may wait for a refusal, and then
/// exit.
constexpr Duration kRefusalDuration = std::chrono::seconds(10);
/// PyTorch waits for a reply. Another client may only test the port.
constexpr Duration kRequiredConnectionDuration = std::chrono::seconds(2);

}  // namespace

Result<uint16_t> TorchRendezvous::reserve_port() {
  socket_.reset(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int is_enabled = 1;
  sockaddr_in address{.sin_family = AF_INET};
  socklen_t address_size_bytes = sizeof(address);
  if (!socket_.is_valid() ||
      bind(socket_.get(), reinterpret_cast<sockaddr*>(&address), sizeof(address)) != 0 ||
      setsockopt(socket_.get(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled)) != 0 ||
      getsockname(socket_.get(), reinterpret_cast<sockaddr*>(&address), &address_size_bytes) != 0) {
    return make_errno_error("reserve MASTER_PORT");
  }
  port_ = ntohs(address.sin_port);
  return port_;
}

bool TorchRendezvous::is_blocked(uint32_t running_rank_count, Duration active_time) {
  if (std::ranges::none_of(ranks_, [](RankSession& rank) { return rank.process().is_running(); }))
    return has_client_without_server(active_time);
  if (!ranks_.front().process().is_running() || active_time < next_sample_time_) return false;
  next_sample_time_ = active_time + kSampleInterval;
  const std::optional<OpenSocket> sample = find_store_connection(running_rank_count);
  if (sample && first_sample_) {
    const double request_count =
        static_cast<double>(sample->acknowledged_size_bytes - first_sample_->acknowledged_size_bytes) /
        kPollRequestSizeBytes;
    const double reply_count =
        static_cast<double>(sample->received_size_bytes - first_sample_->received_size_bytes) /
        static_cast<double>(kPollReplyHeaderSizeBytes + std::to_string(running_rank_count).size());
    // Each of the two samples can divide a poll.
    if (std::abs(request_count - reply_count) <= 2)
      return request_count >= kRequiredPollCount && active_time - first_sample_time_ >= kRequiredPollDuration;
  }
  first_sample_ = sample;
  first_sample_time_ = active_time;
  return false;
}

bool TorchRendezvous::has_client_without_server(Duration active_time) {
  if (!listen_time_) listen_time_ = active_time + kRefusalDuration;
  if (active_time < *listen_time_) return false;
  pollfd entry{.fd = socket_.get(), .events = POLLIN};
  if (!client_.is_valid() && listen(socket_.get(), 1) == 0 && poll(&entry, 1, 0) > 0) {
    client_.reset(accept4(socket_.get(), nullptr, nullptr, SOCK_CLOEXEC));
    accept_time_ = active_time;
  }
  entry = {.fd = client_.get(), .events = POLLRDHUP};
  if (poll(&entry, 1, 0) > 0) client_ = {};
  return client_.is_valid() && active_time - accept_time_ >= kRequiredConnectionDuration;
}

std::optional<OpenSocket> TorchRendezvous::find_store_connection(uint32_t running_rank_count) const {
  const auto sockets = list_open_sockets();
  if (!sockets.ok()) return std::nullopt;
  const std::vector<uint64_t> inodes = list_socket_inodes(ranks_.front().process().pid());
  std::optional<OpenSocket> connection;
  uint32_t client_count = 0;
  // Forked children share their parent's sockets.
  for (const uint64_t inode : std::set(inodes.begin(), inodes.end())) {
    const auto entry = sockets->find(inode);
    if (entry == sockets->end()) continue;
    const OpenSocket& socket = entry->second;
    if (socket.peer_port == port_) {
      connection = socket;
    } else if (socket.local_port != port_) {
      return std::nullopt;  // Rank 0 may have formed a smaller process group.
    } else if (socket.received_size_bytes > 0) {
      ++client_count;  // A client's second connection, for notifications, is idle.
    }
  }
  return client_count == running_rank_count ? connection : std::nullopt;
}

}  // namespace lockstep
