// Snapshots of jobs and of the cluster.
// A field named *_time is in seconds since the Unix epoch, on the coordinator's clock; 0 means not yet.
#pragma once

#include <optional>

#include "lockstep/account.h"
#include "lockstep/job.h"
#include "lockstep/status.h"

namespace lockstep {

enum class JobState { kQueued, kRunning, kSucceeded, kFailed, kCancelled };
enum class AttemptState { kLaunching, kRunning, kFenced, kCommitted, kLoading };

std::string_view to_string(JobState state);
std::string_view to_string(AttemptState state);
std::string_view to_string(StageKind kind);

struct Progress {
  uint64_t completed_count = 0;
  uint64_t total_count = 0;
  std::map<std::string, double> metrics;
};

struct ProcessInfo {
  uint32_t index = 0;  ///< Rank or task index.
  uint32_t worker_id = 0;
  uint32_t pid = 0;  ///< 0 until the worker has reported it.
};

/// The times at which half of the machines, 90% and all had ended a phase.
struct PhaseInfo {
  std::string name;
  double median_seconds = 0;
  double p90_seconds = 0;
  double last_seconds = 0;
  std::string detail;
};

/// Divides the time of a gang's cores (docs/explain.md).
struct CoreSeconds {
  double compute = 0;
  double communication = 0;
  double disk = 0;
  double wait = 0;
};

struct SlowWorker {
  uint32_t worker_id = 0;
  std::string reason;
};

struct GangProfile {
  /// After the start fence. The last one has no name, and ends when a node's ranks have finished.
  std::vector<PhaseInfo> phases;
  CoreSeconds core_seconds;
  std::vector<SlowWorker> slowest_workers;
};

struct AttemptInfo {
  uint32_t attempt_number = 0;
  AttemptState state = AttemptState::kLaunching;
  uint64_t restored_round = 0;
  std::string abort_reason;
  std::optional<uint32_t> failed_rank;
  std::optional<uint32_t> failed_worker_id;
  std::string log_tail;
  /// From allocation to the first barrier, or to the start fence if there has been no barrier.
  double wire_up_seconds = 0;
  std::map<std::string, double> wire_up_phase_seconds;
  std::vector<ProcessInfo> ranks;
  double ready_time = 0;  ///< The input was readable and the previous attempt was fenced.
  double allocation_time = 0;
  double slot_time = 0;     ///< The attempt took its slots: after loading, or else at its allocation_time.
  double end_time = 0;      ///< Fenced or committed.
  double release_time = 0;  ///< No process remained on a reachable worker.
  double start_time = 0;    ///< Its ranks passed the start fence.
  /// The last other job whose gang released slots for which this attempt waited.
  std::optional<JobId> awaited_job_id;
  std::optional<GangProfile> profile;  ///< Of a committed attempt.
  bool is_preempted = false;           ///< Fenced by the scheduler, which is not a failure.
};

struct StageInfo {
  std::string name;
  StageKind kind = StageKind::kTask;
  JobState state = JobState::kQueued;
  std::string wait_reason;
  uint32_t process_count = 0;
  uint32_t succeeded_task_count = 0;
  uint32_t retried_task_count = 0;
  std::vector<ProcessInfo> running_tasks;
  uint64_t acknowledged_round = 0;
  std::vector<AttemptInfo> attempts;
  Progress progress;
  double start_time = 0;
  double end_time = 0;
  double median_end_time = 0;  ///< Of a task stage: half of its tasks had finished.
  double p90_end_time = 0;
  bool guards_cancellation = false;  ///< As in StatefulService.
};

struct JobInfo {
  JobId job_id;
  std::string name;
  std::string user;
  int32_t priority = 0;
  JobState state = JobState::kQueued;
  Status error;  ///< The cause, if the job failed or was cancelled.
  std::string wait_reason;
  uint32_t used_slot_count = 0;
  double submit_time = 0;
  double end_time = 0;
  std::vector<StageInfo> stages;

  bool has_ended() const { return state != JobState::kQueued && state != JobState::kRunning; }
};

struct LogChunk {
  StageIndex stage_index;
  uint32_t attempt_number = 0;
  uint32_t process_index = 0;
  bool is_standard_error = false;
  std::string text;

  /// Whether `text` is Lockstep's report of missing output, instead of a process's output.
  bool is_gap_notice() const { return attempt_number == 0; }
};

struct LogPage {
  std::vector<LogChunk> chunks;
  uint64_t next_cursor = 0;
  bool is_complete = false;  ///< The job has ended, and no more output follows.
};

/// An image of StageContext::publish_preview.
struct Preview {
  uint32_t height = 0;
  uint32_t width = 0;
  std::string pixels;  ///< Row-major, one byte each.
};

struct CoordinatorInfo {
  std::string address;
  uint32_t pid = 0;
  bool is_leader = false;
};

struct WorkerInfo {
  uint32_t worker_id = 0;
  std::string host;
  uint32_t pid = 0;
  std::string data_directory;
  uint32_t slot_count = 0;
  uint32_t free_slot_count = 0;
  std::vector<std::string> labels;
  std::string state;  ///< "live", "suspect", "draining", "drained" or "lost".
  std::string rack;
  uint64_t storage_used_bytes = 0;
  uint64_t storage_free_bytes = 0;  ///< Within the worker's quota and its file system.
  std::string health;               ///< "healthy", "degraded" or "quarantined".
  std::string health_reason;        ///< The evidence. Empty for a healthy worker.
  uint32_t gpu_count = 0;
  uint32_t free_gpu_count = 0;
  uint64_t memory_bytes = 0;
  uint64_t free_memory_bytes = 0;  ///< What no running gang has requested.
};

struct ClusterInfo {
  std::vector<CoordinatorInfo> coordinators;
  std::vector<WorkerInfo> workers;
  uint32_t replication_factor = 0;
  uint32_t stream_replication_factor = 0;
  std::string dashboard_url;  ///< With this user's token. Empty if the dashboard is disabled.
  std::string metrics_token;  ///< For Prometheus. Only an administrator receives it.
  std::map<std::string, double> metrics;
  std::vector<std::string> warnings;  ///< Conditions that an operator should resolve, such as low disk space.
  std::vector<AccountInfo> accounts;  ///< Sorted by name.
  std::string account_name;           ///< This user's. Empty if it has none.
};

/// Counts the slots of the workers that accept work and have all `required_labels`.
uint32_t count_live_slots(const ClusterInfo& cluster, const std::vector<std::string>& required_labels = {});
bool is_usable_worker(const WorkerInfo& worker, const std::vector<std::string>& required_labels);

}  // namespace lockstep
