#include "coordinator/core/membership/witness_table.h"

#include <algorithm>

namespace lockstep::coordinator {
namespace {

constexpr size_t kMaximumWitnessCount = 15;
/// A list is no longer a fair sample when this fraction of the workers has been added or removed.
constexpr size_t kResamplingDivisor = 32;

}  // namespace

void WitnessTable::add_worker(const proto::WorkerAddress& address) {
  const WorkerId worker_id{address.worker_id()};
  const auto [entry, is_new] = workers_.try_emplace(worker_id);
  Worker& worker = entry->second;
  worker.list_version.reset();
  if (!is_new && worker.address.SerializeAsString() == address.SerializeAsString()) return;
  if (is_new) ring_.insert(std::ranges::lower_bound(ring_, worker_id), worker_id);
  worker.address = address;
  worker.address_version = ++version_;
}

void WitnessTable::remove_worker(WorkerId worker_id) {
  if (workers_.erase(worker_id) == 0) return;
  ring_.erase(std::ranges::lower_bound(ring_, worker_id));
  ++version_;
}

bool WitnessTable::is_list_current(const Worker& worker) const {
  if (worker.list_version == version_) return true;
  if (!worker.list_version || version_ - *worker.list_version > ring_.size() / kResamplingDivisor)
    return false;
  return std::ranges::all_of(worker.witness_ids, [&](WorkerId witness_id) {
    const auto witness = workers_.find(witness_id);
    return witness != workers_.end() && witness->second.address_version <= worker.list_version;
  });
}

std::optional<proto::WitnessList> WitnessTable::take_update(WorkerId worker_id) {
  Worker& worker = workers_.at(worker_id);
  if (is_list_current(worker)) return std::nullopt;
  worker.list_version = version_;
  worker.witness_ids.clear();
  const size_t own_index = std::ranges::lower_bound(ring_, worker_id) - ring_.begin();
  const size_t candidate_count = ring_.size() - 1;
  const size_t count = std::min(candidate_count, kMaximumWitnessCount);
  proto::WitnessList list;
  // Consecutive identifiers often share a rack, so the sample is evenly spaced.
  for (size_t index = 0; index < count; ++index) {
    const size_t candidate_index = (worker_id.value + index * candidate_count / count) % candidate_count;
    worker.witness_ids.push_back(ring_[candidate_index + (candidate_index >= own_index ? 1 : 0)]);
    *list.add_witnesses() = workers_.at(worker.witness_ids.back()).address;
  }
  return list;
}

}  // namespace lockstep::coordinator
