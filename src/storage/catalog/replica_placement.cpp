#include "storage/catalog/replica_placement.h"

#include <random>
#include <tuple>

#include "storage/format/containers.h"

namespace lockstep::storage {
namespace {

/// The disadvantages of a candidate, in order of decreasing importance.
struct Penalty {
  bool shares_failure_domain = false;  ///< Such a candidate is never selected.
  bool has_failed = false;
  bool is_avoided = false;
  uint32_t same_rack_count = 0;
  bool is_degraded = false;
  size_t missing_distance = 0;  ///< By how many workers it is too close to another replica.
  uint64_t order = 0;           ///< The members of the replica set precede all other workers.

  friend auto operator<=>(const Penalty&, const Penalty&) = default;
};

bool have_same_failure_domain(const WorkerEntry& left, const WorkerEntry& right) {
  return left.address.failure_domain() == right.address.failure_domain();
}

bool have_same_rack(const WorkerEntry& left, const WorkerEntry& right) {
  return !left.address.rack().empty() && left.address.rack() == right.address.rack();
}

std::vector<Penalty> compute_initial_penalties(std::span<const WorkerEntry* const> ring, size_t first_index,
                                               const TargetCriteria& criteria) {
  const size_t set_size = criteria.replication_factor;
  std::vector<Penalty> penalties(ring.size());
  // Each replica set has its own fixed order of substitutes, so that no worker substitutes for many.
  std::minstd_rand random_engine(first_index * first_index + 1);
  random_engine.discard(1);
  for (size_t index = 0; index < ring.size(); ++index) {
    const WorkerEntry& worker = *ring[index];
    penalties[index] = {.has_failed = contains_value(criteria.failed_worker_ids, worker.get_id().value),
                        .is_avoided = worker.health == HealthState::kQuarantined || worker.is_full ||
                                      contains_value(criteria.avoided_worker_ids, worker.get_id().value),
                        .is_degraded = worker.health != HealthState::kHealthy,
                        .order = set_size + random_engine()};
  }
  for (size_t member = set_size; member-- > 0;) {
    penalties[(first_index + member * ring.size() / set_size) % ring.size()].order = member;
  }
  return penalties;
}

}  // namespace

std::vector<const WorkerEntry*> select_replica_targets(std::span<const WorkerEntry* const> ring,
                                                       size_t first_index, const TargetCriteria& criteria) {
  if (ring.empty()) return {};
  std::vector<Penalty> penalties = compute_initial_penalties(ring, first_index % ring.size(), criteria);
  const size_t minimum_distance = ring.size() / (size_t{2} * criteria.replication_factor);
  const auto add_holder = [&](const WorkerEntry& holder) {
    const size_t holder_index =
        std::ranges::lower_bound(ring, holder.get_id(), {}, &WorkerEntry::get_id) - ring.begin();
    for (size_t index = 0; index < ring.size(); ++index) {
      const size_t difference = std::max(index, holder_index) - std::min(index, holder_index);
      const size_t distance = std::min({difference, ring.size() - difference, minimum_distance});
      Penalty& penalty = penalties[index];
      penalty.shares_failure_domain |= have_same_failure_domain(*ring[index], holder);
      penalty.same_rack_count += have_same_rack(*ring[index], holder) ? 1 : 0;
      penalty.missing_distance = std::max(penalty.missing_distance, minimum_distance - distance);
    }
  };
  for (const WorkerEntry* holder : criteria.holders) add_holder(*holder);

  std::vector<const WorkerEntry*> targets;
  while (targets.size() < criteria.target_count) {
    const auto best = std::ranges::min_element(penalties);
    if (best->shares_failure_domain) break;
    add_holder(*targets.emplace_back(ring[best - penalties.begin()]));
  }
  return targets;
}

std::vector<const WorkerEntry*> remove_surplus_holders(std::vector<const WorkerEntry*> holders,
                                                       uint32_t replication_factor) {
  // The elements are in order of decreasing importance. The last is the negated distance of the worker IDs.
  using Redundancy = std::tuple<bool, bool, bool, int64_t>;
  const auto compute_redundancy = [&](const WorkerEntry* holder) {
    Redundancy redundancy{false, false, false, INT64_MIN};
    for (const WorkerEntry* other : holders) {
      if (other == holder) continue;
      redundancy =
          std::max(redundancy, {have_same_failure_domain(*holder, *other),
                                holder->health == HealthState::kQuarantined, have_same_rack(*holder, *other),
                                -std::abs(int64_t{holder->get_id().value} - other->get_id().value)});
    }
    return redundancy;
  };
  while (!holders.empty()) {
    // Among equally redundant holders, the newest is removed.
    const auto worst = std::ranges::max_element(holders.rbegin(), holders.rend(), {}, compute_redundancy);
    const bool shares_failure_domain = std::get<0>(compute_redundancy(*worst));
    if (holders.size() <= replication_factor && !shares_failure_domain) break;
    holders.erase(std::next(worst).base());
  }
  return holders;
}

}  // namespace lockstep::storage
