#include "collectives/progress_engine.h"

#include <sched.h>

#include "collectives/cores.h"
#include "common/thread.h"
#include "utilities/core_count.h"

namespace lockstep::collectives {
namespace {

using namespace std::chrono_literals;
using SleepState = Poller::SleepState;
using Activity = TimeMeter::Activity;

/// A rank with its own core polls for kSpinDuration, and yields between polls after kBusySpinDuration.
constexpr Duration kBusySpinDuration = 5us;
constexpr Duration kSpinDuration = 2ms;
constexpr int kPollsPerClockReading = 16;
constexpr Duration kMaximumSleepDuration = 1s;

}  // namespace

ProgressEngine::ProgressEngine(const Topology& topology, NodeMemory& memory, Poller& poller,
                               Executor& executor, PeerTable& peers, NodeLinks& node_links,
                               const CommunicatorOptions& options)
    : topology_(topology),
      memory_(memory),
      poller_(poller),
      executor_(executor),
      peers_(peers),
      node_links_(node_links),
      preferred_core_index_(options.attempt_id.value + topology.rank),
      has_dedicated_core_(std::max(options.host_rank_count, topology.local_rank_count) <=
                          count_usable_cores()) {}

ProgressEngine::~ProgressEngine() {
  if (!background_thread_.joinable()) return;
  enter_caller();
  is_stopping_ = true;
  poller_.announce_sleep(SleepState::kEpoll);
  poller_.wake_rank(topology_.local_rank);
  mutex_.unlock();
  background_condition_.notify_one();
  background_thread_.join();
}

void ProgressEngine::enter_caller() {
  if (!mutex_.try_lock()) {
    is_caller_entering_ = true;
    mutex_.lock();
    is_caller_entering_ = false;
  }
  meter_.end_activity(Activity::kNone);
}

void ProgressEngine::leave_caller() {
  meter_.end_activity(Activity::kWorking);
  if (!has_background_task()) return mutex_.unlock();
  // The background thread may still sleep from before this call, so announce the sleep on its behalf.
  poller_.announce_sleep(SleepState::kEpoll);
  peers_.advance_transfers();
  if (executor_.has_ready_task()) poller_.wake_rank(topology_.local_rank);
  if (!background_thread_.joinable())
    background_thread_ = start_thread_without_signals([this] { run_background_thread(); });
  mutex_.unlock();
  background_condition_.notify_one();
}

std::optional<uint32_t> ProgressEngine::find_disconnected_rank() const {
  const std::optional<uint32_t> rank = peers_.find_disconnected_rank();
  return rank ? rank : node_links_.find_disconnected_rank();
}

bool ProgressEngine::make_progress() {
  ++pass_count_;
  bool has_transferred = peers_.advance_transfers();
  if (node_links_.is_active()) has_transferred |= node_links_.advance_transfers();
  return executor_.resume_ready_tasks() || has_transferred || !executor_.status().ok();
}

bool ProgressEngine::run_until(const std::function<bool()>& is_done, Duration timeout,
                               const std::function<void()>& before_sleep) {
  while (executor_.status().ok() && !is_done()) {
    if (make_progress() || (has_dedicated_core_ && spin_until_progress(is_done))) continue;
    if (!sleep_until_progress(is_done, timeout, before_sleep)) return false;
  }
  return true;
}

void ProgressEngine::run_ready_tasks() {
  if (has_socket_transfers()) poller_.collect_events(0s);
  if (node_links_.is_active()) node_links_.advance_transfers();
  while (executor_.has_waiting_task() && make_progress()) {
  }
}

bool ProgressEngine::spin_until_progress(const std::function<bool()>& is_done) {
  const bool uses_sockets = has_socket_transfers();
  std::optional<TimePoint> start_time;
  meter_.end_activity(Activity::kWorking);
  while (true) {
    for (int poll_index = 0; poll_index < kPollsPerClockReading; ++poll_index) {
      if (uses_sockets) poller_.collect_events(0s);
      if (make_progress() || is_done()) return true;
#ifdef __x86_64__
      __builtin_ia32_pause();
#endif
    }
    meter_.end_activity(Activity::kPolling);
    const TimePoint now = Clock::now();
    if (!start_time) start_time = now;
    if (now - *start_time > kSpinDuration) return false;
    if (now - *start_time <= kBusySpinDuration) continue;
    sched_yield();
    meter_.end_activity(Activity::kPolling);
    // Another thread ran. The kernel can leave two polling ranks on one core for a second while another is
    // idle.
    if (Clock::now() - now > kBusySpinDuration) move_to_core(preferred_core_index_);
  }
}

bool ProgressEngine::sleep_until_progress(const std::function<bool()>& is_done, Duration timeout,
                                          const std::function<void()>& before_sleep) {
  const SleepState state = has_socket_transfers() ? SleepState::kEpoll : SleepState::kFutex;
  const SharedCounter& node_progress_count = memory_.get_node_control().progress_count;
  uint64_t progress_count = node_progress_count;
  TimePoint progress_time = Clock::now();
  bool has_progress = false;
  for (Duration idle_time{}; idle_time < timeout; idle_time = Clock::now() - progress_time) {
    if (const auto rank = idle_time >= kFailureReportDelay ? find_disconnected_rank() : std::nullopt) {
      executor_.report_error(
          make_error(ErrorCode::kAborted, "rank {} lost its connection to rank {}", topology_.rank, *rank));
    }
    poller_.announce_sleep(state);
    has_progress = make_progress() || is_done();
    if (has_progress) break;
    if (before_sleep) before_sleep();
    const Duration duration =
        std::min({kMaximumSleepDuration, timeout - idle_time,
                  std::max(node_links_.get_next_deadline() - Clock::now(), Duration())});
    meter_.end_activity(Activity::kWorking);
    state == SleepState::kEpoll ? poller_.collect_events(duration) : poller_.sleep_on_futex(duration);
    meter_.end_activity(Activity::kNone);
    poller_.announce_sleep(SleepState::kAwake);
    if (make_progress() || is_done()) return true;
    if (const uint64_t count = node_progress_count; std::exchange(progress_count, count) != count) {
      progress_time = Clock::now();
    }
  }
  poller_.announce_sleep(SleepState::kAwake);
  return has_progress;
}

void ProgressEngine::run_background_thread() {
  std::unique_lock lock(mutex_);
  while (true) {
    background_condition_.wait(
        lock, [this] { return is_stopping_ || (!is_caller_entering_ && has_background_task()); });
    if (is_stopping_) return;
    poller_.announce_sleep(SleepState::kAwake);
    meter_.end_activity(Activity::kNone);
    bool has_progress = make_progress();
    if (!has_progress) {
      poller_.announce_sleep(SleepState::kEpoll);
      has_progress = make_progress();
    }
    meter_.end_activity(Activity::kWorking);
    if (has_progress) continue;
    lock.unlock();
    poller_.wait_for_events(kMaximumSleepDuration);
    lock.lock();
    poller_.collect_events(0s);
  }
}

}  // namespace lockstep::collectives
