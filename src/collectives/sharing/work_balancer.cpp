#include "lockstep/work_balancer.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

namespace lockstep {
namespace {

// journal/decisions/work-balancing.md has the measurements behind these values.

/// The weights of the latest report in the moving averages. A slowdown is followed faster than a recovery.
constexpr double kSlowerSampleWeight = 0.6;
constexpr double kFasterSampleWeight = 0.35;
constexpr double kDeviationSampleWeight = 0.25;
/// Limits the effect of one pause on an estimate.
constexpr double kMaximumSampleRatio = 4;

/// A node's slowness is the time that it would need for its home groups, relative to the median.
constexpr double kLeafEntrySlowness = 1.35;
constexpr double kLeafExitSlowness = 1.2;
constexpr double kFollowerEntrySlowness = 2.5;
constexpr double kFollowerExitSlowness = 2;
/// After two slow reports in a row, an estimate falls at most by this factor with each report. A starved
/// machine seems fast while it has little work.
constexpr double kSlowEstimateDecay = 0.98;
/// The most items, relative to its home groups, for which followers may leave a node as the only fast holder.
constexpr double kMaximumForcedLoad = 1.6;
/// A link counts as slow by what its delay exceeds this multiple of the median delay.
constexpr double kNormalLinkDelayRatio = 4;
/// The part of a link's delay that a report without one removes.
constexpr double kLinkDelayDecay = 0.3;
/// A link that carries a follower's messages may still be too slow for work. So each time that it makes its
/// node a follower, the next trial comes this much later, unless the node has worked for about 13 reports.
constexpr double kLinkMemoryGrowth = 4;
constexpr double kLinkMemoryDecay = 0.9;
/// The greatest fraction of the gang's speed that followers may withhold.
constexpr double kMaximumFollowerCapacity = 0.1;

/// A holder takes another node's items only if it would finish earlier by this fraction of a round, because
/// they widen the area of its terms.
constexpr double kForeignPenalty = 0.01;
/// Each call continues from the previous shares.
constexpr int kSweepCount = 4;

double limit_sample(double sample, double estimate) {
  return estimate > 0 ? std::min(sample, kMaximumSampleRatio * estimate) : sample;
}

void update_average(double& average, double sample) {
  average += (sample > average ? kSlowerSampleWeight : kFasterSampleWeight) * (sample - average);
}

double compute_median(std::vector<double> values) {
  if (values.empty()) return 0;
  const auto median = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, median);
  return *median;
}

}  // namespace

double WorkBalancer::Node::get_expected_item_seconds() const {
  return std::max(item_seconds + item_deviation_seconds, minimum_item_seconds);
}

WorkBalancer::WorkBalancer(std::span<const WorkGroup> groups, uint32_t node_count,
                           uint32_t maximum_missed_report_count, std::span<const uint32_t> joining_nodes,
                           std::span<const uint32_t> detached_nodes)
    : groups_(groups.begin(), groups.end()),
      nodes_(node_count),
      roles_(node_count, NodeRole::kRelay),
      maximum_missed_report_count_(maximum_missed_report_count) {
  for (uint32_t index = 0; index < groups.size(); ++index) {
    const WorkGroup& group = groups[index];
    LOCKSTEP_CHECK(group.holder_count >= 1 && group.holder_count <= kMaximumHolderCount);
    shares_.push_back({static_cast<double>(group.item_count)});
    for (const uint32_t holder : group.get_holders()) nodes_.at(holder).group_indices.push_back(index);
    nodes_[group.holders[0]].home_item_count += group.item_count;
  }
  for (Node& node : nodes_) node.item_count = node.home_item_count;
  for (const uint32_t index : joining_nodes) roles_.at(index) = NodeRole::kFollower;
  for (const uint32_t index : detached_nodes) roles_.at(index) = NodeRole::kDetached;
  for (const WorkGroup& group : groups) {
    LOCKSTEP_CHECK(group.item_count == 0 || std::ranges::any_of(group.get_holders(), [&](uint32_t holder) {
                     return adds_terms(roles_[holder]);
                   }));
  }
}

void WorkBalancer::apply_reports(std::span<const SpeedReport> reports) {
  LOCKSTEP_CHECK(reports.size() == nodes_.size());
  update_estimates(reports);
  const double typical_seconds = compute_typical_seconds();
  if (typical_seconds == 0) return;
  select_roles(typical_seconds);
  for (int sweep = 0; sweep < kSweepCount; ++sweep) {
    for (size_t index = 0; index < groups_.size(); ++index)
      balance_group(sweep % 2 == 0 ? index : groups_.size() - 1 - index, kForeignPenalty * typical_seconds);
  }
}

