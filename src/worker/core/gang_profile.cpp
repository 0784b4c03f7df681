#include "worker/core/gang_profile.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <vector>

#include "common/profile.h"
#include "utilities/statistics.h"

namespace lockstep {
namespace {

constexpr size_t kMaximumSlowWorkerCount = 5;
/// A cause is named if it costs a node this fraction of its time more than it costs the median node.
constexpr double kMinimumExcessFraction = 0.1;
/// Shorter delays are the noise of any short gang.
constexpr double kMinimumExcessSeconds = 0.05;

/// The n-th phase of a name on one node corresponds to the n-th of that name on the others.
void add_phases(const NodeProfiles& nodes, proto::GangProfile& profile) {
  using PhaseKey = std::pair<std::string, int>;
  std::vector<PhaseKey> keys;
  std::map<PhaseKey, std::vector<double>> end_seconds;
  for (const proto::NodeProfile& node : nodes) {
    std::map<std::string, int> counts;
    for (const proto::PhaseEnd& phase : node.phases()) {
      const PhaseKey key{phase.name(), counts[phase.name()]++};
      if (!end_seconds.contains(key)) {
        if (std::ssize(keys) >= kMaximumPhaseCount && !phase.name().empty()) continue;
        keys.push_back(key);
      }
      end_seconds[key].push_back(phase.seconds());
    }
  }
  std::ranges::stable_partition(keys, [](const PhaseKey& key) { return !key.first.empty(); });
  for (const PhaseKey& key : keys) {
    proto::GangProfile::Phase& phase = *profile.add_phases();
    phase.set_name(key.first);
    phase.set_median_seconds(compute_quantile(end_seconds[key], 0.5));
    phase.set_p90_seconds(compute_quantile(end_seconds[key], 0.9));
    phase.set_last_seconds(compute_quantile(end_seconds[key], 1));
  }
}

double get_compute_seconds(const proto::NodeProfile& node) {
  const proto::TimeUsage& usage = node.usage();
  return std::max(0.0, usage.cpu_seconds() - usage.polling_seconds() - usage.communication_seconds());
}

/// A node that has finished waits for the last one.
void add_core_seconds(const NodeProfiles& nodes, proto::GangProfile& profile) {
  const double elapsed_seconds =
      std::ranges::max(nodes, {}, &proto::NodeProfile::elapsed_seconds).elapsed_seconds();
  for (const proto::NodeProfile& node : nodes) {
    const proto::TimeUsage& usage = node.usage();
    const double compute_seconds = get_compute_seconds(node);
    const double communication_seconds = std::min(usage.communication_seconds(), usage.cpu_seconds());
    const double idle_seconds =
        std::max(0.0, node.core_count() * elapsed_seconds - compute_seconds - communication_seconds);
    const double disk_seconds =
        std::min(idle_seconds, usage.storage_seconds() * node.core_count() / std::max(node.rank_count(), 1U));
    profile.set_compute_seconds(profile.compute_seconds() + compute_seconds);
    profile.set_communication_seconds(profile.communication_seconds() + communication_seconds);
    profile.set_disk_seconds(profile.disk_seconds() + disk_seconds);
    profile.set_wait_seconds(profile.wait_seconds() + idle_seconds - disk_seconds);
  }
}

/// The quantities in which a slow node differs from the median one.
struct NodeFigures {
  double granted_fraction = 1;  ///< Of the CPU time that its ranks requested.
  double compute_seconds = 0;   ///< For each core, like `work_amount`.
  double work_amount = 0;
  double storage_seconds = 0;  ///< For each rank.
};

NodeFigures compute_figures(const proto::NodeProfile& node) {
  const proto::TimeUsage& usage = node.usage();
  const double requested_seconds = usage.cpu_seconds() + usage.run_queue_seconds();
  const double core_count = node.core_count() > 0 ? node.core_count() : 1;
  return {
      (requested_seconds > 0 ? usage.cpu_seconds() / requested_seconds : 1) * (1 - node.stolen_fraction()),
      get_compute_seconds(node) / core_count, usage.work_amount() / core_count,
      usage.storage_seconds() / std::max(node.rank_count(), 1U)};
}

NodeFigures compute_median_figures(const std::vector<NodeFigures>& nodes) {
  const auto get_median = [&](double NodeFigures::*field) {
    std::vector<double> values;
    for (const NodeFigures& node : nodes) values.push_back(node.*field);
    return compute_median(std::move(values));
  };
  return {get_median(&NodeFigures::granted_fraction), get_median(&NodeFigures::compute_seconds),
          get_median(&NodeFigures::work_amount), get_median(&NodeFigures::storage_seconds)};
}

struct Delay {
  double seconds = 0;  ///< Beyond those of the median node.
  uint32_t worker_id = 0;
  std::string reason;
};

/// Returns the cause that costs the node most. Without CPU time or with a slow processor, that is the time
/// which it would lose with the median node's work, because a gang that shares its work gives it less.
Delay find_largest_delay(const NodeFigures& node, const NodeFigures& median) {
  const double work_seconds = std::max(node.compute_seconds, median.compute_seconds);
  const double wall_factor = 1 / std::max(median.granted_fraction, 0.01);
  std::vector<Delay> delays{
      {work_seconds * (1 / std::max(node.granted_fraction, 0.01) - wall_factor), 0,
       fmt::format("its ranks got {:.0f}% of the CPU time that they requested, against {:.0f}% on the median "
                   "worker; its host or other programs took the rest",
                   100 * node.granted_fraction, 100 * median.granted_fraction)},
      {node.storage_seconds - median.storage_seconds, 0,
       fmt::format("its ranks waited {:.2f} s for storage, against {:.2f} s on the median worker",
                   node.storage_seconds, median.storage_seconds)}};
  if (node.work_amount > 0 && median.work_amount > 0 && median.compute_seconds > 0) {
    const double work_ratio = node.work_amount / median.work_amount;
    const double cost_ratio = node.compute_seconds / median.compute_seconds / work_ratio;
    // A node that has more work only because it is faster delays nobody.
    delays.push_back({wall_factor * std::min(median.compute_seconds * (work_ratio - 1),
                                             node.compute_seconds - median.compute_seconds),
                      0, fmt::format("it had {:.2f} times the work of the median worker", work_ratio)});
    delays.push_back(
        {wall_factor * node.compute_seconds * (1 - 1 / cost_ratio), 0,
         fmt::format("it needed {:.2f} times the median worker's CPU time for a unit of work", cost_ratio)});
  } else {
    delays.push_back(
        {wall_factor * (node.compute_seconds - median.compute_seconds), 0,
         fmt::format("it computed for {:.2f} s, against {:.2f} s on the median worker: more work or a "
                     "slower processor",
                     node.compute_seconds, median.compute_seconds)});
  }
  return std::ranges::max(delays, {}, &Delay::seconds);
}

void add_slowest_workers(const NodeProfiles& nodes, proto::GangProfile& profile) {
  std::vector<NodeFigures> figures;
  for (const proto::NodeProfile& node : nodes) figures.push_back(compute_figures(node));
  const NodeFigures median = compute_median_figures(figures);
  std::vector<Delay> delays;
  for (int index = 0; index < nodes.size(); ++index) {
    Delay delay = find_largest_delay(figures[index], median);
    delay.worker_id = nodes[index].worker_id();
    if (delay.seconds >=
        std::max(kMinimumExcessSeconds, kMinimumExcessFraction * nodes[index].elapsed_seconds()))
      delays.push_back(std::move(delay));
  }
  std::ranges::stable_sort(delays, std::greater(), &Delay::seconds);
  delays.resize(std::min(delays.size(), kMaximumSlowWorkerCount));
  for (const Delay& delay : delays) {
    proto::GangProfile::SlowWorker& worker = *profile.add_slowest_workers();
    worker.set_worker_id(delay.worker_id);
    worker.set_reason(delay.reason);
  }
}

}  // namespace

proto::GangProfile summarize_profiles(const NodeProfiles& nodes) {
  proto::GangProfile profile;
  if (nodes.empty()) return profile;
  add_phases(nodes, profile);
  add_core_seconds(nodes, profile);
  add_slowest_workers(nodes, profile);
  return profile;
}

}  // namespace lockstep
