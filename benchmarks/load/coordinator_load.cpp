#include "load/coordinator_load.h"

#include "load/sleep_jobs.h"
#include "lockstep/interruption.h"

namespace lockstep::load {
namespace {

constexpr Duration kEmptyTasksTimeout = std::chrono::minutes(10);

}  // namespace

std::string format_coordinator_load(const CoordinatorLoad& load) {
  return fmt::format(
      "{:.0f} task starts/s, {:.1f} evictions/s; coordinator {:.3f} cores, {:.0f} MB, longest step {:.0f} ms",
      load.task_starts_per_second, load.task_evictions_per_second, load.core_count,
      load.peak_memory_bytes / 1e6, 1000 * load.longest_step_seconds);
}

Result<double> get_metric(const ClusterInfo& cluster, const std::string& name) {
  const auto metric = cluster.metrics.find(name);
  if (metric == cluster.metrics.end())
    return make_error(ErrorCode::kNotFound, "the coordinator has no metric {}", name);
  return metric->second;
}

Result<CoordinatorLoad> measure_coordinator_load(Client& client,
                                                 const std::function<Status()>& run_workload) {
  LOCKSTEP_ASSIGN_OR_RETURN(const ClusterInfo before, client.get_cluster());
  const TimePoint start_time = Clock::now();
  LOCKSTEP_RETURN_IF_ERROR(run_workload());
  LOCKSTEP_ASSIGN_OR_RETURN(const ClusterInfo after, client.get_cluster());
  const double elapsed_seconds = to_seconds(Clock::now() - start_time);
  const auto compute_rate = [&](const std::string& name) -> Result<double> {
    LOCKSTEP_ASSIGN_OR_RETURN(const double first, get_metric(before, name));
    LOCKSTEP_ASSIGN_OR_RETURN(const double last, get_metric(after, name));
    return (last - first) / elapsed_seconds;
  };

  LOCKSTEP_ASSIGN_OR_RETURN(const double epoch_rate, compute_rate("lockstep_leader_epoch"));
  if (epoch_rate != 0)
    return Status(ErrorCode::kAborted, "the leading coordinator changed during the measurement");
  CoordinatorLoad load;
  LOCKSTEP_ASSIGN_OR_RETURN(load.task_starts_per_second, compute_rate("lockstep_task_starts_total"));
  LOCKSTEP_ASSIGN_OR_RETURN(load.task_evictions_per_second, compute_rate("lockstep_task_evictions_total"));
  LOCKSTEP_ASSIGN_OR_RETURN(load.core_count, compute_rate("process_cpu_seconds_total"));
  LOCKSTEP_ASSIGN_OR_RETURN(load.peak_memory_bytes, get_metric(after, "process_max_resident_memory_bytes"));
  LOCKSTEP_ASSIGN_OR_RETURN(load.longest_step_seconds,
                            get_metric(after, "lockstep_leader_longest_step_seconds"));
  return load;
}

Result<CoordinatorLoad> measure_empty_tasks(Client& client, uint32_t task_count) {
  const Job job = make_empty_task_job(task_count);
  return measure_coordinator_load(client, [&]() -> Status {
    LOCKSTEP_ASSIGN_OR_RETURN(const JobId job_id, client.submit_job(job));
    return wait_for_success(client, job_id, kEmptyTasksTimeout).status();
  });
}

Result<JobInfo> wait_for_success(Client& client, JobId job_id, Duration timeout) {
  LOCKSTEP_ASSIGN_OR_RETURN(JobInfo job, wait_for_job_or_interruption(client, job_id, timeout));
  if (job.state == JobState::kSucceeded) return job;
  if (job.has_ended()) return job.error.with_context(fmt::format("job {}", job_id));
  return make_error(ErrorCode::kDeadlineExceeded, "job {} is {} after {} s: {}", job_id, to_string(job.state),
                    to_seconds(timeout), job.wait_reason);
}

}  // namespace lockstep::load