void WorkBalancer::update_estimates(std::span<const SpeedReport> reports) {
  const double typical_seconds = compute_typical_seconds();
  std::vector<double> item_seconds;
  for (size_t index = 0; index < nodes_.size(); ++index) {
    const SpeedReport report = reports[index];
    Node& node = nodes_[index];
    const bool is_missing = !std::isnormal(report.item_seconds) || report.item_seconds < 0;
    node.missed_report_count =
        is_missing && roles_[index] == NodeRole::kFollower ? node.missed_report_count + 1 : 0;
    node.is_detachable = report.overhead_seconds == kDetachableReport.overhead_seconds;
    if (is_missing) continue;
    const double overhead_seconds = std::isfinite(report.overhead_seconds) ? report.overhead_seconds : 0;
    item_seconds.push_back(report.item_seconds);
    node.link_seconds =
        std::max<double>(std::isfinite(report.link_seconds) ? report.link_seconds : 0,
                         (1 - kLinkDelayDecay / std::max(node.link_memory, 1.0)) * node.link_seconds);
    if (adds_terms(roles_[index])) node.link_memory *= kLinkMemoryDecay;
    if (node.item_seconds == 0) node.item_seconds = report.item_seconds;
    const double sustained_seconds =
        std::min<double>(report.item_seconds, std::exchange(node.latest_item_seconds, report.item_seconds));
    node.minimum_item_seconds =
        roles_[index] == NodeRole::kRelay
            ? 0
            : kSlowEstimateDecay * std::max(node.minimum_item_seconds, sustained_seconds);
    const double sample = limit_sample(report.item_seconds, node.item_seconds);
    node.item_deviation_seconds +=
        kDeviationSampleWeight * (std::abs(sample - node.item_seconds) - node.item_deviation_seconds);
    update_average(node.item_seconds, sample);
    update_average(node.overhead_seconds, limit_sample(std::max(overhead_seconds, 0.0),
                                                       std::max(node.overhead_seconds, typical_seconds / 4)));
  }
  const double median = compute_median(std::move(item_seconds));
  for (Node& node : nodes_) {
    if (node.item_seconds == 0) node.item_seconds = median;
  }
}

double WorkBalancer::compute_typical_seconds() const {
  std::vector<double> seconds;
  for (const Node& node : nodes_) {
    if (node.home_item_count > 0) seconds.push_back(node.get_home_seconds());
  }
  return compute_median(std::move(seconds));
}

std::vector<double> WorkBalancer::compute_slowness(double typical_seconds) const {
  std::vector<double> link_seconds;
  for (const Node& node : nodes_) {
    if (node.home_item_count > 0) link_seconds.push_back(node.link_seconds);
  }
  const double normal_link_seconds = kNormalLinkDelayRatio * compute_median(std::move(link_seconds));
  std::vector<double> slowness;
  for (const Node& node : nodes_) {
    const double seconds = std::max(node.get_home_seconds(), node.link_seconds - normal_link_seconds);
    slowness.push_back(roles_[slowness.size()] == NodeRole::kDetached ? HUGE_VAL : seconds / typical_seconds);
  }
  return slowness;
}

void WorkBalancer::select_roles(double typical_seconds) {
  std::vector<double> slowness = compute_slowness(typical_seconds);
  const std::vector<NodeRole> old_roles = roles_;
  std::vector<std::pair<double, uint32_t>> slow_nodes;
  double total_capacity = 0;
  double withheld_capacity = 0;
  for (uint32_t index = 0; index < nodes_.size(); ++index) {
    NodeRole& role = roles_[index];
    if (role == NodeRole::kDetached) continue;
    const Node& node = nodes_[index];
    const double capacity = node.home_item_count > 0 ? node.home_item_count / slowness[index] : 0;
    total_capacity += capacity;
    // Such a follower lags, so with work it would delay the others by all the rounds that it has to catch up.
    if (node.missed_report_count > 0) {
      if (node.is_detachable && node.missed_report_count > maximum_missed_report_count_)
        role = NodeRole::kDetached;
      withheld_capacity += capacity;
      slowness[index] = HUGE_VAL;
      continue;
    }
    if (slowness[index] > (role == NodeRole::kFollower ? kFollowerExitSlowness : kFollowerEntrySlowness))
      slow_nodes.emplace_back(-slowness[index], index);
    role = slowness[index] > (role == NodeRole::kRelay ? kLeafEntrySlowness : kLeafExitSlowness)
               ? NodeRole::kLeaf
               : NodeRole::kRelay;
  }
  std::ranges::sort(slow_nodes);
  for (const auto& [negated_slowness, index] : slow_nodes) {
    if (!is_dispensable(index, slowness)) continue;
    withheld_capacity -= nodes_[index].home_item_count / negated_slowness;
    if (withheld_capacity > kMaximumFollowerCapacity * total_capacity) break;
    roles_[index] = NodeRole::kFollower;
    Node& node = nodes_[index];
    if (adds_terms(old_roles[index]) && node.get_home_seconds() <= kFollowerExitSlowness * typical_seconds)
      node.link_memory = std::max(kLinkMemoryGrowth * node.link_memory, 1.0);
  }
}

