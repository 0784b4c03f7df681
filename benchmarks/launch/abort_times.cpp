// Times the abort of a gang whose ranks saturate the CPUs, while other users' tasks hold 70% of the slots
// (docs/performance/launch.md). The cluster of LOCKSTEP_CLUSTER must run on this host. Each repeat kills one
// of its workers.
//
//   bench-abort-times RANK_COUNT REPEAT_COUNT FAULT_FREE_SECONDS

#include <csignal>
#include <cstdlib>
#include <ctime>
#include <thread>

#include "load/background_load.h"
#include "lockstep/collectives.h"
#include "lockstep/program.h"
#include "utilities/unix_time.h"

namespace lockstep {
namespace {

constexpr char kFunctionName[] = "compute_and_reduce";
constexpr Duration kPollInterval = std::chrono::milliseconds(250);
constexpr Duration kAttemptTimeout = std::chrono::seconds(60);

struct Fault {
  const char* name;
  int signal_number;
  bool targets_worker;
};

constexpr Fault kFaults[] = {{"killed rank", SIGKILL, false},
                             {"paused rank", SIGSTOP, false},
                             {"paused worker", SIGSTOP, true},
                             {"killed worker", SIGKILL, true}};

/// Alternates 1 ms of CPU time, about one round of the solver, with an allreduce.
Status compute_and_reduce(Gang& gang) {
  LOCKSTEP_RETURN_IF_ERROR(gang.communicator().barrier());
  while (true) {
    for (const std::clock_t start = std::clock(); std::clock() - start < CLOCKS_PER_SEC / 1000;) {
    }
    uint32_t sum = 1;
    LOCKSTEP_RETURN_IF_ERROR(gang.communicator().allreduce(std::span(&sum, 1)));
    LOCKSTEP_CHECK(sum == gang.rank_count());
  }
}

/// Returns the attempts once the last has completed its first barrier. Fails if that is not `attempt_number`.
Result<std::vector<AttemptInfo>> wait_for_attempt(Client& client, JobId job_id, uint32_t attempt_number) {
  for (const TimePoint deadline = Clock::now() + kAttemptTimeout; Clock::now() < deadline;) {
    std::this_thread::sleep_for(kPollInterval);
    LOCKSTEP_ASSIGN_OR_RETURN(const JobInfo job, client.get_job(job_id));
    LOCKSTEP_RETURN_IF_ERROR(job.error);
    const std::vector<AttemptInfo>& attempts = job.stages.front().attempts;
    for (const AttemptInfo& attempt : attempts) {
      if (attempt.attempt_number != attempt_number) continue;
      if (attempt.state == AttemptState::kFenced) {
        return make_error(ErrorCode::kAborted, "abort without a fault: {}", attempt.abort_reason);
      }
      if (attempt.wire_up_phase_seconds.contains("first_barrier")) return attempts;
    }
  }
  return make_error(ErrorCode::kDeadlineExceeded, "attempt {} did not wire up", attempt_number);
}

Result<pid_t> find_target(Client& client, const ProcessInfo& rank, const Fault& fault) {
  LOCKSTEP_ASSIGN_OR_RETURN(const ClusterInfo cluster, client.get_cluster());
  for (const WorkerInfo& worker : cluster.workers) {
    if (worker.worker_id == rank.worker_id && worker.host.starts_with("127.") && rank.pid != 0) {
      return static_cast<pid_t>(fault.targets_worker ? worker.pid : rank.pid);
    }
  }
  return make_error(ErrorCode::kFailedPrecondition, "rank {} does not run on this host", rank.index);
}

Status measure_fault(Client& client, JobId job_id, uint32_t attempt_number, const Fault& fault) {
  LOCKSTEP_ASSIGN_OR_RETURN(auto attempts, wait_for_attempt(client, job_id, attempt_number));
  const std::vector<ProcessInfo>& ranks = attempts.back().ranks;
  constexpr size_t kRankStride = 997;
  LOCKSTEP_ASSIGN_OR_RETURN(const pid_t pid,
                            find_target(client, ranks[attempt_number * kRankStride % ranks.size()], fault));
  const double fault_time = get_unix_time();
  kill(pid, fault.signal_number);
  const auto retried_attempts = wait_for_attempt(client, job_id, attempt_number + 1);
  if (fault.targets_worker && fault.signal_number == SIGSTOP) kill(pid, SIGCONT);
  LOCKSTEP_ASSIGN_OR_RETURN(attempts, retried_attempts);
  const AttemptInfo& aborted = attempts[attempts.size() - 2];
  fmt::print("| {} | {:.3f} | {:.3f} | {:.3f} |\n", fault.name, aborted.end_time - fault_time,
             aborted.release_time - fault_time,
             attempts.back().allocation_time + attempts.back().wire_up_seconds - fault_time);
  return {};
}

Status measure_faults(Client& client, JobId job_id, int repeat_count, Duration fault_free_duration) {
  uint32_t attempt_number = 1;
  LOCKSTEP_RETURN_IF_ERROR(wait_for_attempt(client, job_id, attempt_number).status());
  std::this_thread::sleep_for(fault_free_duration);
  fmt::print("| Fault | Fenced (s) | All ranks exited (s) | Retry wired up (s) |\n|---|---|---|---|\n");
  for (const Fault& fault : kFaults) {
    for (int index = 0; index < repeat_count; ++index) {
      LOCKSTEP_RETURN_IF_ERROR(measure_fault(client, job_id, attempt_number++, fault));
    }
  }
  return {};
}

Status run_benchmark(uint32_t rank_count, int repeat_count, Duration fault_free_duration) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto client, Client::connect());
  LOCKSTEP_ASSIGN_OR_RETURN(const auto background_load, load::BackgroundLoad::start({}));
  Job job{.name = "abort-times"};
  job.add_stage(
      {.kind = StageKind::kGang,
       .function = kFunctionName,
       .process_count = rank_count,
       .max_infrastructure_failures = static_cast<uint32_t>(repeat_count * std::size(kFaults) + 1)});
  LOCKSTEP_ASSIGN_OR_RETURN(const JobId job_id, client->submit_job(job));
  const Status status = measure_faults(*client, job_id, repeat_count, fault_free_duration);
  LOCKSTEP_RETURN_IF_ERROR(client->cancel_job(job_id));
  LOCKSTEP_ASSIGN_OR_RETURN(const load::OccupancyReport occupancy, background_load->stop());
  fmt::print("background occupancy: {:.3f} to {:.3f}\n", occupancy.minimum, occupancy.maximum);
  return status;
}

}  // namespace
}  // namespace lockstep

int main(int argument_count, char** arguments) {
  using namespace lockstep;
  serve_functions({.gang_functions = {{kFunctionName, compute_and_reduce}}});
  const Status status = argument_count == 4
                            ? run_benchmark(std::atoi(arguments[1]), std::atoi(arguments[2]),
                                            from_seconds(std::atof(arguments[3])))
                            : Status(ErrorCode::kInvalidArgument,
                                     "usage: bench-abort-times RANK_COUNT REPEAT_COUNT FAULT_FREE_SECONDS");
  if (!status.ok()) fmt::print(stderr, "{}\n", status.message());
  return status.ok() ? EXIT_SUCCESS : EXIT_FAILURE;
}
