#include "coordinator/core/gangs/gang_health_monitor.h"

#include "common/rank_resources.h"

namespace lockstep::coordinator {
namespace {

constexpr size_t kTestedSpareCount = 8;
/// Each test writes to the disks, so a reservation that lasts for longer than a minute is tested less often.
constexpr uint32_t kFrequentTestCount = 24;
constexpr Duration kLongReservationTestInterval = std::chrono::seconds(20);

/// A slow disk does not delay the ranks, because replicas avoid it.
bool delays_ranks(proto::WorkerDefect defect) {
  return defect == proto::WORKER_DEFECT_SLOW_PROCESSOR || defect == proto::WORKER_DEFECT_PACKET_LOSS ||
         defect == proto::WORKER_DEFECT_SLOW_LINK;
}

}  // namespace

void GangHealthMonitor::set_reservation_testing(bool is_enabled) {
  if (!is_enabled) {
    reservation_test_.cancel();
  } else if (!reservation_test_.is_pending()) {
    test_reservation(0);
  }
}

void GangHealthMonitor::test_reservation(uint32_t test_count) {
  std::vector<WorkerId> worker_ids = context_.scheduler.list_reservation_workers(key_, kTestedSpareCount);
  Duration delay = kProbeInterval;
  if (!worker_ids.empty()) {
    context_.health_service.get_tester().test_group(std::move(worker_ids), /*measures_machines=*/true);
    delay = ++test_count < kFrequentTestCount ? kWorkerTestInterval : kLongReservationTestInterval;
  }
  reservation_test_.start(delay, [this, test_count] { test_reservation(test_count); });
}

void GangHealthMonitor::start_attempt(std::vector<WorkerSlots> nodes) {
  reservation_test_.cancel();
  nodes_ = std::move(nodes);
  has_progress_reports_ = false;
  if (!spec_.replaces_stragglers()) return;
  detector_.emplace(context_.clock.get_active_time());
  for (const WorkerSlots& node : nodes_)
    detector_->record_initial_finding(context_.health.get_finding(node.worker_id));
  std::map<std::string_view, std::vector<WorkerId>> workers_by_host;
  for (const WorkerSlots& node : nodes_)
    workers_by_host[context_.membership.get_address(node.worker_id).host()].push_back(node.worker_id);
  workers_with_own_host_.clear();
  for (const auto& [host, worker_ids] : workers_by_host) {
    if (worker_ids.size() == 1) workers_with_own_host_.insert(worker_ids.front());
  }
}

void GangHealthMonitor::record_work(WorkerId worker_id, const proto::WorkReport& report) {
  if (detector_)
    detector_->record_work(worker_id, report, /*shares_host=*/!workers_with_own_host_.contains(worker_id));
}

std::optional<Finding> GangHealthMonitor::record_progress(WorkerId worker_id,
                                                          const proto::Progress& progress) {
  if (worker_id != nodes_.front().worker_id) return std::nullopt;  // The nodes need not be at the same count.
  has_progress_reports_ = true;
  if (!detector_ || !detector_->record_progress(progress.completed_count(), progress.total_count(),
                                                context_.clock.get_active_time()))
    return std::nullopt;
  return evaluate_stragglers();
}

std::optional<Finding> GangHealthMonitor::record_checkpoint(uint64_t round) {
  if (!detector_) return std::nullopt;
  if (!has_progress_reports_) detector_->record_progress(round, 0, context_.clock.get_active_time());
  detector_->record_checkpoint();
  return evaluate_stragglers();
}

std::optional<Finding> GangHealthMonitor::evaluate_stragglers() {
  if (context_.is_recovering) return std::nullopt;
  const Duration now = context_.clock.get_active_time();
  for (Finding& finding : detector_->find_slow_processors())
    context_.health.record_finding(std::move(finding), now);

  std::vector<WorkerId> worker_ids;
  std::vector<Finding> stragglers;
  uint64_t rank_count = 0;
  uint64_t usable_rank_count = context_.scheduler.count_spare_ranks(key_.job_id, get_rank_resources(spec_));
  for (const WorkerSlots& node : nodes_) {
    worker_ids.push_back(node.worker_id);
    rank_count += node.slot_count;
    if (Finding finding = context_.health.get_finding(node.worker_id); delays_ranks(finding.defect)) {
      stragglers.push_back(std::move(finding));
    } else if (context_.scheduler.accepts_work(node.worker_id)) {
      usable_rank_count += node.slot_count;
    }
  }
  if (detector_->take_link_test_request(now))
    context_.health_service.get_tester().test_group(worker_ids, /*measures_machines=*/false);

  if (usable_rank_count < (spec_.minimum_rank_count() > 0 ? spec_.minimum_rank_count() : rank_count))
    return std::nullopt;
  const double capacity_ratio =
      std::min(static_cast<double>(usable_rank_count) / static_cast<double>(rank_count), 1.0);
  if (!detector_->should_restart(stragglers, capacity_ratio, now) ||
      context_.scheduler.has_demand_before_retry(key_.job_id, worker_ids))
    return std::nullopt;
  return std::ranges::max(stragglers, {}, &Finding::defect);
}

}  // namespace lockstep::coordinator
