#include "coordinator/core/gangs/gang_retry_policy.h"

#include <system_error>

#include "common/error_message.h"
#include "coordinator/core/jobs/failure_counts.h"

namespace lockstep::coordinator {
namespace {

constexpr int kMaximumReplacementCount = 3;
constexpr double kReplacementWindowSeconds = 600;

/// Such a failure concerns the reporter's own disk, unlike that of a replicated write.
bool is_launch_on_full_disk(const proto::Failure& failure, const proto::GangHistory& history) {
  return !history.attempts().empty() &&
         history.attempts().rbegin()->info().state() == proto::ATTEMPT_STATE_LAUNCHING &&
         failure.error().message().ends_with(std::generic_category().message(ENOSPC));
}

}  // namespace

int64_t count_used_attempts(const proto::GangHistory& history) {
  if (history.attempts().empty()) return 0;
  return int64_t{history.attempts().rbegin()->info().attempt_number()} - history.uncounted_attempt_count() -
         std::ranges::count_if(history.attempts(),
                               [](const auto& attempt) { return attempt.info().is_replaced(); });
}

void GangRetryPolicy::count_failure(const proto::Failure& failure, proto::GangHistory& history) {
  // The workers stopped as a precaution while no leader ran.
  if (failure.cause().kind() == proto::AbortCause::KIND_WORKER_ISOLATED)
    return history.set_uncounted_attempt_count(history.uncounted_attempt_count() + 1);
  last_failure_code_ = to_status(failure.error()).code();
  ++failure_count_;
  FailureCounts counts{history.user_failure_count(), history.infrastructure_failure_count()};
  counts.add_failure(failure, kill_counts_by_rank_[failure.process_index()]);
  // Every attempt gets the same parameters and input.
  const bool is_permanent = failure.is_user_failure() && last_failure_code_ == ErrorCode::kInvalidArgument;
  history.set_user_failure_count(is_permanent ? spec_.max_user_failures() : counts.user_count);
  history.set_infrastructure_failure_count(counts.infrastructure_count);

  const WorkerId reporter_id{failure.reporting_worker_id()};
  has_lacked_space_ |= !failure.is_user_failure() && last_failure_code_ == ErrorCode::kResourceExhausted &&
                       !is_launch_on_full_disk(failure, history);
  if (failure.has_suspect_worker_id()) {
    context_.health_service.attribute_failure(failure, reporter_id);
  } else if (context_.membership.is_known(reporter_id)) {
    // One kill says little about the worker, and its node has retained memory there.
    if (failure.is_killed() && spec_.max_attempts() == 0 && killed_on_workers_.insert(reporter_id).second)
      return;
    const bool is_repetition = !avoided_workers_.insert(reporter_id).second;
    if (is_repetition && !has_lacked_space_ && !failure.is_user_failure() && !failure.has_process_index())
      context_.health_service.record_worker_failure(reporter_id, failure.error().message());
  }
}

void GangRetryPolicy::record_checkpoint(proto::GangHistory& history) {
  history.clear_user_failure_count();
  history.clear_infrastructure_failure_count();
  kill_counts_by_rank_.clear();
  failure_count_ = 0;
}

void GangRetryPolicy::record_success(const std::vector<WorkerSlots>& nodes) {
  for (const WorkerSlots& node : nodes) {
    avoided_workers_.erase(node.worker_id);
    context_.health.record_program_success(node.worker_id);
  }
  if (has_lacked_space_) return;
  for (const WorkerId worker_id : avoided_workers_)
    context_.health.record_program_failure(worker_id, job_id_, context_.clock.get_active_time());
}

Status GangRetryPolicy::check_limits(const proto::GangHistory& history) const {
  if (history.attempts().empty()) return {};
  const proto::AttemptInfo& info = history.attempts().rbegin()->info();
  const FailureCounts counts{history.user_failure_count(), history.infrastructure_failure_count()};
  if (counts.allows_retry(spec_) &&
      (spec_.max_attempts() == 0 || count_used_attempts(history) < spec_.max_attempts()))
    return {};
  return make_error(last_failure_code_, "gang stage \"{}\" failed in attempt {}: {}", spec_.name(),
                    info.attempt_number(), info.abort_reason());
}

bool GangRetryPolicy::allows_replacement(const proto::GangHistory& history) const {
  const double window_start_time = context_.clock.get_unix_time() - kReplacementWindowSeconds;
  const auto is_recent_replacement = [&](const proto::AttemptRecord& attempt) {
    return attempt.info().is_replaced() && attempt.info().end_time() > window_start_time;
  };
  return std::ranges::count_if(history.attempts(), is_recent_replacement) < kMaximumReplacementCount;
}

}  // namespace lockstep::coordinator
