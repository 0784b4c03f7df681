// Finds a standby that reaches more workers than the leader (docs/formats/election.md).
#pragma once

#include "coordinator/core/coordinator_core.h"
#include "coordinator/core/membership/worker_reachability.h"
#include "coordinator/server/coordinator_directory.h"

namespace lockstep::coordinator {

struct ReachabilityCallbacks {
  std::function<const CoordinatorCore*()> get_core;  ///< Returns nullptr on a standby.
  std::function<void(const proto::WorkerAddress&, const proto::Datagram&)> send_datagram;
  std::function<void(const std::string& standby_address)> on_standby_preferable;
};

/// A leader cannot tell a partition from stopped workers, but a standby hears their probes.
class ReachabilityMonitor {
 public:
  ReachabilityMonitor(EventLoop& loop, MetadataStore& store, CoordinatorDirectory& directory,
                      ReachabilityCallbacks callbacks);

  /// Call on a standby. Returns the answer.
  std::optional<proto::Datagram> handle_datagram(const proto::Datagram& datagram) {
    return reachability_.handle_datagram(datagram, Clock::now());
  }

 private:
  /// Probes the workers that the leader has not declared lost.
  void probe_live_workers();
  void compare_with_standbys();

  MetadataStore& store_;
  CoordinatorDirectory& directory_;
  const ReachabilityCallbacks callbacks_;
  WorkerReachability reachability_;
  bool is_reading_workers_ = false;
  StandbyComparison comparison_;
  Timer timer_;
};

}  // namespace lockstep::coordinator
