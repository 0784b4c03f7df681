// The catalog's connected workers, their outgoing commands and the choice of replica targets.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <utility>

#include "common/identifiers.h"
#include "proto/storage_control.pb.h"

namespace lockstep::storage {

struct WorkerEntry {
  proto::WorkerAddress address;
  std::vector<std::string> labels;
  bool has_inventory = false;
  bool is_suspect = false;
  uint64_t incarnation = 0;
  uint64_t disk_id = 0;

  WorkerId get_id() const { return {address.worker_id()}; }
};

struct TargetCriteria {
  size_t count = 0;
  std::vector<std::string> required_labels;
  std::set<std::string> excluded_domains;
  std::vector<uint32_t> avoided_worker_ids;  ///< These and suspect workers are selected last.
  /// Selects this worker and its successors, so that it keeps using the same few connections. Without it,
  /// consecutive selections rotate through the workers.
  std::optional<WorkerId> first_worker_id;
};

class WorkerTable {
 public:
  void connect_worker(const proto::WorkerAddress& address, std::vector<std::string> labels);
  void disconnect_worker(WorkerId worker_id);
  void complete_inventory(WorkerId worker_id, const wire::Inventory& last_page);
  void set_suspect(WorkerId worker_id, bool is_suspect);
  /// Returns nullptr unless the worker is connected.
  const WorkerEntry* find_worker(WorkerId worker_id) const;

  void set_draining(WorkerId worker_id, bool is_draining);
  bool is_draining(WorkerId worker_id) const { return draining_worker_ids_.contains(worker_id); }

  /// Returns up to `criteria.count` workers in distinct failure domains. None of them is draining.
  std::vector<const WorkerEntry*> select_targets(TargetCriteria criteria);

  /// Returns the next command to a connected worker, for the caller to extend.
  wire::WorkerStorageCommand& get_command(WorkerId worker_id) { return commands_[worker_id]; }
  std::map<WorkerId, wire::WorkerStorageCommand> take_commands() { return std::exchange(commands_, {}); }

 private:
  /// The eligible workers for one set of labels, by identifier.
  struct Ring {
    std::vector<const WorkerEntry*> workers;
    size_t next_index = 0;
  };

  Ring& get_ring(const std::vector<std::string>& required_labels);

  std::map<WorkerId, WorkerEntry> workers_;
  std::set<WorkerId> draining_worker_ids_;
  std::map<std::vector<std::string>, Ring> cached_rings_;
  size_t selected_target_count_ = 0;
  std::map<WorkerId, wire::WorkerStorageCommand> commands_;
};

}  // namespace lockstep::storage
