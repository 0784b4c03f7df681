// Selects the witnesses that a worker asks when it has no leader (docs/failure-detection.md).
#pragma once

#include <map>
#include <optional>
#include <set>

#include "common/identifiers.h"
#include "proto/health.pb.h"

namespace lockstep::coordinator {

class WitnessTable {
 public:
  /// Call for each worker that is not lost, and again for each of its registrations.
  void add_worker(const proto::WorkerAddress& address);
  void remove_worker(WorkerId worker_id);
  /// Returns the witnesses of an added worker, unless no worker has changed since the previous call.
  std::optional<proto::WitnessList> take_update(WorkerId worker_id);

 private:
  std::map<WorkerId, proto::WorkerAddress> addresses_;
  std::set<WorkerId> updated_worker_ids_;
};

}  // namespace lockstep::coordinator
