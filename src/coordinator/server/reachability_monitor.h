// Finds a leader that the workers cannot reach, although they reach a standby (docs/formats/election.md).
#pragma once

#include "coordinator/core/coordinator_core.h"
#include "coordinator/server/coordinator_directory.h"

namespace lockstep::coordinator {

/// A leader that hears no worker cannot tell a partition from stopped workers, but a standby hears their
/// probes.
class ReachabilityMonitor {
 public:
  /// `get_core` returns nullptr on a standby.
  ReachabilityMonitor(EventLoop& loop, CoordinatorDirectory& directory,
                      std::function<const CoordinatorCore*()> get_core, Callback on_unreachable);

  /// Call on a standby.
  void record_probe(const proto::Datagram::LeaderProbe& probe);

 private:
  bool is_standby_preferable() const;

  CoordinatorDirectory& directory_;
  const std::function<const CoordinatorCore*()> get_core_;
  std::map<uint32_t, TimePoint> probe_times_;  ///< By worker.
  int confirming_check_count_ = 0;
  Timer timer_;
};

}  // namespace lockstep::coordinator
