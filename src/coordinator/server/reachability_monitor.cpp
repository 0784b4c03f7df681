#include "coordinator/server/reachability_monitor.h"

#include "coordinator/core/cluster_view.h"

namespace lockstep::coordinator {
namespace {

constexpr Duration kCheckInterval = std::chrono::milliseconds(500);
constexpr Duration kProbeLifetime = std::chrono::milliseconds(1500);
/// Longer than the directory shows the probes that preceded an election.
constexpr int kRequiredCheckCount = 8;

}  // namespace

ReachabilityMonitor::ReachabilityMonitor(EventLoop& loop, CoordinatorDirectory& directory,
                                         std::function<const CoordinatorCore*()> get_core,
                                         Callback on_unreachable)
    : directory_(directory), get_core_(std::move(get_core)), timer_(loop) {
  timer_.start_periodic(kCheckInterval, [this, on_unreachable = std::move(on_unreachable)] {
    std::erase_if(probe_times_,
                  [now = Clock::now()](const auto& entry) { return now - entry.second > kProbeLifetime; });
    directory_.set_cut_off_worker_count(probe_times_.size());
    confirming_check_count_ = is_standby_preferable() ? confirming_check_count_ + 1 : 0;
    if (confirming_check_count_ == kRequiredCheckCount) on_unreachable();
  });
}

void ReachabilityMonitor::record_probe(const proto::Datagram::LeaderProbe& probe) {
  if (probe.is_cut_off()) probe_times_[probe.worker_id()] = Clock::now();
}

bool ReachabilityMonitor::is_standby_preferable() const {
  const CoordinatorCore* core = get_core_();
  if (core == nullptr) return false;
  proto::ClusterInfo info;
  directory_.describe_coordinators(info);
  return std::ranges::any_of(info.coordinators(), [&](const proto::CoordinatorInfo& coordinator) {
    return !coordinator.is_leader() && coordinator.cut_off_worker_count() > 0 &&
           coordinator.cut_off_worker_count() >
               core->get_view().describe_cluster().metrics().at("lockstep_live_workers");
  });
}

}  // namespace lockstep::coordinator
