#include "lockstep/interruption.h"

#include <atomic>
#include <csignal>

namespace lockstep {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(500);

std::atomic<bool> is_interrupted = false;

}  // namespace

void install_interruption_handler() {
  struct sigaction action {};
  action.sa_handler = [](int) { is_interrupted = true; };
  action.sa_flags = static_cast<int>(SA_RESETHAND | SA_RESTART);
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
