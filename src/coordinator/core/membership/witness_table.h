// Selects the witnesses that a worker asks when it has no leader (docs/failure-detection.md).
#pragma once

#include <optional>
#include <unordered_map>
#include <vector>

#include "common/identifiers.h"
#include "proto/health.pb.h"

namespace lockstep::coordinator {

class WitnessTable {
 public:
  /// Call for each worker that is not lost, and again for each of its registrations.
  void add_worker(const proto::WorkerAddress& address);
  void remove_worker(WorkerId worker_id);
  /// Returns the witnesses of an added worker, unless its previous list is still a valid sample.
  std::optional<proto::WitnessList> take_update(WorkerId worker_id);

 private:
  struct Worker {
    proto::WorkerAddress address;
    uint64_t address_version = 0;
    std::optional<uint64_t> list_version;  ///< Absent until its connection has received `witness_ids`.
    std::vector<WorkerId> witness_ids;
  };

  bool is_list_current(const Worker& worker) const;

  std::unordered_map<WorkerId, Worker> workers_;
  std::vector<WorkerId> ring_;  ///< The sorted keys of `workers_`.
  uint64_t version_ = 0;        ///< Counts the changes of addresses, including additions and removals.
};

}  // namespace lockstep::coordinator
