#include "storage/catalog/worker_table.h"

#include "storage/format/containers.h"

namespace lockstep::storage {
namespace {

constexpr size_t kMaximumCachedRingCount = 64;
/// 2^32 divided by the golden ratio. Consecutive segments are then far apart, and evenly distributed.
constexpr uint32_t kRotationStep = 0x9e3779b9;

}  // namespace

void WorkerTable::connect_worker(const proto::WorkerAddress& address, std::vector<std::string> labels) {
  const WorkerId worker_id{address.worker_id()};
  disconnect_worker(worker_id);
  worker_index_[worker_id] = &(workers_[worker_id] = {.address = address, .labels = std::move(labels)});
  set_health(worker_id, health_states_[worker_id]);
}

void WorkerTable::disconnect_worker(WorkerId worker_id) {
  workers_.erase(worker_id);
  worker_index_.erase(worker_id);
  disk_errors_.erase(worker_id);
  commands_.erase(worker_id);
  cached_rings_.clear();
}

void WorkerTable::complete_inventory(WorkerId worker_id, const wire::Inventory& last_page) {
  WorkerEntry& worker = workers_.at(worker_id);
  ++inventory_count_;
  worker.has_inventory = true;
  worker.incarnation = last_page.incarnation();
  worker.disk_id = last_page.disk_id();
  cached_rings_.clear();
}

void WorkerTable::set_health(WorkerId worker_id, HealthState health) {
  health_states_[worker_id] = health;
  if (WorkerEntry* worker = find_value(workers_, worker_id)) {
    worker->health = health;
    worker->address.set_is_unhealthy(health != HealthState::kHealthy || worker->has_failed_disk);
  }
}

bool WorkerTable::set_disk_status(WorkerId worker_id, const Status& status) {
  if (std::exchange(workers_.at(worker_id).has_failed_disk, !status.ok()) == !status.ok()) return false;
  if (status.ok()) {
    disk_errors_.erase(worker_id);
  } else {
    disk_errors_[worker_id] = make_error(ErrorCode::kUnavailable, "the disk of worker {} has failed: {}",
                                         worker_id, status.message());
  }
  set_health(worker_id, health_states_[worker_id]);
  cached_rings_.clear();
  return true;
}

const WorkerEntry* WorkerTable::find_worker(WorkerId worker_id) const {
  const auto entry = worker_index_.find(worker_id);
  return entry == worker_index_.end() ? nullptr : entry->second;
}

void WorkerTable::set_draining(WorkerId worker_id, bool is_draining) {
  if (is_draining) {
    draining_worker_ids_.insert(worker_id);
  } else {
    draining_worker_ids_.erase(worker_id);
  }
  cached_rings_.clear();
}

const WorkerTable::Ring& WorkerTable::get_ring(const std::vector<std::string>& required_labels) {
  if (Ring* ring = find_value(cached_rings_, required_labels)) return *ring;
  if (cached_rings_.size() == kMaximumCachedRingCount) cached_rings_.clear();
  Ring& ring = cached_rings_[required_labels];
  for (const auto& entry : workers_) {
    const WorkerEntry& worker = entry.second;
    const auto has_label = [&](const std::string& label) { return contains_value(worker.labels, label); };
    if (worker.has_inventory && !worker.has_failed_disk && !is_draining(worker.get_id()) &&
        std::ranges::all_of(required_labels, has_label)) {
      ring.push_back(&worker);
    }
  }
  return ring;
}

std::vector<const WorkerEntry*> WorkerTable::select_targets(TargetCriteria criteria) {
  const Ring& ring = get_ring(criteria.required_labels);
  const size_t first_index =
      criteria.first_worker_id
          ? std::ranges::lower_bound(ring, *criteria.first_worker_id, {}, &WorkerEntry::get_id) - ring.begin()
          : (std::exchange(rotation_, rotation_ + kRotationStep / criteria.replication_factor) *
             uint64_t{ring.size()}) >>
                32;
  if (!criteria.first_worker_id) criteria.layout_index = ++rotation_count_;
  return select_replica_targets(ring, first_index, criteria);
}

}  // namespace lockstep::storage
