// The catalog's connected workers, their outgoing commands and the choice of replica targets.
#pragma once

#include <map>
#include <set>
#include <unordered_map>
#include <utility>

#include "lockstep/status.h"
#include "storage/catalog/replica_placement.h"

namespace lockstep::storage {

class WorkerTable {
 public:
  void connect_worker(const proto::WorkerAddress& address, std::vector<std::string> labels);
  void disconnect_worker(WorkerId worker_id);
  void complete_inventory(WorkerId worker_id, const wire::Inventory& last_page);
  /// The worker need not be connected.
  void set_health(WorkerId worker_id, HealthState health);
  void set_full(WorkerId worker_id, bool is_full) { workers_.at(worker_id).is_full = is_full; }
  void set_durable_omitted_count(WorkerId worker_id, uint64_t count) {
    workers_.at(worker_id).durable_omitted_count = count;
  }
  /// A worker whose `status` is an error gets no replicas. Returns whether that has changed.
  bool set_disk_status(WorkerId worker_id, const Status& status);
  const std::map<WorkerId, Status>& get_disk_errors() const { return disk_errors_; }
  /// Increases whenever a disk may have returned.
  uint64_t get_inventory_count() const { return inventory_count_; }
  /// Returns nullptr unless the worker is connected.
  const WorkerEntry* find_worker(WorkerId worker_id) const;

  const std::map<WorkerId, WorkerEntry>& get_workers() const { return workers_; }

  void set_draining(WorkerId worker_id, bool is_draining);
  bool is_draining(WorkerId worker_id) const { return draining_worker_ids_.contains(worker_id); }

  /// Applies select_replica_targets to the workers that have the required labels and are not draining.
  std::vector<const WorkerEntry*> select_targets(TargetCriteria criteria);

  /// Returns the next command to a connected worker, for the caller to extend.
  wire::WorkerStorageCommand& get_command(WorkerId worker_id) { return commands_[worker_id]; }
  std::map<WorkerId, wire::WorkerStorageCommand> take_commands() { return std::exchange(commands_, {}); }

 private:
  /// The eligible workers for one set of labels, by identifier.
  using Ring = std::vector<const WorkerEntry*>;

  const Ring& get_ring(const std::vector<std::string>& required_labels);

  std::map<WorkerId, WorkerEntry> workers_;
  std::unordered_map<WorkerId, const WorkerEntry*>
      worker_index_;  ///< Each change of a replica needs several.
  std::map<WorkerId, Status> disk_errors_;
  uint64_t inventory_count_ = 0;
  std::set<WorkerId> draining_worker_ids_;
  std::map<std::vector<std::string>, Ring> cached_rings_;
  std::map<WorkerId, HealthState> health_states_;
  uint32_t rotation_ = 0;  ///< The position of the next replica set, in units of 2^-32 of a ring.
  uint32_t rotation_count_ = 0;
  std::map<WorkerId, wire::WorkerStorageCommand> commands_;
};

}  // namespace lockstep::storage
