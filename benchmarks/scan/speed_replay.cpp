#include "scan/speed_replay.h"

#include <algorithm>
#include <ctime>
#include <thread>

#include "utilities/core_count.h"

namespace lockstep::ptycho {
namespace {

/// A host's scheduler gives a competing thread at least about this time slice.
constexpr double kMinimumBurstSeconds = 0.003;

double get_thread_cpu_seconds() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
}

/// Occupies the calling thread's core for the time that `speeds` deny, in bursts.
Result<ReplayedWorker> replay_row(ReplayedWorker worker, const std::vector<uint32_t>& cores,
                                  const std::vector<double>& speeds, TimePoint start_time,
                                  const std::atomic<bool>& is_stopped) {
  if (!bind_to_cores(cores)) return make_errno_error("--speed-trace cannot use a worker's core");
  const sched_param priority{.sched_priority = 1};
  if (::sched_setscheduler(0, SCHED_FIFO, &priority) != 0)
    return make_errno_error("--speed-trace needs the privilege for real-time threads");

  double denied_seconds = 0;
  bool is_in_burst = false;
  TimePoint now = start_time;
  while (!is_stopped) {
    const int64_t interval_index = (now - start_time) / kSpeedInterval;
    const double denied_fraction = 1 - speeds[static_cast<size_t>(interval_index) % speeds.size()];
    const double owed_seconds = denied_seconds - get_thread_cpu_seconds();
    is_in_burst = owed_seconds >= (is_in_burst ? 0 : kMinimumBurstSeconds);
    if (!is_in_burst) {
      const Duration remaining = start_time + (interval_index + 1) * kSpeedInterval - now;
      std::this_thread::sleep_for(std::chrono::duration<double>(
          std::min((kMinimumBurstSeconds - owed_seconds) / denied_fraction, to_seconds(remaining))));
    }
    const TimePoint previous_time = std::exchange(now, Clock::now());
    denied_seconds += denied_fraction * to_seconds(now - previous_time);
  }
  worker.requested_speed = 1 - denied_seconds / to_seconds(now - start_time);
  worker.granted_speed = 1 - get_thread_cpu_seconds() / to_seconds(now - start_time);
  return worker;
}

}  // namespace

Result<std::unique_ptr<SpeedReplay>> SpeedReplay::start(const SpeedTrace& trace,
                                                        std::span<const WorkerInfo> workers,
                                                        const AttemptInfo& attempt, uint64_t seed) {
  std::vector<bool> is_in_gang;
  for (const WorkerInfo& worker : workers)
    is_in_gang.push_back(std::ranges::count(attempt.ranks, worker.worker_id, &ProcessInfo::worker_id) > 0);
  const std::vector<size_t> row_indices = assign_trace_rows(trace, is_in_gang, seed);
  auto replay = std::make_unique<SpeedReplay>();
  const TimePoint start_time = Clock::now();
  for (size_t index = 0; index < workers.size(); ++index) {
    const std::vector<uint32_t> cores = list_usable_cores(static_cast<pid_t>(workers[index].pid));
    if (cores.size() != 1) {
      return make_error(ErrorCode::kFailedPrecondition, "worker {} has {} cores, but --speed-trace needs 1",
                        workers[index].worker_id, cores.size());
    }
    replay->threads_.push_back(std::async(
        std::launch::async, replay_row, ReplayedWorker{workers[index].worker_id, row_indices[index]}, cores,
        std::cref(trace[row_indices[index]]), start_time, std::cref(replay->is_stopped_)));
  }
  return replay;
}

Result<std::vector<ReplayedWorker>> SpeedReplay::stop() {
  is_stopped_ = true;
  std::vector<ReplayedWorker> workers;
  for (auto& thread : threads_) {
    LOCKSTEP_ASSIGN_OR_RETURN(workers.emplace_back(), thread.get());
  }
  return workers;
}

}  // namespace lockstep::ptycho
