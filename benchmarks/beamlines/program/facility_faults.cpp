#include "beamlines/program/facility_faults.h"

#include <csignal>

#include "beamlines/program/unix_sleep.h"
#include "load/distributions.h"

namespace lockstep::ptycho {
namespace {

constexpr double kOutageSeconds = 5;
/// How long before the leader reports it a fault is assumed to have occurred.
constexpr double kDetectionSeconds = 4;

Result<std::vector<FacilityFault>> observe_faults(Client& client, double end_time) {
  std::vector<FacilityFault> faults;
  std::map<std::string, double> previous_metrics;
  while (get_unix_time() < end_time) {
    LOCKSTEP_ASSIGN_OR_RETURN(ClusterInfo cluster, client.get_cluster());
    for (const auto& [metric, kind] : {std::pair("lockstep_worker_losses_total", "lost_worker"),
                                       std::pair("lockstep_leader_epoch", "election")}) {
      if (!previous_metrics.empty() && cluster.metrics[metric] > previous_metrics[metric])
        faults.push_back({kind, get_unix_time() - kDetectionSeconds});
    }
    previous_metrics = std::move(cluster.metrics);
    LOCKSTEP_RETURN_IF_ERROR(sleep_until_time(get_unix_time() + 1));
  }
  return faults;
}

Result<FacilityFault> inject_fault(const ClusterSession& session, load::RandomEngine& random) {
  constexpr std::string_view kKinds[] = {"killed_worker", "paused_worker", "killed_leader"};
  const std::string_view kind = kKinds[random() % std::size(kKinds)];
  LOCKSTEP_ASSIGN_OR_RETURN(const ClusterInfo cluster, session.client->get_cluster());
  std::vector<int> pids;
  for (const CoordinatorInfo& coordinator : cluster.coordinators) {
    if (kind == "killed_leader" && coordinator.is_leader && coordinator.pid != 0)
      pids.push_back(static_cast<int>(coordinator.pid));
  }
  for (const WorkerInfo& worker : cluster.workers) {
    // Frames in transit to a gateway that fails are lost by design.
    if (kind != "killed_leader" && worker.labels.empty() && worker.pid != 0 && worker.state == "live")
      pids.push_back(static_cast<int>(worker.pid));
  }
  if (pids.empty())
    return make_error(ErrorCode::kFailedPrecondition, "no node is available for the fault {}", kind);
  const int pid = pids[random() % pids.size()];
  const FacilityFault fault{std::string(kind), get_unix_time()};
  if (::kill(pid, kind == "paused_worker" ? SIGSTOP : SIGKILL) != 0)
    return make_errno_error("cannot signal a node");
  const Status status = sleep_until_time(fault.time + kOutageSeconds);
  if (kind == "paused_worker") ::kill(pid, SIGCONT);
  LOCKSTEP_RETURN_IF_ERROR(status);
  LOCKSTEP_RETURN_IF_ERROR(start_local_cluster(session.temporary_cluster->get_directory()).status());
  return fault;
}

}  // namespace

Result<std::vector<FacilityFault>> run_faults(const ClusterSession& session, const FacilityOptions& options,
                                              double start_time) {
  if (!session.temporary_cluster)
    return observe_faults(*session.client, start_time + options.duration_seconds);
  std::vector<FacilityFault> faults;
  load::RandomEngine random(options.seed);
  const double interval_seconds = options.fault_interval_seconds;
  for (double seconds = interval_seconds / 2; interval_seconds > 0 && seconds < options.duration_seconds;
       seconds += interval_seconds) {
    LOCKSTEP_RETURN_IF_ERROR(sleep_until_time(start_time + seconds));
    LOCKSTEP_ASSIGN_OR_RETURN(faults.emplace_back(), inject_fault(session, random));
  }
  return faults;
}

}  // namespace lockstep::ptycho
