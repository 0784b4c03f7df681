// The inputs and outputs of the Scheduler.
#pragma once

#include <limits>
#include <set>
#include <string>
#include <vector>

#include "common/identifiers.h"
#include "health/health_state.h"
#include "lockstep/resources.h"

namespace lockstep {

struct SchedulerOptions {
  /// How long a stage waits for the slots of busy workers before it accepts a degraded or avoided one.
  Duration avoidance_timeout = std::chrono::seconds(3);
  /// The half-life of past usage in a user's share.
  Duration usage_half_life = std::chrono::seconds(60);
  /// Later gangs may run on slots that the first blocked gang has accumulated, up to this fraction of its
  /// rank_count. journal/decisions/gang-backfill.md compares values.
  double backfill_fraction = 1;
  /// A pass that has placed this many tasks ends, and the next one continues at that position of the queue.
  size_t maximum_pass_task_count = SIZE_MAX;
  /// How long a gang that is to be preempted may take to reach its next checkpoint.
  Duration checkpoint_timeout = std::chrono::seconds(1);
  /// A gang is protected after this many preemptions without a checkpoint between them.
  uint32_t protection_preemption_count = 3;
  /// How long tasks that have a claim to slots wait before they preempt gangs.
  Duration task_claim_timeout = std::chrono::seconds(1);
  /// How long a loading gang with complete input waits for its own nodes before it starts elsewhere.
  Duration relocation_timeout = std::chrono::milliseconds(500);
};

struct StageKey {
  JobId job_id;
  uint32_t stage_index = 0;

  friend auto operator<=>(const StageKey&, const StageKey&) = default;
};

/// Identifies the slots of one task or gang attempt, or the placement of one service instance.
/// Nonzero, and never reused by one Scheduler.
using AllocationId = Identifier<struct AllocationTag>;

struct WorkerResources {
  uint32_t slot_count = 0;
  std::vector<std::string> labels;
  uint32_t gpu_count = 0;
  uint64_t memory_bytes = 0;
};

struct JobPolicy {
  std::string user;
  int32_t priority = 0;
  std::vector<std::string> required_labels;
  Duration queue_timeout = std::chrono::hours(1);
};

/// Where the Scheduler takes or returns the nodes of a gang, slot_count is the number of ranks.
struct WorkerSlots {
  WorkerId worker_id;
  uint32_t slot_count = 0;

  friend bool operator==(const WorkerSlots&, const WorkerSlots&) = default;
};

struct GangProgress {
  bool has_checkpoint = false;
  uint32_t preemption_count = 0;  ///< Of running attempts, since the last checkpoint.
  bool is_last_attempt = false;   ///< A preemption would fail its job, so only a guarantee causes one.
};

struct GangRequest {
  uint32_t rank_count = 0;
  bool is_ready = true;         ///< Whether the input and the restore point are readable.
  bool reserves_slots = false;  ///< Whether the gang accumulates and holds slots while it is not ready.
  bool is_retry = false;        ///< A retry precedes every unstarted gang of its priority.
  /// The nodes of the previous attempt. A retry keeps their rank counts and order if it can.
  std::vector<WorkerSlots> previous_nodes;
  std::set<WorkerId>
      avoided_workers;              ///< Other workers take over their nodes if slots are available at once.
  uint32_t minimum_rank_count = 0;  ///< 0: the gang needs rank_count slots.
  /// A gang with a minimum shrinks instead of using a degraded worker of at least this severity.
  uint32_t shrink_severity = std::numeric_limits<uint32_t>::max();
  RankResources rank_resources;
  /// A ready gang with a minimum does not wait for other jobs' slots, as if its reservation had been
  /// complete.
  bool shrinks_at_once = false;
  /// The gang's attempts load before it is_ready. Requires `reserves_slots` until then.
  bool defers_slots = false;
  bool can_load = false;  ///< A loading attempt could be launched now.
  /// The nodes of its loading attempt, which holds their GPUs and memory. It reserves only their slots.
  std::vector<WorkerSlots> loading_nodes;
  std::set<WorkerId>
      spare_workers;  ///< They have the program, so they are the first choice for a node that moves.
  GangProgress progress;
  bool was_preempted = false;  ///< The previous attempt did not fail, so the retry is not urgent.
};

/// The waiting tasks of a stage that have failed before, and the workers on which they failed.
struct TaskRetries {
  uint32_t task_count = 0;
  std::set<WorkerId> avoided_workers;
  /// Separately, the waiting tasks that have been evicted too often to borrow a slot of another job's gang.
  uint32_t protected_task_count = 0;
};

/// One task or service instance may start on `worker_id`. The caller chooses which of the stage.
struct ProcessPlacement {
  AllocationId allocation_id;
  StageKey stage;
  WorkerId worker_id;
  /// Another job's gang holds the slot. Every other placement goes to a protected task if one is waiting.
  bool is_borrowed = false;
};

/// Starts an attempt, or gives a loading attempt the slots of its nodes.
struct GangPlacement {
  AllocationId allocation_id;  ///< 0: the attempt starts to load, and the gang's request remains.
  StageKey stage;
  std::vector<WorkerSlots> workers;  ///< Distinct workers; ranks are consecutive in this order.
};

/// An attempt that must end, although it has not failed.
struct GangPreemption {
  StageKey stage;
  std::string reason;
};

struct QueueTimeout {
  StageKey stage;
  std::string wait_reason;
};

/// The caller applies the members in the order of their declaration.
struct SchedulingDecisions {
  /// Tasks to kill, from earlier decisions. Their allocations are already released. The caller adds them to
  /// the stage's demand again, and does not count a failure.
  std::vector<ProcessPlacement> evictions;
  std::vector<GangPlacement> gangs;
  /// The caller fences each attempt without counting a failure, releases it, and requests the gang again.
  std::vector<GangPreemption> preemptions;
  /// Reservations that have just been completed or repaired. They have no allocation_id, and can still move.
  std::vector<GangPlacement> reservations;
  std::vector<ProcessPlacement> processes;
  bool is_truncated = false;  ///< The next call may place further work without any other event.
  /// Stages that waited for JobPolicy::queue_timeout while their job ran nothing. Their demand is withdrawn.
  std::vector<QueueTimeout> timeouts;
};

}  // namespace lockstep
