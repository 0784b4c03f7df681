#include "collectives/transport/poller.h"

#include <linux/futex.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <unistd.h>

#include <climits>

namespace lockstep::collectives {
namespace {

/// unix(7): an automatically bound address is a null byte and five hexadecimal digits.
constexpr size_t kWakeupAddressLength = 6;
constexpr int kMaximumEventCount = 64;

uint32_t get_futex_mask(uint32_t local_rank) { return 1U << (local_rank % 32); }

int to_milliseconds(Duration duration) {
  return static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(duration).count());
}

}  // namespace

Status Poller::open_descriptors() {
  epoll_.reset(epoll_create1(EPOLL_CLOEXEC));
  if (!epoll_.is_valid()) return make_errno_error("create epoll descriptor");
  wakeup_socket_.reset(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  sockaddr_un address{.sun_family = AF_UNIX};
  socklen_t address_size = sizeof(address);
  auto* generic_address = reinterpret_cast<sockaddr*>(&address);
  if (!wakeup_socket_.is_valid() || bind(wakeup_socket_.get(), generic_address, sizeof(sa_family_t)) != 0 ||
      getsockname(wakeup_socket_.get(), generic_address, &address_size) != 0) {
    return make_errno_error("create wakeup socket");
  }
  std::copy_n(address.sun_path, kWakeupAddressLength,
              memory_.get_rank_control(topology_.local_rank).wakeup_address.begin());
  epoll_event event{.events = EPOLLIN, .data = {.ptr = &wakeup_readiness_}};
  if (epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, wakeup_socket_.get(), &event) == 0) return {};
  return make_errno_error("watch wakeup socket");
}

Status Poller::watch_descriptor(int descriptor, Readiness& readiness) {
  epoll_event event{.events = EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, .data = {.ptr = &readiness}};
  if (epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event) == 0) return {};
  return make_errno_error("watch link socket");
}

void Poller::announce_sleep(SleepState state) {
  if (state == SleepState::kFutex) futex_value_ = memory_.get_node_control().wakeup_futex;
  SharedCounter& shared_state = memory_.get_rank_control(topology_.local_rank).sleep_state;
  const bool was_woken = shared_state.exchange(static_cast<uint64_t>(state)) == 0;
  if (std::exchange(announced_state_, state) == SleepState::kEpoll && was_woken) ++unread_wakeup_count_;
  // An unread datagram occupies its sender's buffer, and a full buffer would lose wakeups for other ranks.
  while (unread_wakeup_count_ > 0 && read_wakeup()) {
  }
}

bool Poller::read_wakeup() {
  if (recv(wakeup_socket_.get(), nullptr, 0, 0) != 0) return false;
  unread_wakeup_count_ = std::max(unread_wakeup_count_ - 1, -1);
  return true;
}

void Poller::sleep_on_futex(Duration timeout) const {
  const int64_t deadline_ns = std::chrono::nanoseconds((Clock::now() + timeout).time_since_epoch()).count();
  const timespec deadline{deadline_ns / std::nano::den, deadline_ns % std::nano::den};
  syscall(SYS_futex, &memory_.get_node_control().wakeup_futex, FUTEX_WAIT_BITSET, futex_value_, &deadline,
          nullptr, get_futex_mask(topology_.local_rank));
}

void Poller::collect_events(Duration timeout) {
  std::array<epoll_event, kMaximumEventCount> events;
  const int event_count =
      epoll_wait(epoll_.get(), events.data(), kMaximumEventCount, to_milliseconds(timeout));
  for (const epoll_event& event : std::span(events).first(std::max(event_count, 0))) {
    Readiness& readiness = *static_cast<Readiness*>(event.data.ptr);
    if (event.events & (EPOLLERR | EPOLLHUP | EPOLLRDHUP)) readiness = {.is_closed = true};
    if (event.events & EPOLLIN) readiness.is_readable = true;
    if (event.events & EPOLLOUT) readiness.is_writable = true;
  }
  if (std::exchange(wakeup_readiness_.is_readable, false)) read_wakeup();
}

void Poller::wait_for_events(Duration timeout) const {
  pollfd descriptor{.fd = epoll_.get(), .events = POLLIN};
  poll(&descriptor, 1, to_milliseconds(timeout));
}

uint32_t Poller::claim_wakeup(uint32_t local_rank) {
  RankControl& control = memory_.get_rank_control(local_rank);
  const auto state = static_cast<SleepState>(control.sleep_state.exchange(0));
  if (state == SleepState::kEpoll) {
    sockaddr_un address{.sun_family = AF_UNIX};
    std::copy_n(control.wakeup_address.begin(), kWakeupAddressLength, address.sun_path);
    // This fails if the rank has exited, or if hundreds are woken at once. Their sleep's timeout wakes the
    // rest.
    sendto(wakeup_socket_.get(), nullptr, 0, MSG_NOSIGNAL, reinterpret_cast<sockaddr*>(&address),
           sizeof(sa_family_t) + kWakeupAddressLength);
  }
  return state == SleepState::kFutex ? get_futex_mask(local_rank) : 0;
}

void Poller::wake_futex(uint32_t mask) {
  if (mask == 0) return;
  std::atomic<uint32_t>& futex = memory_.get_node_control().wakeup_futex;
  ++futex;
  syscall(SYS_futex, &futex, FUTEX_WAKE_BITSET, INT_MAX, nullptr, nullptr, mask);
}

}  // namespace lockstep::collectives
