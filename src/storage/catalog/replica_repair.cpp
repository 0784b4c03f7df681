#include "storage/catalog/replica_repair.h"

#include "storage/format/containers.h"

namespace lockstep::storage {
namespace {

/// Urgent copies may exceed it. Each worker also limits the rate of its copies.
constexpr size_t kMaximumConcurrentCopyCount = 256;
/// Bounds a call if the blocks find no target.
constexpr size_t kMaximumStepRepairCount = 1000;
constexpr Duration kRetryInterval = std::chrono::seconds(1);
/// A worker has this time for its next result, plus that of its largest copy at the minimum rate.
constexpr Duration kCopyResultTimeout = std::chrono::seconds(10);
constexpr double kMinimumCopyBytesPerSecond = 5e6;

}  // namespace

int select_first_source(BlockKey key, int source_count) {
  return static_cast<int>((key.unique_id >> 32) % source_count);
}

std::vector<const WorkerEntry*> ReplicaRepair::find_keepers(const BlockEntry& block, uint32_t factor) const {
  std::vector<const WorkerEntry*> holders;
  for (const ReplicaEntry& replica : block.replicas) {
    if (block.is_complete(replica) && replica.is_durable && !context_.workers.is_draining(replica.worker_id))
      holders.push_back(context_.workers.find_worker(replica.worker_id));
  }
  return remove_surplus_holders(std::move(holders), factor);
}

void ReplicaRepair::examine_block(BlockKey key) {
  const BlockEntry* block = blocks_.find_block(key);
  const BlockRequirement requirement = block ? blocks_.get_requirement(*block) : BlockRequirement();
  const uint32_t factor = requirement.policy.replication_factor;
  if (factor == 0) return forget_repair(key);

  const std::vector<const WorkerEntry*> keepers = find_keepers(*block, factor);
  if (keepers.size() < factor) {
    const Repair& repair = repairs_[key];
    if (requirement.is_urgent && !repair.is_backing_off) return start_copies(key, *block);
    // A new leader waits for the inventories of the other holders.
    const Duration earliest_time = requirement.is_urgent ? Duration() : context_.options.repair_delay;
    return schedule_repair(key, std::max(repair.due_time, earliest_time));
  }
  forget_repair(key);
  // The next leader may recover an open segment again, and then relies on its original replicas.
  if (block->is_open_segment) return;
  // Its writer may still be appending to another replica.
  if (block->is_provisional) return;
  // A worker that has registered again may have lost its replica.
  if (!std::ranges::all_of(keepers, &WorkerEntry::has_inventory)) return;
  for (const ReplicaEntry& replica : block->replicas) {
    if (std::ranges::find(keepers, replica.worker_id, &WorkerEntry::get_id) == keepers.end()) {
      blocks_.delete_replica(key, replica.worker_id);
    }
  }
}

void ReplicaRepair::start_due_copies() {
  for (size_t count = 0;
       count < kMaximumStepRepairCount && !schedule_.empty() && schedule_.begin()->first <= context_.uptime &&
       copies_in_flight_.size() < kMaximumConcurrentCopyCount;
       ++count) {
    const BlockKey key = schedule_.begin()->second;
    repairs_.at(key).is_backing_off = false;
    // The examination of a block's last change may still be in the backlog.
    const BlockEntry* block = blocks_.find_block(key);
    block != nullptr ? start_copies(key, *block) : forget_repair(key);
  }
}

std::vector<const WorkerEntry*> ReplicaRepair::select_copy_targets(BlockKey key, const BlockEntry& block,
                                                                   const BlockRequirement& requirement) {
  const ReplicationPolicy& policy = requirement.policy;
  WorkerTable& workers = context_.workers;
  std::vector<uint32_t>& failed_worker_ids = repairs_.at(key).failed_worker_ids;
  // These workers have a durable replica, or are about to report one.
  std::vector<const WorkerEntry*> holders;
  std::set<std::string_view> domains;
  const auto add_holder = [&](const WorkerEntry* holder) {
    const bool is_new_domain = domains.insert(holder->address.failure_domain()).second;
    if (is_new_domain) holders.push_back(holder);
    return is_new_domain;
  };
  for (auto copy = copies_in_flight_.lower_bound({key, {}});
       copy != copies_in_flight_.end() && copy->first == key; ++copy) {
    if (!workers.is_draining(copy->second)) add_holder(workers.find_worker(copy->second));
  }
  std::vector<const WorkerEntry*> targets;
  std::vector<const WorkerEntry*> unsynced_holders;
  for (const ReplicaEntry& replica : block.replicas) {
    if (!block.is_complete(replica)) continue;
    const WorkerEntry* holder = workers.find_worker(replica.worker_id);
    if (holder->has_failed_disk) continue;
    const bool needs_verification = !replica.is_durable && !replica.is_assumed && holder->has_inventory;
    if (workers.is_draining(replica.worker_id)) {
      // The replica counts for commits until another worker has a copy.
      if (needs_verification && block.durable_domain_count < policy.replication_factor &&
          !copies_in_flight_.contains({key, replica.worker_id}))
        targets.push_back(holder);
    } else if (!needs_verification) {
      add_holder(holder);
    } else if (!contains_value(failed_worker_ids, replica.worker_id.value)) {
      unsynced_holders.push_back(holder);
    }
  }

  for (const WorkerEntry* holder : unsynced_holders) {
    if (holders.size() < policy.replication_factor && add_holder(holder)) targets.push_back(holder);
  }
  if (holders.size() >= policy.replication_factor) return targets;
  TargetCriteria criteria{.replication_factor = policy.replication_factor,
                          .target_count = policy.replication_factor - holders.size(),
                          .required_labels = policy.required_labels,
                          .holders = holders,
                          .failed_worker_ids = failed_worker_ids};
  if (!holders.empty()) criteria.first_worker_id = holders[0]->get_id();
  if (!requirement.is_urgent) criteria.substitute_index = static_cast<uint32_t>(key.unique_id);
  std::ranges::copy(workers.select_targets(criteria), std::back_inserter(targets));
  // Every candidate has failed, so all are tried again in turn.
  if (!targets.empty() && contains_value(failed_worker_ids, targets.back()->get_id().value))
    failed_worker_ids.clear();
  return targets;
}

void ReplicaRepair::start_copies(BlockKey key, const BlockEntry& block) {
  // The report of a replica causes the next examination.
  if (!block.is_readable) return forget_repair(key);
  // No event announces a new eligible target, so the block stays scheduled until it is repaired.
  schedule_repair(key, context_.uptime + kRetryInterval);

  const BlockRequirement requirement = blocks_.get_requirement(block);
  std::vector<const WorkerEntry*> targets = select_copy_targets(key, block, requirement);
  // A copy that has become urgent is ordered again, so that it overtakes the worker's rate-limited ones.
  for (auto copy = copies_in_flight_.lower_bound({key, {}});
       requirement.is_urgent && copy != copies_in_flight_.end() && copy->first == key; ++copy) {
    if (copy_queues_.at(copy->second).background_keys.erase(key) > 0)
      targets.push_back(context_.workers.find_worker(copy->second));
  }
  for (const WorkerEntry* target : targets) {
    copies_in_flight_.emplace(key, target->get_id());
    CopyQueue& queue = copy_queues_[target->get_id()];
    if (queue.keys.empty()) queue.last_progress_time = context_.uptime;
    queue.keys.insert(key);
    if (!requirement.is_urgent) queue.background_keys.insert(key);
    queue.largest_size_bytes = std::max(queue.largest_size_bytes, block.size_bytes);
    wire::CopyBlock& copy = *context_.workers.get_command(target->get_id()).add_copies();
    *copy.mutable_block()->mutable_id() = to_block_id(key);
    copy.mutable_block()->set_size_bytes(block.size_bytes);
    copy.mutable_block()->set_crc32c(block.crc32c);
    copy.set_is_urgent(requirement.is_urgent);
    copy.set_first_sequence_number(block.first_sequence_number);
    for (const ReplicaEntry& replica : block.replicas) {
      if (!block.is_complete(replica) || replica.worker_id == target->get_id()) continue;
      *copy.add_sources() = context_.workers.find_worker(replica.worker_id)->address;
    }
    if (auto& sources = *copy.mutable_sources(); !sources.empty()) {
      std::rotate(sources.begin(), sources.begin() + select_first_source(key, sources.size()), sources.end());
    }
  }
}

void ReplicaRepair::handle_copy_result(WorkerId worker_id, const wire::CopyResult& result) {
  const BlockKey key = to_block_key(result.id());
  if (copies_in_flight_.erase({key, worker_id}) == 0) return;
  CopyQueue& queue = copy_queues_.at(worker_id);
  queue.last_progress_time = context_.uptime;
  queue.keys.erase(key);
  queue.background_keys.erase(key);
  if (queue.keys.empty()) copy_queues_.erase(worker_id);
  if (result.error().code() != 0) return record_failure(key, worker_id);
  ++completed_copy_count_;
}

void ReplicaRepair::expire_copies() {
  for (auto entry = copy_queues_.begin(); entry != copy_queues_.end();) {
    const auto& [worker_id, queue] = *entry++;
    const Duration transfer_time =
        from_seconds(static_cast<double>(queue.largest_size_bytes) / kMinimumCopyBytesPerSecond);
    if (context_.uptime - queue.last_progress_time < kCopyResultTimeout + transfer_time) continue;
    for (const BlockKey key : queue.keys) record_failure(key, worker_id);
    cancel_copies(worker_id);
  }
}

void ReplicaRepair::record_failure(BlockKey key, WorkerId worker_id) {
  ++failed_copy_count_;
  Repair* repair = find_value(repairs_, key);
  if (repair == nullptr) return;
  if (!contains_value(repair->failed_worker_ids, worker_id.value)) {
    repair->failed_worker_ids.push_back(worker_id.value);
  }
  repair->is_backing_off = true;
  schedule_repair(key, context_.uptime + kRetryInterval);
}

void ReplicaRepair::cancel_copies(WorkerId worker_id) {
  if (const auto queue = copy_queues_.extract(worker_id)) {
    for (const BlockKey key : queue.mapped().keys) copies_in_flight_.erase({key, worker_id});
  }
}

void ReplicaRepair::delay_repairs(WorkerId worker_id) {
  for (const BlockKey key : blocks_.list_worker_blocks(worker_id)) {
    // A block that had already lost a replica keeps its earlier time.
    if (repairs_.contains(key)) continue;
    schedule_repair(key, context_.uptime + context_.options.repair_delay);
    repairs_.at(key).awaited_worker_id = worker_id;
    awaited_worker_ids_.insert(worker_id);
  }
}

void ReplicaRepair::resume_repairs(WorkerId worker_id) {
  if (awaited_worker_ids_.erase(worker_id) == 0) return;
  const Duration due_time = std::max(context_.uptime, context_.options.repair_delay);
  for (const auto& [key, repair] : repairs_) {
    if (repair.awaited_worker_id == worker_id) schedule_repair(key, std::min(repair.due_time, due_time));
  }
}

void ReplicaRepair::schedule_repair(BlockKey key, Duration due_time) {
  schedule_.erase({std::exchange(repairs_[key].due_time, due_time), key});
  schedule_.emplace(due_time, key);
}

void ReplicaRepair::forget_repair(BlockKey key) {
  if (const auto node = repairs_.extract(key)) schedule_.erase({node.mapped().due_time, key});
}

bool ReplicaRepair::is_being_copied(BlockKey key) const {
  const auto copy = copies_in_flight_.lower_bound({key, {}});
  return copy != copies_in_flight_.end() && copy->first == key;
}

void ReplicaRepair::add_metrics(std::map<std::string, double>& metrics) const {
  metrics["lockstep_storage_copies_in_flight"] = static_cast<double>(copies_in_flight_.size());
  metrics["lockstep_storage_copies_total"] = static_cast<double>(completed_copy_count_);
  metrics["lockstep_storage_copy_failures_total"] = static_cast<double>(failed_copy_count_);
}

}  // namespace lockstep::storage