bool WorkBalancer::is_dispensable(uint32_t node_index, std::span<const double> slowness) const {
  const auto is_fast = [&](uint32_t holder) { return slowness[holder] <= kFollowerExitSlowness; };
  const auto count_fast_holders = [&](uint32_t group_index) {
    return std::ranges::count_if(groups_[group_index].get_holders(), is_fast);
  };
  return std::ranges::all_of(nodes_[node_index].group_indices, [&](uint32_t group_index) {
    const WorkGroup& group = groups_[group_index];
    if (count_fast_holders(group_index) != 1 || group.holder_count == 2)
      return count_fast_holders(group_index) > 0;
    // One fast holder among several slow ones may already be the only one for other groups.
    const Node& holder = nodes_[*std::ranges::find_if(group.get_holders(), is_fast)];
    double forced_count = 0;
    for (const uint32_t index : holder.group_indices)
      forced_count += count_fast_holders(index) == 1 ? groups_[index].item_count : 0;
    return forced_count <= kMaximumForcedLoad * holder.home_item_count;
  });
}

void WorkBalancer::balance_group(size_t group_index, double foreign_penalty_seconds) {
  const WorkGroup& group = groups_[group_index];
  if (group.holder_count == 1) return;
  std::array<double, kMaximumHolderCount>& shares = shares_[group_index];
  // A holder's finish time without this group, and its items per second.
  std::array<double, kMaximumHolderCount> start_times{};
  std::array<double, kMaximumHolderCount> rates{};
  for (size_t index = 0; index < group.holder_count; ++index) {
    Node& node = nodes_[group.holders[index]];
    node.item_count -= shares[index];
    const double item_seconds = node.get_expected_item_seconds();
    start_times[index] =
        node.overhead_seconds + node.item_count * item_seconds + (index > 0 ? foreign_penalty_seconds : 0);
    rates[index] = adds_terms(roles_[group.holders[index]]) ? 1 / item_seconds : 0;
  }
  // Removes the latest holder until all that remain start before the common finish time.
  double finish_time = 0;
  for (;;) {
    double item_sum = group.item_count;
    double rate_sum = 0;
    size_t latest_index = 0;
    for (size_t index = 0; index < group.holder_count; ++index) {
      if (rates[index] == 0) continue;
      if (rate_sum == 0 || start_times[index] > start_times[latest_index]) latest_index = index;
      item_sum += start_times[index] * rates[index];
      rate_sum += rates[index];
    }
    finish_time = item_sum / rate_sum;
    if (start_times[latest_index] <= finish_time || rate_sum == rates[latest_index]) break;
    rates[latest_index] = 0;
  }
  for (size_t index = 0; index < group.holder_count; ++index) {
    shares[index] = std::max(finish_time - start_times[index], 0.0) * rates[index];
    nodes_[group.holders[index]].item_count += shares[index];
  }
}

std::array<uint32_t, kMaximumHolderCount> WorkBalancer::get_item_counts(size_t group_index) const {
  const WorkGroup& group = groups_[group_index];
  const std::array<double, kMaximumHolderCount>& shares = shares_[group_index];
  std::array<uint32_t, kMaximumHolderCount> counts{};
  uint32_t remaining_count = group.item_count;
  size_t greatest_index = SIZE_MAX;
  for (size_t index = 0; index < group.holder_count; ++index) {
    if (!adds_terms(roles_[group.holders[index]])) continue;
    counts[index] = static_cast<uint32_t>(std::min<double>(std::round(shares[index]), remaining_count));
    remaining_count -= counts[index];
    if (greatest_index == SIZE_MAX || shares[index] > shares[greatest_index]) greatest_index = index;
  }
  if (remaining_count > 0) counts[greatest_index] += remaining_count;
  return counts;
}

SpeedReport WorkBalancer::get_expected_speed(uint32_t node_index) const {
  const Node& node = nodes_[node_index];
  return {static_cast<float>(node.get_expected_item_seconds()), static_cast<float>(node.overhead_seconds),
          static_cast<float>(node.link_seconds)};
}

}  // namespace lockstep
