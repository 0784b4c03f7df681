#include "simulation/model/cause_checker.h"

#include "simulation/model/promise_checker.h"

namespace lockstep::simulation {
namespace {

constexpr uint32_t kMaximumPreemptedAttemptNumber = 100;
/// Covers the lifetime of the leader's evidence and its tests of a suspected worker.
constexpr Duration kQuarantineDelay = 60s;

/// Returns 0 if `line` does not contain `prefix`.
uint32_t parse_number_after(const std::string& line, std::string_view prefix) {
  const size_t position = line.find(prefix);
  return position == std::string::npos ? 0 : std::stoul(line.substr(position + prefix.size()));
}

}  // namespace

void CauseChecker::record_fault(Severity severity, std::set<WorkerId> worker_ids, Duration duration) {
  std::erase_if(worker_ids, [this](WorkerId worker_id) { return worker_id.value > worker_count_; });
  faults_.push_back({severity, std::move(worker_ids), kernel_.get_time(), kernel_.get_time() + duration});
}

void CauseChecker::check_abort(const proto::LaunchGang& launch, std::optional<TimePoint> start_time,
                               bool has_finished, bool has_batched_input) {
  const AttemptKey key{launch.job_id(), launch.stage_index(), launch.attempt_number()};
  if (replaced_attempts_.contains(key) || outranked_attempts_.contains(key)) return;
  if (cancelled_job_ids_.contains(launch.job_id())) return;
  if (has_batched_input && preempted_attempts_.contains(key)) return;
  // Until a commit has recorded a task's batch, only the worker that ran it can report it to a new leader.
  const bool may_lack_reports = has_batched_input && attempts_with_lost_input_.contains(key) &&
                                std::ranges::any_of(faults_, [](const Fault& fault) {
                                  return fault.severity == Severity::kFailure && !fault.worker_ids.empty();
                                });
  const bool has_cause = std::ranges::any_of(faults_, [&](const Fault& fault) {
    return fault.severity == Severity::kFailure && kernel_.get_time() <= fault.end_time + kAbortLimit &&
           (!fault.worker_ids.empty() || may_lack_reports || !start_time || fault.start_time <= *start_time);
  });
  if (has_cause) return;
  attempts_stopped_without_cause_.insert(key);
  if (!has_finished || fenced_attempts_.contains(key)) check_saved_verdict(key);
}

void CauseChecker::record_preemption(const AttemptKey& key, const std::string& reason) {
  kernel_.check_invariant(key.attempt_number < kMaximumPreemptedAttemptNumber,
                          "livelock: attempt {} of job {} was {}", key.attempt_number, key.job_id, reason);
  if (reason.find("has a higher priority") != std::string::npos) {
    kernel_.count_branch("gang preempted by a higher priority");
    // A client may not have learnt its job's identifier yet.
    const uint64_t claimant_id = parse_number_after(reason, "job ");
    kernel_.check_invariant(!priorities_.contains(claimant_id) || !priorities_.contains(key.job_id) ||
                                priorities_[claimant_id] > priorities_[key.job_id],
                            "job {} was {}", key.job_id, reason);
    outranked_attempts_.insert(key);
  } else if (reason.find("account guarantees") != std::string::npos) {
    kernel_.count_branch("gang preempted for a guarantee");
    kernel_.check_invariant(has_guarantees_, "job {} was {}", key.job_id, reason);
    outranked_attempts_.insert(key);
  } else if (reason.find("restarts with more ranks") != std::string::npos) {
    kernel_.count_branch("gang restarted with more ranks");
    kernel_.check_invariant(has_guarantees_, "job {} has no range of rank counts, but was {}", key.job_id,
                            reason);
    outranked_attempts_.insert(key);
  } else {
    kernel_.count_branch(reason.find("GPUs or memory") != std::string::npos
                             ? "loading gang preempted for its memory"
                             : "gang preempted for another reason");
    preempted_attempts_.insert(key);
  }
}

void CauseChecker::check_saved_verdict(const AttemptKey& key) const {
  kernel_.check_invariant(!attempts_stopped_without_cause_.contains(key),
                          "attempt {} of job {} was aborted without a failure", key.attempt_number,
                          key.job_id);
}

void CauseChecker::check_cause(const proto::LaunchGang& launch, const proto::Failure& failure) const {
  const proto::AbortCause& cause = failure.cause();
  if (!failure.has_cause() || cause.kind() == proto::AbortCause::KIND_ATTEMPT_ENDED) return;
  bool has_failure = has_recent_failure(WorkerId{failure.reporting_worker_id()}) ||
                     has_recent_failure(WorkerId{cause.peer_worker_id()});
  if (cause.kind() == proto::AbortCause::KIND_LEASE_EXPIRED) {
    // A node also stays unconfirmed if its launch command is lost with a coordinator.
    has_failure = has_recent_failure(std::nullopt);
  }
  if (cause.kind() == proto::AbortCause::KIND_WORKER_ISOLATED) {
    // A healthy worker also stops if the coordinators and half of the workers fail together.
    size_t failed_worker_count = 0;
    for (uint32_t worker_id = 1; worker_id <= worker_count_; ++worker_id)
      failed_worker_count += has_recent_failure(WorkerId{worker_id}) ? 1 : 0;
    has_failure |=
        2 * failed_worker_count >= worker_count_ && std::ranges::any_of(faults_, [this](const Fault& fault) {
          return fault.worker_ids.empty() && kernel_.get_time() <= fault.end_time + kAbortLimit;
        });
  }
  kernel_.check_invariant(has_failure, "attempt {} of job {} blames healthy workers: {}",
                          launch.attempt_number(), launch.job_id(), failure.error().message());
}

void CauseChecker::check_log_line(const std::string& line) {
  if (line.starts_with("attempt fenced") || line.starts_with("attempt replaced")) {
    const AttemptKey key{parse_number_after(line, "job_id="), parse_number_after(line, "stage_index="),
                         parse_number_after(line, "attempt_number=")};
    fenced_attempts_.insert(key);
    if (line.find("neither the leader nor its peers") != std::string::npos)
      kernel_.count_branch("gang fenced before its worker was lost");
    if (const size_t position = line.find("preempted: "); position != std::string::npos)
      record_preemption(key, line.substr(position));
    if (line.find("the input was lost") != std::string::npos) attempts_with_lost_input_.insert(key);
    check_saved_verdict(key);
    if (const uint32_t straggler_id = parse_number_after(line, "replace the straggler worker ")) {
      kernel_.count_branch("straggler replaced");
      kernel_.check_invariant(has_recent_fault({straggler_id}), "a replacement has no cause: {}", line);
      replaced_attempts_.insert(key);
    }
  } else if (line.find(" health=quarantined") != std::string::npos) {
    kernel_.count_branch("worker quarantined");
    kernel_.check_invariant(has_recent_fault({parse_number_after(line, "worker_id=")}),
                            "a quarantine has no cause: {}", line);
  }
}

bool CauseChecker::has_recent_fault(WorkerId worker_id) const {
  return std::ranges::any_of(faults_, [&](const Fault& fault) {
    return fault.worker_ids.contains(worker_id) && kernel_.get_time() <= fault.end_time + kQuarantineDelay;
  });
}

bool CauseChecker::has_recent_failure(std::optional<WorkerId> worker_id) const {
  return std::ranges::any_of(faults_, [&](const Fault& fault) {
    return fault.severity == Severity::kFailure && kernel_.get_time() <= fault.end_time + kAbortLimit &&
           (!worker_id || fault.worker_ids.contains(*worker_id));
  });
}

}  // namespace lockstep::simulation
