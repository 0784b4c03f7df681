#include "coordinator/core/membership/health_service.h"

#include "coordinator/core/core_context.h"
#include "coordinator/core/records/record_keys.h"

namespace lockstep::coordinator {
namespace {

/// The reports of all users quarantine a tenth of the workers, and those of one user half as many.
constexpr size_t kWorkersPerDefectReport = 10;
constexpr size_t kWorkersPerUserDefectReport = 2 * kWorkersPerDefectReport;

bool can_substitute(const proto::WorkerRecord& substitute, const proto::WorkerRecord& worker) {
  return substitute.slot_count() > 0 && (substitute.gpu_count() > 0 || worker.gpu_count() == 0) &&
         std::ranges::all_of(worker.labels(), [&](const std::string& label) {
           return std::ranges::count(substitute.labels(), label) > 0;
         });
}

}  // namespace

HealthService::HealthService(CoreContext& context)
    : context_(context),
      tester_(context.clock, context.membership, context.attempts),
      evaluation_(context.clock) {}

Status HealthService::load_records(const RecordSnapshot& snapshot) {
  for (const std::string& key : snapshot.list_keys(kHealthKeyPrefix)) {
    proto::WorkerHealthRecord record;
    LOCKSTEP_RETURN_IF_ERROR(snapshot.parse_record(key, record));
    context_.health.restore_record(record, context_.clock.get_active_time());
    recorded_workers_.insert({record.worker_id()});
  }
  request_evaluation();
  return {};
}

void HealthService::handle_report(WorkerId worker_id, proto::HealthReport report) {
  if (report.has_machine()) {
    proto::MachineReport& machine = *report.mutable_machine();
    if (!tester_.was_idle(worker_id)) {
      machine.clear_cpu_share();
      machine.clear_cpu_operations_per_second();
    }
    if (context_.membership.has_recent_correlated_silence()) machine.clear_pause_seconds();
  }
  // A worker keeps probing the previous address of a restarted peer.
  const auto has_previous_address = [&membership = context_.membership](const proto::LinkReport& link) {
    if (!membership.is_known({link.peer().worker_id()})) return true;
    const proto::WorkerAddress& address = membership.get_address({link.peer().worker_id()});
    return link.peer().host() != address.host() || link.peer().gang_port() != address.gang_port();
  };
  auto& links = *report.mutable_links();
  links.erase(std::remove_if(links.begin(), links.end(), has_previous_address), links.end());
  context_.health.record_report(worker_id, report, context_.clock.get_active_time());
  if (tester_.is_release_test(worker_id, report.finished_test_id()))
    finished_release_tests_[worker_id] = context_.clock.get_active_time();
}

void HealthService::attribute_failure(const proto::Failure& failure, WorkerId reporter_id) {
  const WorkerId peer_id{failure.suspect_worker_id()};
  const proto::AbortCause::Kind kind = failure.cause().kind();
  if (!context_.membership.is_known(peer_id) || context_.membership.is_lost(peer_id) ||
      kind == proto::AbortCause::KIND_ATTEMPT_ENDED)
    return;
  if (peer_id == reporter_id || !context_.membership.is_known(reporter_id))
    return record_worker_failure(peer_id, failure.error().message());
  context_.health.record_link_failure(reporter_id, peer_id, context_.clock.get_active_time());
  // Further links show which end is at fault.
  for (const WorkerId worker_id : {reporter_id, peer_id})
    tester_.probe_healthy_peers(worker_id, context_.health);
  request_evaluation();
}

void HealthService::record_worker_failure(WorkerId worker_id, std::string_view reason) {
  context_.health.record_failure(worker_id, reason, context_.clock.get_active_time());
  request_evaluation();
}

void HealthService::record_full_disk(WorkerId worker_id) {
  constexpr double kMaximumFullFraction = 0.1;
  const auto worker_count = static_cast<double>(context_.membership.list_live_workers().size());
  const double full_count = context_.catalog->get_metrics().at("lockstep_storage_low_space_workers");
  if (full_count > std::max(1.0, kMaximumFullFraction * worker_count)) return;
  context_.health.record_finding({worker_id, proto::WORKER_DEFECT_FAILURE, "its disk is full"},
                                 context_.clock.get_active_time());
  request_evaluation();
}

Status HealthService::quarantine_defective_worker(WorkerId worker_id, const std::string& user,
                                                  std::string_view reason) {
  const std::map<WorkerId, proto::DefectReport>& reports = context_.health.get_defect_reports();
  if (reports.contains(worker_id)) return {};
  const Status status = check_defect_report(worker_id, user);
  if (!status.ok()) {
    context_.outbox.add_log_line(fmt::format("defect report ignored: worker_id={} reason={:?} limit={:?}",
                                             worker_id, reason, status.message()));
    return status;
  }
  context_.health.record_defect_report(worker_id, user, reason);
  publish_changes();
  return {};
}

Status HealthService::check_defect_report(WorkerId worker_id, const std::string& user) const {
  const std::map<WorkerId, proto::DefectReport>& reports = context_.health.get_defect_reports();
  // A new leader may not yet have heard most workers.
  std::vector<WorkerId> worker_ids = context_.membership.list_live_workers();
  std::ranges::copy(context_.membership.list_suspect_workers(), std::back_inserter(worker_ids));
  const size_t user_report_count =
      std::ranges::count_if(reports, [&](const auto& entry) { return entry.second.user() == user; });
  if (user_report_count * kWorkersPerUserDefectReport >= worker_ids.size()) {
    return make_error(ErrorCode::kResourceExhausted,
                      "the jobs of user {} have already quarantined {} of {} workers", user,
                      user_report_count, worker_ids.size());
  }
  if (reports.size() * kWorkersPerDefectReport >= worker_ids.size()) {
    return make_error(ErrorCode::kResourceExhausted, "jobs have already quarantined {} of {} workers",
                      reports.size(), worker_ids.size());
  }
  if (!context_.membership.is_known(worker_id)) return {ErrorCode::kNotFound, "it is unknown"};
  const proto::WorkerRecord& record = context_.membership.get_record(worker_id);
  const bool has_substitute = std::ranges::any_of(worker_ids, [&](WorkerId other_id) {
    return other_id != worker_id && !reports.contains(other_id) &&
           can_substitute(context_.membership.get_record(other_id), record);
  });
  if (has_substitute) return {};
  return {ErrorCode::kResourceExhausted, "no other worker could run its kind of work"};
}

Status HealthService::release_worker(WorkerId worker_id) {
  if (!context_.membership.is_known(worker_id))
    return make_error(ErrorCode::kNotFound, "worker {} is unknown", worker_id);
  context_.health.remove_defect_report(worker_id);
  publish_changes();
  return {};
}

void HealthService::request_evaluation() {
  evaluation_.start({}, [this] { evaluate_evidence(); });
}

void HealthService::evaluate_evidence() {
  WorkerHealth& health = context_.health;
  const Duration now = context_.clock.get_active_time();
  publish_changes();
  const size_t evaluated_count = std::erase_if(finished_release_tests_, [&](const auto& entry) {
    if (now - entry.second < kMachineEvaluationDelay) return false;
    health.record_release_test(entry.first, now);
    return true;
  });
  if (evaluated_count > 0) publish_changes();
  for (const WorkerId worker_id : health.list_release_candidates(now))
    tester_.test_for_release(worker_id, health);
  // A worker would otherwise forget a link that no attempt uses, and the evidence would expire.
  for (const auto& [worker_id, peer_ids] : health.list_unreachable_links())
    tester_.probe_links(worker_id, peer_ids);
  evaluation_.start(kProbeInterval, [this] { evaluate_evidence(); });
}

void HealthService::publish_changes() {
  for (const WorkerId worker_id : context_.health.update_conditions(context_.clock.get_active_time())) {
    context_.membership.publish_health(worker_id);
    write_record(worker_id);
    context_.outbox.add_log_line(fmt::format("worker health changed: worker_id={} health={} reason={:?}",
                                             worker_id,
                                             get_health_name(context_.health.get_condition(worker_id).state),
                                             context_.health.get_finding(worker_id).reason));
  }
}

void HealthService::write_record(WorkerId worker_id) {
  if (const auto record = context_.health.make_record(worker_id)) {
    context_.writer.put_record(make_health_key(worker_id), *record);
    recorded_workers_.insert(worker_id);
  } else if (recorded_workers_.erase(worker_id) > 0) {
    context_.writer.delete_record(make_health_key(worker_id));
  }
}

}  // namespace lockstep::coordinator
