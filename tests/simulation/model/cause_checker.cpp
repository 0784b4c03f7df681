#include "simulation/model/cause_checker.h"

#include "simulation/model/promise_checker.h"

namespace lockstep::simulation {

void CauseChecker::record_fault(Severity severity, std::set<WorkerId> worker_ids, Duration duration) {
  faults_.push_back({severity, std::move(worker_ids), kernel_.get_time() + duration});
}

void CauseChecker::check_abort(const proto::LaunchGang& launch) const {
  kernel_.check_invariant(has_recent_failure(std::nullopt),
                          "attempt {} of job {} was aborted without a failure", launch.attempt_number(),
                          launch.job_id());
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
  kernel_.check_invariant(has_failure, "attempt {} of job {} blames healthy workers: {}",
                          launch.attempt_number(), launch.job_id(), failure.error().message());
}

void CauseChecker::check_log_line(const std::string& line) const {
  constexpr std::string_view kPrefix = "worker health changed: worker_id=";
  if (!line.starts_with(kPrefix) || line.find(" health=quarantined") == std::string::npos) return;
  kernel_.count_branch("worker quarantined");
  const WorkerId worker_id{static_cast<uint32_t>(std::stoul(line.substr(kPrefix.size())))};
  kernel_.check_invariant(
      std::ranges::any_of(faults_, [&](const Fault& fault) { return fault.worker_ids.contains(worker_id); }),
      "a quarantine has no cause: {}", line);
}

bool CauseChecker::has_recent_failure(std::optional<WorkerId> worker_id) const {
  return std::ranges::any_of(faults_, [&](const Fault& fault) {
    return fault.severity == Severity::kFailure && kernel_.get_time() <= fault.end_time + kAbortLimit &&
           (!worker_id || fault.worker_ids.contains(*worker_id));
  });
}

}  // namespace lockstep::simulation
