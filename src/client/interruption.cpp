#include "lockstep/interruption.h"

#include <atomic>
#include <csignal>

namespace lockstep {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(500);
/// timeout(1) and Slurm signal both a process and its group. Such a repetition is not a second request.
constexpr Duration kDuplicateSignalInterval = std::chrono::milliseconds(500);

std::atomic<bool> is_interrupted = false;
std::atomic<TimePoint> first_signal_time;

void handle_signal(int signal_number) {
  const TimePoint now = Clock::now();
  TimePoint earlier_time;
  is_interrupted = true;
  if (first_signal_time.compare_exchange_strong(earlier_time, now) ||
      now - earlier_time < kDuplicateSignalInterval)
    return;
  std::signal(signal_number, SIG_DFL);
  std::raise(signal_number);
}

}  // namespace

void install_interruption_handler() {
  struct sigaction action {};
  action.sa_handler = handle_signal;
  action.sa_flags = SA_RESTART;
  for (const int signal_number : {SIGINT, SIGTERM}) ::sigaction(signal_number, &action, nullptr);
}

Status check_interruption() {
  return is_interrupted ? Status(ErrorCode::kCancelled, "interrupted by a signal") : Status();
}

Result<JobInfo> wait_for_job_or_interruption(Client& client, JobId job_id, Duration timeout) {
  const TimePoint start_time = Clock::now();
  while (!is_interrupted) {
    LOCKSTEP_ASSIGN_OR_RETURN(JobInfo job, client.wait_for_job(job_id, std::min(timeout, kPollInterval)));
    if (job.has_ended() || Clock::now() - start_time >= timeout) return job;
  }
  LOCKSTEP_RETURN_IF_ERROR(client.cancel_job(job_id));
  return check_interruption();
}

}  // namespace lockstep
