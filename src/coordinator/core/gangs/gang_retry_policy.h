// Decides what the failures of a gang count as, and which workers its next attempt avoids.
#pragma once

#include "coordinator/core/core_context.h"

namespace lockstep::coordinator {

/// Counts the attempts to which max_attempts applies, including an active one.
int64_t count_used_attempts(const proto::GangHistory& history);

class GangRetryPolicy {
 public:
  /// `spec` outlives this object.
  GangRetryPolicy(CoreContext& context, JobId job_id, const proto::Stage& spec)
      : context_(context), job_id_(job_id), spec_(spec) {}

  /// Counts the failure of the last attempt in `history`, and passes its evidence to the health table.
  void count_failure(const proto::Failure& failure, proto::GangHistory& history);
  /// Resets the counts in `history`.
  void record_checkpoint(proto::GangHistory& history);
  void record_success(const std::vector<WorkerSlots>& nodes);

  /// Returns the stage's error if no further attempt is allowed.
  Status check_limits(const proto::GangHistory& history) const;
  /// Whether the gang may restart to replace a straggler.
  bool allows_replacement(const proto::GangHistory& history) const;
  const std::set<WorkerId>& get_avoided_workers() const { return avoided_workers_; }
  Duration get_retry_delay() const { return compute_retry_delay(failure_count_); }

 private:
  CoreContext& context_;
  const JobId job_id_;
  const proto::Stage& spec_;
  ErrorCode last_failure_code_ = ErrorCode::kAborted;
  uint32_t failure_count_ = 0;          ///< Since the last checkpoint or failover.
  std::set<WorkerId> avoided_workers_;  ///< A process of the gang has failed on each.
  std::set<WorkerId> killed_on_workers_;
  std::map<uint32_t, uint32_t> kill_counts_by_rank_;
  bool has_lacked_space_ = false;  ///< Its failures then say nothing about the workers that ran the ranks.
};

}  // namespace lockstep::coordinator
