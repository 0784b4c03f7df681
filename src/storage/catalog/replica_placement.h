// Chooses the workers that hold a block, so that no rack or range of worker IDs has all of its replicas.
#pragma once

#include <optional>
#include <span>

#include "common/identifiers.h"
#include "health/health_state.h"
#include "proto/storage_control.pb.h"

namespace lockstep::storage {

struct WorkerEntry {
  proto::WorkerAddress address;
  std::vector<std::string> labels;
  HealthState health = HealthState::kHealthy;
  bool has_inventory = false;
  bool is_full = false;
  bool has_failed_disk = false;
  uint64_t incarnation = 0;
  uint64_t disk_id = 0;
  uint64_t durable_omitted_count = 0;  ///< Of its paged-out replicas.

  WorkerId get_id() const { return {address.worker_id()}; }
};

struct TargetCriteria {
  uint32_t replication_factor = 0;
  size_t target_count = 0;
  std::vector<std::string> required_labels;
  std::vector<const WorkerEntry*> holders;   ///< They already have a replica.
  std::vector<uint32_t> avoided_worker_ids;  ///< Selected last, like quarantined and full workers.
  std::vector<uint32_t> failed_worker_ids;   ///< Selected after all others.
  /// Selects the replica set of this worker. Without it, consecutive selections rotate through all sets.
  std::optional<WorkerId> first_worker_id;
  /// Selects the distances between the members of the set. Any value is valid, and 0 gives equal ones.
  uint32_t layout_index = 0;
  /// Ignores the members of that set, and selects one of its orders of substitutes. Any value is valid.
  std::optional<uint32_t> substitute_index;
};

/// Returns up to `criteria.target_count` workers of `ring`, which is sorted by worker ID, best first.
/// They and `criteria.holders` are in distinct failure domains.
///
/// The replica set of `first_index` is that worker and those at about equal distances around the ring. A
/// member is replaced only by a worker that is healthier, in another rack or farther from the other replicas.
std::vector<const WorkerEntry*> select_replica_targets(std::span<const WorkerEntry* const> ring,
                                                       size_t first_index, const TargetCriteria& criteria);

/// Returns up to `replication_factor` of `holders` in distinct failure domains, without the most redundant.
std::vector<const WorkerEntry*> remove_surplus_holders(std::vector<const WorkerEntry*> holders,
                                                       uint32_t replication_factor);

}  // namespace lockstep::storage
