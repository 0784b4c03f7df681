#include "ptycho/job/rank_range.h"

#include <algorithm>

namespace lockstep::ptycho {
namespace {

constexpr uint64_t kMinimumFramesPerRank = 32;

}  // namespace

uint32_t count_fitting_ranks(const ClusterInfo& cluster, const std::vector<std::string>& labels,
                             const RankResources& resources) {
  uint32_t rank_count = 0;
  for (const WorkerInfo& worker : cluster.workers) {
    if (is_usable_worker(worker, labels))
      rank_count += resources.count_fitting_ranks(worker.slot_count, worker.gpu_count, worker.memory_bytes);
  }
  return rank_count;
}

RankRange select_rank_range(const ClusterInfo& cluster, const std::vector<std::string>& labels,
                            const RankResources& resources, uint64_t frame_count) {
  const auto account = std::ranges::find(cluster.accounts, cluster.account_name,
                                         [](const AccountInfo& info) { return info.account.name; });
  const uint32_t guaranteed_count =
      account == cluster.accounts.end() ? 0 : account->account.guaranteed_slot_count / resources.core_count;
  // The other half is left to a second scan, and to tasks that would otherwise lose their work at every scan.
  const uint32_t fitting_count = count_fitting_ranks(cluster, labels, resources);
  uint64_t maximum = std::clamp(guaranteed_count, fitting_count / 2, fitting_count);
  if (frame_count > 0) maximum = std::min(maximum, frame_count / kMinimumFramesPerRank);
  uint64_t minimum = maximum / 2;
  // A guarantee applies only to a gang that can run within it.
  if (guaranteed_count > 0) minimum = std::min<uint64_t>(minimum, guaranteed_count);
  return {.minimum = std::max<uint32_t>(minimum, 1), .maximum = std::max<uint32_t>(maximum, 1)};
}

}  // namespace lockstep::ptycho
