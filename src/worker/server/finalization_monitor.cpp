#include "worker/server/finalization_monitor.h"

#include "health/driver/connection_progress.h"
#include "process/process_inspection.h"

namespace lockstep {
namespace {

// A check lists all sockets of the host, and a rank may wait for hours while others compute.
constexpr Duration kInitialCheckDelay = std::chrono::seconds(1);
constexpr Duration kMaximumCheckDelay = std::chrono::seconds(16);
/// UCX flushes a TCP connection with an empty PUT: a message header of 5 bytes and a PUT header of 20.
constexpr uint32_t kFlushRequestSizeBytes = 25;

}  // namespace

void FinalizationMonitor::start_checks() { schedule_check(kInitialCheckDelay); }

void FinalizationMonitor::schedule_check(Duration delay) {
  timer_.start(delay, [this, delay] {
    if (std::ranges::none_of(front_ends_, &Pmi1FrontEnd::is_in_final_barrier)) return;
    release_blocking_ranks();
    schedule_check(std::min(2 * delay, kMaximumCheckDelay));
  });
}

void FinalizationMonitor::release_blocking_ranks() {
  const auto sockets = list_open_sockets();
  if (!sockets.ok()) return;
  const auto has_flush_request = [&](uint64_t inode) {
    const auto entry = sockets->find(inode);
    return entry != sockets->end() && entry->second.unread_size_bytes == kFlushRequestSizeBytes;
  };
  for (Pmi1FrontEnd& front_end : front_ends_) {
    if (front_end.is_in_final_barrier() &&
        std::ranges::any_of(list_socket_inodes(front_end.get_pid()), has_flush_request))
      front_end.release_final_barrier();
  }
}

}  // namespace lockstep
