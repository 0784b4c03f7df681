#include "scheduling/program/trace_replay.h"

#include <thread>

#include "load/sleep_jobs.h"
#include "lockstep/interruption.h"

namespace lockstep::load {
namespace {

constexpr Duration kSampleInterval = std::chrono::milliseconds(500);
constexpr Duration kQueueTimeout = std::chrono::minutes(10);

Status sleep_until_or_interruption(TimePoint deadline) {
  while (check_interruption().ok() && Clock::now() < deadline)
    std::this_thread::sleep_until(std::min(deadline, Clock::now() + kSampleInterval));
  return check_interruption();
}

struct Submission {
  Result<JobId> job_id = Status(ErrorCode::kCancelled, "an earlier submission of the user failed");
  Duration delay{};  ///< From the job's arrival_time until the request is sent.
};

class TraceReplay {
 public:
  TraceReplay(std::span<const std::unique_ptr<Client>> users, const std::vector<TraceJob>& trace)
      : users_(users), trace_(trace), submissions_(trace.size()) {}

  Result<ReplayReport> measure_trace(Duration duration) {
    LOCKSTEP_ASSIGN_OR_RETURN(report_.coordinator_load,
                              measure_coordinator_load(get_client(), [&] { return submit_trace(duration); }));
    QueueTimeStatistics statistics;
    for (size_t index = 0; index < trace_.size(); ++index) {
      LOCKSTEP_ASSIGN_OR_RETURN(const JobId job_id, submissions_[index].job_id);
      LOCKSTEP_ASSIGN_OR_RETURN(const double queue_seconds, wait_for_start(job_id));
      statistics.add_queue_time(trace_[index].rank_count,
                                to_seconds(submissions_[index].delay) + queue_seconds);
    }
    report_.queue_times = statistics.summarize_classes();
    return report_;
  }

  Status cancel_jobs() {
    for (size_t index = 0; index < trace_.size(); ++index) {
      const Result<JobId>& job_id = submissions_[index].job_id;
      if (job_id.ok()) LOCKSTEP_RETURN_IF_ERROR(users_[trace_[index].user_index]->cancel_job(*job_id));
    }
    return {};
  }

 private:
  Client& get_client() const { return *users_.front(); }

  /// Each user has a thread, so that a slow submission delays no other user.
  Status submit_trace(Duration duration) {
    start_time_ = Clock::now();
    std::vector<std::jthread> threads;
    for (size_t user_index = 0; user_index < users_.size(); ++user_index) {
      threads.emplace_back([this, user_index] { submit_user_jobs(user_index); });
    }
    return sample_utilization(duration);
  }

  void submit_user_jobs(size_t user_index) {
    for (size_t index = 0; index < trace_.size(); ++index) {
      const TraceJob& entry = trace_[index];
      if (entry.user_index != user_index) continue;
      Job job = entry.rank_count > 0 ? make_sleeping_gang_job(entry.rank_count, entry.durations[0])
                                     : make_sleeping_task_job(entry.durations);
      job.queue_timeout = kQueueTimeout;
      if (!sleep_until_or_interruption(start_time_ + entry.arrival_time).ok()) return;
      submissions_[index].delay = Clock::now() - (start_time_ + entry.arrival_time);
      submissions_[index].job_id = users_[user_index]->submit_job(job);
      if (!submissions_[index].job_id.ok()) return;
    }
  }

  Status sample_utilization(Duration duration) {
    const int64_t sample_count = std::max<int64_t>(duration / kSampleInterval, 1);
    for (int64_t index = 1; index <= sample_count; ++index) {
      LOCKSTEP_RETURN_IF_ERROR(sleep_until_or_interruption(start_time_ + duration * index / sample_count));
      LOCKSTEP_ASSIGN_OR_RETURN(const ClusterInfo cluster, get_client().get_cluster());
      LOCKSTEP_ASSIGN_OR_RETURN(const double slot_count, get_metric(cluster, "lockstep_slots"));
      LOCKSTEP_ASSIGN_OR_RETURN(const double free_slot_count, get_metric(cluster, "lockstep_free_slots"));
      report_.utilization += (1 - free_slot_count / slot_count) / static_cast<double>(sample_count);
    }
    return {};
  }

  /// Returns the job's queue time in seconds. kQueueTimeout bounds the wait.
  Result<double> wait_for_start(JobId job_id) const {
    for (Duration timeout{};; timeout = kSampleInterval) {
      LOCKSTEP_RETURN_IF_ERROR(check_interruption());
      LOCKSTEP_ASSIGN_OR_RETURN(const JobInfo job, get_client().wait_for_job(job_id, timeout));
      LOCKSTEP_RETURN_IF_ERROR(job.error.with_context(fmt::format("job {}", job_id)));
      if (const double start_time = job.stages.at(0).start_time; start_time > 0)
        return start_time - job.submit_time;
    }
  }

  std::span<const std::unique_ptr<Client>> users_;
  const std::vector<TraceJob>& trace_;
  std::vector<Submission> submissions_;  ///< Parallel to `trace_`.
  TimePoint start_time_;
  ReplayReport report_;
};

}  // namespace

Result<ReplayReport> replay_trace(std::span<const std::unique_ptr<Client>> users,
                                  const std::vector<TraceJob>& trace, Duration duration) {
  TraceReplay replay(users, trace);
  Result<ReplayReport> report = replay.measure_trace(duration);
  LOCKSTEP_RETURN_IF_ERROR(replay.cancel_jobs());
  return report;
}

}  // namespace lockstep::load
