#include "coordinator/core/membership/witness_table.h"

namespace lockstep::coordinator {
namespace {

constexpr size_t kMaximumWitnessCount = 15;

}  // namespace

void WitnessTable::add_worker(const proto::WorkerAddress& address) {
  addresses_[{address.worker_id()}] = address;
  updated_worker_ids_.clear();
}

void WitnessTable::remove_worker(WorkerId worker_id) {
  addresses_.erase(worker_id);
  updated_worker_ids_.clear();
}

std::optional<proto::WitnessList> WitnessTable::take_update(WorkerId worker_id) {
  if (!updated_worker_ids_.insert(worker_id).second) return std::nullopt;
  std::vector<const proto::WorkerAddress*> candidates;
  for (const auto& [other_id, address] : addresses_) {
    if (other_id != worker_id) candidates.push_back(&address);
  }
  const size_t count = std::min(candidates.size(), kMaximumWitnessCount);
  proto::WitnessList list;
  // Consecutive identifiers often share a rack, so the sample is evenly spaced.
  for (size_t index = 0; index < count; ++index)
    *list.add_witnesses() =
        *candidates[(worker_id.value + index * candidates.size() / count) % candidates.size()];
  return list;
}

}  // namespace lockstep::coordinator
