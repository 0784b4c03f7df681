#include "coordinator/server/reachability_monitor.h"

#include "coordinator/core/cluster_view.h"
#include "coordinator/core/records/record_keys.h"
#include "coordinator/core/records/record_snapshot.h"
#include "proto/records.pb.h"

namespace lockstep::coordinator {
namespace {

constexpr Duration kCheckInterval = std::chrono::milliseconds(500);

}  // namespace

ReachabilityMonitor::ReachabilityMonitor(EventLoop& loop, MetadataStore& store,
                                         CoordinatorDirectory& directory, ReachabilityCallbacks callbacks)
    : store_(store), directory_(directory), callbacks_(std::move(callbacks)), timer_(loop) {
  timer_.start_periodic(kCheckInterval, [this] {
    directory_.set_reachable_worker_count(reachability_.count_reachable_workers(Clock::now()));
    if (callbacks_.get_core() != nullptr) return compare_with_standbys();
    comparison_ = {};
    if (reachability_.count_cut_off_workers(Clock::now()) > 0) probe_live_workers();
  });
}

void ReachabilityMonitor::probe_live_workers() {
  if (std::exchange(is_reading_workers_, true)) return;
  store_.read_prefix(kWorkerKeyPrefix, [this](Result<MetadataSnapshot> snapshot) {
    is_reading_workers_ = false;
    const Result<RecordSnapshot> records =
        snapshot.ok() ? RecordSnapshot::decode(*snapshot) : snapshot.status();
    if (!records.ok()) return;
    for (const std::string& key : records->list_keys(kWorkerKeyPrefix)) {
      proto::WorkerRecord worker;
      if (!records->parse_record(key, worker).ok() || worker.is_lost()) continue;
      if (const auto probe = reachability_.make_probe(worker.address().worker_id(), Clock::now()))
        callbacks_.send_datagram(worker.address(), *probe);
    }
  });
}

void ReachabilityMonitor::compare_with_standbys() {
  proto::ClusterInfo info;
  directory_.describe_coordinators(info);
  const proto::CoordinatorInfo best =
      *std::ranges::max_element(info.coordinators(), {}, [](const proto::CoordinatorInfo& coordinator) {
        return std::pair(!coordinator.is_leader(), coordinator.reachable_worker_count());
      });
  StandbyComparison::WorkerCounts counts;
  if (!best.is_leader() && best.reachable_worker_count() > 0) {
    const proto::ClusterInfo cluster = callbacks_.get_core()->get_view().describe_cluster();
    counts = {best.reachable_worker_count(),
              static_cast<uint32_t>(cluster.metrics().at("lockstep_live_workers")),
              static_cast<uint64_t>(cluster.metrics().at("lockstep_worker_returns_total"))};
  }
  if (!comparison_.add_sample(counts)) return;
  reachability_.record_resignation(counts.live_count, Clock::now());
  callbacks_.on_standby_preferable(best.address());
}

}  // namespace lockstep::coordinator
