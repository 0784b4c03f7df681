#include "ptycho/pipeline/storage_quota.h"

#include <algorithm>

namespace lockstep::ptycho {
namespace {

/// A detector cannot repeat a frame, so a scan exceeds the quota while this fraction of the space is free.
constexpr double kReservedSpaceFraction = 0.2;

}  // namespace

Status check_storage_quota(Client& client, const std::string& stream_name,
                           const std::vector<std::string>& labels) {
  LOCKSTEP_ASSIGN_OR_RETURN(const ClusterInfo cluster, client.get_cluster());
  const auto info = std::ranges::find(cluster.accounts, cluster.account_name,
                                      [](const AccountInfo& other) { return other.account.name; });
  if (info == cluster.accounts.end() ||
      info->stored_bytes < info->account.storage_quota_bytes.value_or(UINT64_MAX))
    return {};
  double free_bytes = 0;
  double total_bytes = 0;
  for (const WorkerInfo& worker : cluster.workers) {
    if (!is_usable_worker(worker, labels)) continue;
    free_bytes += static_cast<double>(worker.storage_free_bytes);
    total_bytes += static_cast<double>(worker.storage_free_bytes + worker.storage_used_bytes);
  }
  if (free_bytes >= kReservedSpaceFraction * total_bytes || client.get_dataset(stream_name).ok()) return {};
  return make_error(
      ErrorCode::kResourceExhausted,
      "account {} has reached its storage quota of {} bytes and the cluster is {:.0f}% full, so new "
      "scans wait in the spools",
      cluster.account_name, *info->account.storage_quota_bytes, 100 * (1 - free_bytes / total_bytes));
}

}  // namespace lockstep::ptycho
