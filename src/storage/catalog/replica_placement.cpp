#include "storage/catalog/replica_placement.h"

#include <numeric>
#include <tuple>

#include "storage/format/containers.h"
#include "storage/format/fingerprint.h"

namespace lockstep::storage {
namespace {

/// A search ends after this many workers, unless the best one would endanger the block.
constexpr size_t kSampleSize = 128;
// Each layout gives a worker six more peers from which its blocks can be repaired, and each substitute one
// more receiver. Both add sets of workers whose simultaneous loss destroys data
// (journal/decisions/replica-placement.md).
constexpr size_t kWorkersPerLayout = 40;
constexpr size_t kMaximumLayoutCount = 8;
constexpr uint32_t kSubstituteCount = 8;  ///< For each set, with a single layout.
constexpr uint32_t kLayoutSubstituteCount = 3;

size_t count_layouts(size_t ring_size) {
  return std::min((ring_size + kWorkersPerLayout - 1) / kWorkersPerLayout, kMaximumLayoutCount);
}

/// The disadvantages of a candidate, in order of decreasing importance.
struct Penalty {
  bool shares_failure_domain = false;  ///< Such a candidate is never selected.
  bool has_failed = false;
  bool is_avoided = false;
  uint32_t same_rack_count = 0;
  bool is_degraded = false;
  size_t missing_distance = 0;  ///< By how many workers it is too close to another replica.

  friend auto operator<=>(const Penalty&, const Penalty&) = default;
};

bool have_same_failure_domain(const WorkerEntry& left, const WorkerEntry& right) {
  return left.address.failure_domain() == right.address.failure_domain();
}

bool have_same_rack(const WorkerEntry& left, const WorkerEntry& right) {
  return !left.address.rack().empty() && left.address.rack() == right.address.rack();
}

/// Among equal candidates, the members of the replica set come first, then the workers halfway between them,
/// and then all others in a pseudorandom order, so that no worker substitutes for many sets.
class TargetSearch {
 public:
  TargetSearch(std::span<const WorkerEntry* const> ring, size_t first_index, const TargetCriteria& criteria)
      : ring_(ring), first_index_(first_index), criteria_(criteria) {
    const uint32_t substitute_count =
        count_layouts(ring.size()) > 1 ? kLayoutSubstituteCount : kSubstituteCount;
    const Fingerprint seed =
        combine_fingerprints(first_index, criteria.substitute_index.value_or(0) % substitute_count);
    start_index_ = seed % ring.size();
    stride_ = (seed >> 32) % ring.size();
    while (std::gcd(stride_, ring.size()) != 1) ++stride_;
  }

  void add_holder(const WorkerEntry& holder) {
    holders_.emplace_back(
        &holder, std::ranges::lower_bound(ring_, holder.get_id(), {}, &WorkerEntry::get_id) - ring_.begin());
  }

  /// Returns nullptr if every worker shares a failure domain with a holder.
  const WorkerEntry* find_best_target() const {
    std::pair<Penalty, const WorkerEntry*> best{{.shares_failure_domain = true}, nullptr};
    const auto examine_worker = [&](size_t index) {
      const Penalty penalty = compute_penalty(index % ring_.size());
      if (penalty < best.first) best = {penalty, ring_[index % ring_.size()]};
    };
    const size_t set_size = criteria_.replication_factor;
    const bool is_spare = holders_.size() >= set_size;
    if (!criteria_.substitute_index) {
      for (size_t member = 0; member < set_size; ++member)
        examine_worker(first_index_ + get_member_offset(member));
      for (size_t member = 0; is_spare && member < set_size; ++member)
        examine_worker(first_index_ + (2 * member + 1) * ring_.size() / (2 * set_size));
    }
    const Penalty tolerable_penalty{
        .same_rack_count = is_spare ? UINT32_MAX : 0, .is_degraded = true, .missing_distance = SIZE_MAX};
    for (size_t count = 0; count < ring_.size(); ++count) {
      if (best.first <= (count < kSampleSize ? Penalty() : tolerable_penalty)) break;
      examine_worker(start_index_ + count * stride_);
    }
    return best.second;
  }

 private:
  /// With three members, the distances deviate by 2n, 2n + 1 and -4n - 1 in layout n, so none repeats.
  size_t get_member_offset(size_t member) const {
    const size_t layout = criteria_.layout_index % count_layouts(ring_.size());
    if (layout == 0 || member == 0) return member * ring_.size() / criteria_.replication_factor;
    return member * (ring_.size() / criteria_.replication_factor) +
           (member % 2 == 1 ? 2 * layout : 4 * layout + 1);
  }

  Penalty compute_penalty(size_t index) const {
    const WorkerEntry& worker = *ring_[index];
    Penalty penalty{.has_failed = contains_value(criteria_.failed_worker_ids, worker.get_id().value),
                    .is_avoided = worker.health == HealthState::kQuarantined || worker.is_full ||
                                  contains_value(criteria_.avoided_worker_ids, worker.get_id().value),
                    .is_degraded = worker.health != HealthState::kHealthy};
    const size_t minimum_distance = ring_.size() / (size_t{2} * criteria_.replication_factor);
    for (const auto& [holder, holder_index] : holders_) {
      const size_t difference = std::max(index, holder_index) - std::min(index, holder_index);
      const size_t distance = std::min({difference, ring_.size() - difference, minimum_distance});
      penalty.shares_failure_domain |= have_same_failure_domain(worker, *holder);
      penalty.same_rack_count += have_same_rack(worker, *holder) ? 1 : 0;
      penalty.missing_distance = std::max(penalty.missing_distance, minimum_distance - distance);
    }
    return penalty;
  }

  const std::span<const WorkerEntry* const> ring_;
  const size_t first_index_;
  const TargetCriteria& criteria_;
  size_t start_index_ = 0;
  size_t stride_ = 0;
  std::vector<std::pair<const WorkerEntry*, size_t>> holders_;  ///< With their indices in the ring.
};

}  // namespace

std::vector<const WorkerEntry*> select_replica_targets(std::span<const WorkerEntry* const> ring,
                                                       size_t first_index, const TargetCriteria& criteria) {
  if (ring.empty()) return {};
  TargetSearch search(ring, first_index % ring.size(), criteria);
  for (const WorkerEntry* holder : criteria.holders) search.add_holder(*holder);
  std::vector<const WorkerEntry*> targets;
  while (targets.size() < criteria.target_count) {
    const WorkerEntry* target = search.find_best_target();
    if (target == nullptr) break;
    search.add_holder(*targets.emplace_back(target));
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
