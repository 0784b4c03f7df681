// The services and indices that the parts of one leader share.
#pragma once

#include <set>

#include "common/sharded_map.h"
#include "coordinator/core/backlog.h"
#include "coordinator/core/jobs/attempt_index.h"
#include "coordinator/core/membership/health_service.h"
#include "coordinator/core/records/rollback_detector.h"
#include "coordinator/core/records/scheduling_store.h"

namespace lockstep::coordinator {

class RetainedManifest;

struct CoreCounters {
  uint64_t task_start_count = 0;
  uint64_t task_failure_count = 0;
  uint64_t task_eviction_count = 0;
  uint32_t maximum_task_eviction_count = 0;  ///< Of one task.
  Duration evicted_task_duration{};          ///< The run time that evictions have discarded.
  uint64_t gang_attempt_count = 0;
  uint64_t gang_fence_count = 0;
  uint64_t gang_preemption_count = 0;
  uint64_t gang_commit_count = 0;
  uint64_t worker_loss_count = 0;
};

struct CoreContext {
  CoreContext(const CoordinatorOptions& coordinator_options, std::unique_ptr<RecordWriter> record_writer,
              std::unique_ptr<StorageCatalog> storage_catalog, TimePoint now);

  /// Returns a nonzero pseudorandom identifier that depends on options.seed.
  AttemptId generate_attempt_id();

  const CoordinatorOptions options;
  LogicalClock clock;
  const std::unique_ptr<RecordWriter> owned_writer;  ///< Created before `catalog`, which refers to it.
  RecordWriter& writer = *owned_writer;
  Outbox outbox;
  Scheduler scheduler{{.maximum_pass_task_count = kStepItemCount}};
  SchedulingStore scheduling_store{scheduler, writer, clock};
  std::unique_ptr<StorageCatalog> catalog;
  RollbackDetector rollback_detector;
  WorkerHealth health{options.timeouts};
  Membership membership;
  AttemptIndex attempts;
  HealthService health_service{*this};
  ShardedMap<RetentionId, RetainedManifest*> retained_manifests;
  /// The workers that list each name in their UnusedStateDirectories.
  std::map<std::string, std::set<WorkerId>> unused_state_directories;
  /// For each worker, when a gang last released slots there, and its job.
  std::unordered_map<WorkerId, std::pair<double, JobId>> last_gang_releases;
  CoreCounters counters;
  uint64_t generated_id_count = 0;
  /// Of the launches with large manifests since the last tick.
  size_t paced_launch_size_bytes = 0;

  /// While a new leader collects the workers' reports, it starts no process and declares no worker lost.
  bool is_recovering = true;
  /// Jobs on which JobController::update_plan runs before the next scheduling decision.
  std::set<JobId> jobs_to_plan;
  /// Jobs that have ended or have new log output, for which clients may be waiting.
  std::set<JobId> updated_jobs;
  Backlog backlog;  ///< Destroyed first, because its work uses the other members.
};

}  // namespace lockstep::coordinator
