#include "coordinator/core/membership/health_service.h"

#include "coordinator/core/core_context.h"
#include "coordinator/core/records/record_keys.h"

namespace lockstep::coordinator {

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
