// Requires an injected fault for every abort and every quarantine.
#pragma once

#include <map>
#include <set>

#include "common/identifiers.h"
#include "proto/worker.pb.h"
#include "simulation/model/kernel.h"

namespace lockstep::simulation {

class CauseChecker {
 public:
  enum class Severity { kSlowdown, kFailure };

  CauseChecker(Kernel& kernel, size_t worker_count) : kernel_(kernel), worker_count_(worker_count) {}

  /// `worker_ids` is empty for a fault of a coordinator, the metadata store or a client.
  void record_fault(Severity severity, std::set<WorkerId> worker_ids, Duration duration);

  void record_cancellation(uint64_t job_id) { cancelled_job_ids_.insert(job_id); }
  void record_priority(uint64_t job_id, int32_t priority) { priorities_[job_id] = priority; }
  void record_guarantee() { has_guarantees_ = true; }

  /// A worker's failure or the job's cancellation must precede an abort. Any other failure justifies it only
  /// if it began before `start_time`, at which the node entered user code. A slowdown justifies only the
  /// replacement of a straggler. A node that `has_finished` its rounds may only have missed the
  /// acknowledgement of the output, so its verdict is saved, and asserted if the attempt is or becomes
  /// fenced. A higher priority or a guarantee may preempt any attempt. Only an attempt that
  /// `has_batched_input` may be preempted for another reason, or be fenced for lost input when a coordinator
  /// fails long after a worker.
  void check_abort(const proto::LaunchGang& launch, std::optional<TimePoint> start_time, bool has_finished,
                   bool has_batched_input = false);
  /// A failure of one of the workers that it names must precede the abort cause in `failure`.
  void check_cause(const proto::LaunchGang& launch, const proto::Failure& failure) const;
  /// A recent fault of a worker or of one of its links must precede the leader's line about its
  /// quarantine, or about its replacement as a straggler.
  void check_log_line(const std::string& line);

 private:
  struct Fault {
    Severity severity = Severity::kFailure;
    std::set<WorkerId> worker_ids;
    TimePoint start_time;
    TimePoint end_time;
  };

  struct AttemptKey {
    uint64_t job_id = 0;
    uint32_t stage_index = 0;
    uint32_t attempt_number = 0;

    auto operator<=>(const AttemptKey&) const = default;
  };

  void record_preemption(const AttemptKey& key, const std::string& reason);
  void check_saved_verdict(const AttemptKey& key) const;
  bool has_recent_fault(WorkerId worker_id) const;
  bool has_recent_failure(std::optional<WorkerId> worker_id) const;

  Kernel& kernel_;
  size_t worker_count_;
  std::vector<Fault> faults_;
  std::set<uint64_t> cancelled_job_ids_;
  std::set<AttemptKey> replaced_attempts_;
  std::map<uint64_t, int32_t> priorities_;
  bool has_guarantees_ = false;
  std::set<AttemptKey> outranked_attempts_;
  std::set<AttemptKey> preempted_attempts_;
  std::set<AttemptKey> attempts_with_lost_input_;
  std::set<AttemptKey> fenced_attempts_;
  std::set<AttemptKey> attempts_stopped_without_cause_;
};

}  // namespace lockstep::simulation
