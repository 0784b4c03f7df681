#include "storage/catalog/worker_table.h"

#include "storage/format/containers.h"

namespace lockstep::storage {
namespace {

constexpr size_t kMaximumCachedRingCount = 64;

}  // namespace

void WorkerTable::connect_worker(const proto::WorkerAddress& address, std::vector<std::string> labels) {
  const WorkerId worker_id{address.worker_id()};
  disconnect_worker(worker_id);
  workers_[worker_id] = {.address = address, .labels = std::move(labels)};
}

void WorkerTable::disconnect_worker(WorkerId worker_id) {
  workers_.erase(worker_id);
  commands_.erase(worker_id);
  cached_rings_.clear();
}

void WorkerTable::complete_inventory(WorkerId worker_id, const wire::Inventory& last_page) {
  WorkerEntry& worker = workers_.at(worker_id);
  worker.has_inventory = true;
  worker.incarnation = last_page.incarnation();
  worker.disk_id = last_page.disk_id();
  cached_rings_.clear();
}

void WorkerTable::set_suspect(WorkerId worker_id, bool is_suspect) {
  if (WorkerEntry* worker = find_value(workers_, worker_id)) worker->is_suspect = is_suspect;
}

const WorkerEntry* WorkerTable::find_worker(WorkerId worker_id) const {
  return find_value(workers_, worker_id);
}

void WorkerTable::set_draining(WorkerId worker_id, bool is_draining) {
  if (is_draining) {
    draining_worker_ids_.insert(worker_id);
  } else {
    draining_worker_ids_.erase(worker_id);
  }
  cached_rings_.clear();
}

WorkerTable::Ring& WorkerTable::get_ring(const std::vector<std::string>& required_labels) {
  if (Ring* ring = find_value(cached_rings_, required_labels)) return *ring;
  if (cached_rings_.size() == kMaximumCachedRingCount) cached_rings_.clear();
  Ring& ring = cached_rings_[required_labels];
  ring.next_index = selected_target_count_;
  for (const auto& entry : workers_) {
    const WorkerEntry& worker = entry.second;
    const auto has_label = [&](const std::string& label) { return contains_value(worker.labels, label); };
    if (worker.has_inventory && !is_draining(worker.get_id()) &&
        std::ranges::all_of(required_labels, has_label)) {
      ring.workers.push_back(&worker);
    }
  }
  return ring;
}

std::vector<const WorkerEntry*> WorkerTable::select_targets(TargetCriteria criteria) {
  Ring& ring = get_ring(criteria.required_labels);
  size_t start_index = ring.next_index;
  if (criteria.first_worker_id) {
    start_index =
        std::ranges::lower_bound(ring.workers, *criteria.first_worker_id, {}, &WorkerEntry::get_id) -
        ring.workers.begin();
  }
  std::vector<const WorkerEntry*> targets;
  for (const bool selects_avoided : {false, true}) {
    for (size_t step = 0; step < ring.workers.size() && targets.size() < criteria.count; ++step) {
      const WorkerEntry* worker = ring.workers[(start_index + step) % ring.workers.size()];
      const bool is_avoided =
          worker->is_suspect || contains_value(criteria.avoided_worker_ids, worker->address.worker_id());
      if (is_avoided == selects_avoided &&
          criteria.excluded_domains.insert(worker->address.failure_domain()).second) {
        targets.push_back(worker);
      }
    }
  }
  if (!criteria.first_worker_id) ring.next_index += targets.size();
  selected_target_count_ += targets.size();
  return targets;
}

}  // namespace lockstep::storage
