#include "thread_gang.h"

#include <sys/eventfd.h>
#include <sys/socket.h>

#include <deque>
#include <mutex>
#include <numeric>
#include <thread>

namespace lockstep {
namespace {

struct LinkQueue {
  void push_link(OpenedLink link) {
    const std::lock_guard lock(mutex);
    links.push_back(std::move(link));
    LOCKSTEP_CHECK(eventfd_write(link_count.get(), 1) == 0);
  }

  std::optional<OpenedLink> pop_link() {
    const std::lock_guard lock(mutex);
    if (eventfd_t count = 0; eventfd_read(link_count.get(), &count) != 0) return std::nullopt;
    OpenedLink link = std::move(links.front());
    links.pop_front();
    return link;
  }

  std::mutex mutex;
  std::deque<OpenedLink> links;
  FileDescriptor link_count{eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK | EFD_SEMAPHORE)};
};

class SocketPairProvider final : public LinkProvider {
 public:
  SocketPairProvider(std::span<LinkQueue> queues, uint32_t rank) : queues_(queues), rank_(rank) {}

  Status request_link(uint32_t peer_rank, uint32_t channel) override {
    std::array<int, 2> sockets{};
    if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) != 0)
      return make_errno_error("socketpair");
    queues_[rank_].push_link({peer_rank, channel, true, FileDescriptor(sockets[0])});
    queues_[peer_rank].push_link({rank_, channel, false, FileDescriptor(sockets[1])});
    return {};
  }
  int poll_descriptor() const override { return queues_[rank_].link_count.get(); }
  Result<std::optional<OpenedLink>> receive_link() override { return queues_[rank_].pop_link(); }

 private:
  std::span<LinkQueue> queues_;
  uint32_t rank_;
};

}  // namespace

Status run_thread_gang(const std::vector<uint32_t>& node_rank_counts,
                       const std::function<Status(Communicator&)>& function, Duration timeout,
                       const std::function<void(CommunicatorOptions&)>& adjust_options) {
  std::vector<LinkQueue> queues(std::reduce(node_rank_counts.begin(), node_rank_counts.end()));
  std::mutex mutex;
  Status first_error;
  const auto run_rank = [&](CommunicatorOptions options) {
    if (adjust_options) adjust_options(options);
    const auto communicator = create_communicator(std::move(options));
    const Status status = communicator.ok() ? function(**communicator) : communicator.status();
    const std::lock_guard lock(mutex);
    if (first_error.ok()) first_error = status;
  };
  std::vector<std::jthread> threads;
  for (const uint32_t local_rank_count : node_rank_counts) {
    const NodeFiles files = create_node_files(local_rank_count).value();
    for (uint32_t local_rank = 0; local_rank < local_rank_count; ++local_rank) {
      const auto rank = static_cast<uint32_t>(threads.size());
      threads.emplace_back(
          run_rank, CommunicatorOptions{
                        .rank = rank,
                        .node_rank_counts = node_rank_counts,
                        .attempt_id = {1},
                        .timeout = timeout,
                        .files = {files.memory.duplicate().value(), files.status_page.duplicate().value()},
                        .link_provider = std::make_unique<SocketPairProvider>(queues, rank)});
    }
  }
  threads.clear();
  return first_error;
}

}  // namespace lockstep
