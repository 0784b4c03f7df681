#include "health/worker_health.h"

#include <algorithm>
#include <ranges>

namespace lockstep {
namespace {

using namespace std::chrono_literals;

constexpr Duration kInitialBackoff = 20s;
constexpr uint32_t kMaximumBackoffExponent = 6;
/// A failure, pause or finding within this time of the previous one is a repetition.
constexpr Duration kRepetitionWindow = 10min;
/// Pauses of many workers within this time indicate an overload.
constexpr Duration kOverloadWindow = 60s;
constexpr size_t kWorkersPerQuarantine = 10;
constexpr size_t kMaximumReasonSizeBytes = 300;

/// The text of a failure can be long, and need not be UTF-8.
std::string sanitize_reason(std::string_view reason) {
  std::string text(reason.substr(0, kMaximumReasonSizeBytes));
  std::ranges::replace_if(
      text, [](char character) { return character < ' ' || character > '~'; }, '?');
  return text;
}

uint32_t increase_exponent(uint32_t exponent) { return std::min(exponent + 1, kMaximumBackoffExponent); }

}  // namespace

const char* get_health_name(HealthState state) {
  constexpr const char* kNames[] = {"healthy", "degraded", "quarantined"};
  return kNames[static_cast<size_t>(state)];
}

WorkerHealth::WorkerHealth(const HealthTimeouts& timeouts)
    : timeouts_(timeouts),
      links_([this](WorkerId worker_id) { return is_live(worker_id); },
             std::bind_front(&WorkerHealth::was_live_after, this)) {}

void WorkerHealth::set_worker_live(WorkerId worker_id, bool is_live, Duration now) {
  const bool was_silent = workers_.contains(worker_id) && !workers_.at(worker_id).is_live;
  Worker& worker = workers_[worker_id];
  worker.is_live = is_live;
  worker.is_lost &= !is_live;
  if (is_live && was_silent) worker.return_time = now;
}

void WorkerHealth::record_activity(WorkerId worker_id, Duration now) {
  workers_[worker_id].activity_time = now;
}

bool WorkerHealth::was_live_after(WorkerId worker_id, Duration time) const {
  const Worker& worker = workers_.at(worker_id);
  return worker.activity_time.value_or(Duration::max()) > time && worker.return_time < time;
}

void WorkerHealth::record_worker_lost(WorkerId worker_id) {
  workers_[worker_id].is_live = false;
  workers_[worker_id].is_lost = true;
  links_.remove_worker(worker_id);
}

bool WorkerHealth::is_live(WorkerId worker_id) const {
  return workers_.contains(worker_id) && workers_.at(worker_id).is_live;
}

void WorkerHealth::record_report(WorkerId worker_id, const proto::HealthReport& report, Duration now) {
  for (const proto::LinkReport& link : report.links()) {
    const WorkerId peer_id{link.peer().worker_id()};
    if (peer_id != worker_id &&
        (link.state() == proto::LINK_STATE_REACHABLE || !explains_bad_links(peer_id, now)))
      links_.record_report(worker_id, link, now);
  }
  for (const proto::LinkMeasurement& measurement : report.link_measurements()) {
    if (is_live({measurement.peer_worker_id()})) links_.record_measurement(worker_id, measurement, now);
  }
  machines_.record_report(worker_id, report.machine(), now);
  if (const Duration pause = from_seconds(report.machine().pause_seconds());
      pause >= timeouts_.get_suspicion_timeout())
    record_pause(worker_id, pause, now);
}

bool WorkerHealth::explains_bad_links(WorkerId worker_id, Duration now) const {
  return !is_live(worker_id) || workers_.at(worker_id).return_time > now - timeouts_.worker_timeout;
}

void WorkerHealth::record_link_failure(WorkerId reporter_id, WorkerId peer_id, Duration now) {
  if (!explains_bad_links(reporter_id, now) && !explains_bad_links(peer_id, now))
    links_.record_failure(reporter_id, peer_id, now);
}

void WorkerHealth::record_failure(WorkerId worker_id, std::string_view reason, Duration now) {
  const std::string text = sanitize_reason(reason);
  record_finding({worker_id, proto::WORKER_DEFECT_FAILURE, text}, now);
  count_incident(worker_id, text, now);
}

void WorkerHealth::record_pause(WorkerId worker_id, Duration duration, Duration now) {
  workers_[worker_id].pause_time = now;
  const size_t paused_count = std::ranges::count_if(std::views::values(workers_), [&](const Worker& worker) {
    return worker.pause_time > now - kOverloadWindow;
  });
  if (paused_count > std::max<size_t>(1, workers_.size() / kWorkersPerQuarantine)) return;
  count_incident(worker_id, fmt::format("it was paused for {:.1f} s", to_seconds(duration)), now);
}

void WorkerHealth::count_incident(WorkerId worker_id, std::string_view reason, Duration now) {
  std::optional<Duration>& incident_time = workers_[worker_id].incident_time;
  // One fault is reported by several detectors and attempts.
  if (incident_time > now - timeouts_.link_timeout) return;
  if (std::exchange(incident_time, now) > now - kRepetitionWindow) {
    record_finding({worker_id, proto::WORKER_DEFECT_REPEATED_FAILURES,
                    fmt::format("it fails or pauses repeatedly; most recently, {}", reason)},
                   now);
  }
}

void WorkerHealth::record_program_failure(WorkerId worker_id, JobId job_id, Duration now) {
  // One job's failure may be random.
  std::optional<JobId>& failed_job_id = workers_[worker_id].failed_job_id;
  if (!failed_job_id) failed_job_id = job_id;
  if (*failed_job_id == job_id) return;
  record_failure(worker_id,
                 fmt::format("the programs of jobs {} and {} failed on it and succeeded elsewhere",
                             *failed_job_id, job_id),
                 now);
}

void WorkerHealth::record_program_success(WorkerId worker_id) { workers_[worker_id].failed_job_id.reset(); }

void WorkerHealth::record_finding(Finding finding, Duration now) {
  Worker& worker = workers_[finding.worker_id];
  if (worker.held_finding.defect == proto::WORKER_DEFECT_NONE) {
    const bool is_repetition = worker.release_time > now - kRepetitionWindow;
    worker.backoff_exponent = is_repetition ? increase_exponent(worker.backoff_exponent) : 0;
  }
  // A lesser defect does not prolong a quarantine, but replaces it when the backoff has elapsed.
  if (finding.defect < worker.held_finding.defect && !worker.is_release_due(now)) return;
  worker.has_record_changed |= finding.defect != worker.held_finding.defect;
  worker.held_finding = std::move(finding);
  worker.evidence_time = now;
}

void WorkerHealth::record_defect_report(WorkerId worker_id, const std::string& user,
                                        std::string_view reason) {
  defect_reports_[worker_id].set_user(user);
  defect_reports_[worker_id].set_reason(sanitize_reason(reason));
  workers_[worker_id].has_record_changed = true;
}

void WorkerHealth::remove_defect_report(WorkerId worker_id) {
  if (defect_reports_.erase(worker_id) > 0) workers_.at(worker_id).has_record_changed = true;
}

bool WorkerHealth::Worker::is_release_due(Duration now) const {
  return held_finding.defect != proto::WORKER_DEFECT_NONE &&
         now - evidence_time >= kInitialBackoff * (1 << backoff_exponent);
}

std::vector<WorkerId> WorkerHealth::list_release_candidates(Duration now) const {
  std::vector<WorkerId> worker_ids;
  for (const auto& [worker_id, worker] : workers_) {
    if (worker.is_live && worker.is_release_due(now)) worker_ids.push_back(worker_id);
  }
  return worker_ids;
}

void WorkerHealth::record_release_test(WorkerId worker_id, Duration now) {
  Worker& worker = workers_.at(worker_id);
  worker.has_record_changed = true;
  if (worker.is_release_due(now)) {
    worker.held_finding = {};
    worker.release_time = now;
  } else {
    worker.evidence_time = now;
    worker.backoff_exponent = increase_exponent(worker.backoff_exponent);
  }
}

void WorkerHealth::update_findings(Duration now) {
  for (Finding& finding : machines_.find_defects(now)) record_finding(std::move(finding), now);
  const std::vector<Finding> link_findings = links_.find_defects(now);
  for (const Finding& finding : link_findings) {
    // These two do not establish that the worker is at fault, so they end with their evidence.
    if (finding.defect == proto::WORKER_DEFECT_SILENT_LINKS ||
        finding.defect == proto::WORKER_DEFECT_FAILED_LINK)
      continue;
    record_finding(
        {finding.worker_id, std::min(finding.defect, proto::WORKER_DEFECT_FAILED_LINKS), finding.reason},
        now);
  }
  for (auto& [worker_id, worker] : workers_) worker.finding = worker.held_finding;
  for (const Finding& finding : link_findings) {
    Worker& worker = workers_.at(finding.worker_id);
    if (finding.defect > worker.finding.defect) worker.finding = finding;
    if (finding.defect == proto::WORKER_DEFECT_SILENT_LINKS) worker.evidence_time = now;
  }
  for (const auto& [worker_id, report] : defect_reports_)
    workers_.at(worker_id).finding = {worker_id, proto::WORKER_DEFECT_WRONG_ARITHMETIC, report.reason()};
}

std::set<WorkerId> WorkerHealth::select_quarantined_workers() const {
  std::vector<std::tuple<proto::WorkerDefect, HealthState, WorkerId>> candidates;
  for (const auto& [worker_id, worker] : workers_) {
    if (!worker.is_lost && worker.finding.defect >= proto::WORKER_DEFECT_REPEATED_FAILURES &&
        !defect_reports_.contains(worker_id))
      candidates.emplace_back(worker.finding.defect, worker.condition.state, worker_id);
  }
  std::ranges::sort(candidates, std::greater());
  candidates.resize(
      std::min(candidates.size(), (workers_.size() + kWorkersPerQuarantine - 1) / kWorkersPerQuarantine));
  std::set<WorkerId> worker_ids;
  for (const auto& [defect, state, worker_id] : candidates) worker_ids.insert(worker_id);
  return worker_ids;
}

std::vector<WorkerId> WorkerHealth::update_conditions(Duration now) {
  update_findings(now);
  const std::set<WorkerId> quarantined_ids = select_quarantined_workers();
  std::vector<WorkerId> changed_ids;
  for (auto& [worker_id, worker] : workers_) {
    WorkerCondition condition{.severity = static_cast<uint32_t>(worker.finding.defect)};
    if (quarantined_ids.contains(worker_id) || defect_reports_.contains(worker_id)) {
      condition.state = HealthState::kQuarantined;
      condition.is_unreachable = worker.finding.defect >= proto::WORKER_DEFECT_UNREACHABLE;
    } else if (condition.severity > 0) {
      condition.state = HealthState::kDegraded;
    }
    if (worker.has_record_changed || worker.condition != condition) changed_ids.push_back(worker_id);
    worker.has_record_changed = false;
    worker.condition = condition;
  }
  return changed_ids;
}

WorkerCondition WorkerHealth::get_condition(WorkerId worker_id) const {
  return workers_.contains(worker_id) ? workers_.at(worker_id).condition : WorkerCondition{};
}

Finding WorkerHealth::get_finding(WorkerId worker_id) const {
  return workers_.contains(worker_id) ? workers_.at(worker_id).finding : Finding{};
}

std::optional<proto::WorkerHealthRecord> WorkerHealth::make_record(WorkerId worker_id) const {
  const Worker& worker = workers_.at(worker_id);
  const auto report = defect_reports_.find(worker_id);
  if (worker.held_finding.defect == proto::WORKER_DEFECT_NONE && report == defect_reports_.end())
    return std::nullopt;
  proto::WorkerHealthRecord record;
  if (report != defect_reports_.end()) *record.mutable_defect_report() = report->second;
  record.set_worker_id(worker_id.value);
  record.set_defect(worker.held_finding.defect);
  record.set_reason(worker.held_finding.reason);
  record.set_backoff_exponent(worker.backoff_exponent);
  return record;
}

void WorkerHealth::restore_record(const proto::WorkerHealthRecord& record, Duration now) {
  const WorkerId worker_id{record.worker_id()};
  Worker& worker = workers_[worker_id];
  worker.held_finding = {worker_id, record.defect(), record.reason()};
  worker.evidence_time = now;
  worker.backoff_exponent = std::min(record.backoff_exponent(), kMaximumBackoffExponent);
  if (record.has_defect_report()) defect_reports_[worker_id] = record.defect_report();
}

}  // namespace lockstep
