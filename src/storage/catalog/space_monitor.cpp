#include "storage/catalog/space_monitor.h"

#include <fmt/format.h>

#include "storage/format/containers.h"

namespace lockstep::storage {
namespace {

constexpr uint64_t kWarningFreePercent = 20;
constexpr uint64_t kFullFreePercent = 1;
constexpr int64_t kWarningHourCount = 24;
constexpr Duration kGrowthWindow = std::chrono::hours(1);
constexpr Duration kGrowthInterval = std::chrono::minutes(1);
constexpr size_t kMaximumNamedWorkerCount = 10;

bool has_at_most_free(const StorageSpace& space, uint64_t percent) {
  return space.free_bytes <= (space.used_bytes + space.free_bytes) / 100 * percent;
}

}  // namespace

bool is_nearly_full(const wire::DiskUsage& usage) {
  return has_at_most_free({usage.used_bytes(), usage.free_bytes()}, kFullFreePercent);
}

void SpaceMonitor::set_usage(WorkerId worker_id, const wire::DiskUsage& usage, Duration uptime) {
  // The data that a worker had before it connected is no growth.
  if (const StorageSpace* previous = find_value(spaces_, worker_id)) {
    if (growth_intervals_.empty() || uptime - growth_intervals_.back().start_time >= kGrowthInterval)
      growth_intervals_.push_back({.start_time = uptime});
    growth_intervals_.back().growth_bytes += static_cast<int64_t>(usage.used_bytes() - previous->used_bytes);
    while (uptime - growth_intervals_.front().start_time > kGrowthWindow) growth_intervals_.pop_front();
  }
  spaces_[worker_id] = {usage.used_bytes(), usage.free_bytes()};
}

StorageSpace SpaceMonitor::get_space(WorkerId worker_id) const {
  const StorageSpace* space = find_value(spaces_, worker_id);
  return space != nullptr ? *space : StorageSpace();
}

uint64_t SpaceMonitor::sum_free_bytes() const {
  uint64_t free_bytes = 0;
  for (const auto& [worker_id, space] : spaces_) free_bytes += space.free_bytes;
  return free_bytes;
}

std::vector<uint32_t> SpaceMonitor::list_low_space_workers() const {
  std::vector<uint32_t> worker_ids;
  for (const auto& [worker_id, space] : spaces_) {
    if (has_at_most_free(space, kWarningFreePercent)) worker_ids.push_back(worker_id.value);
  }
  return worker_ids;
}

std::vector<std::string> SpaceMonitor::list_warnings(Duration uptime) const {
  std::vector<std::string> warnings;
  if (const std::vector<uint32_t> worker_ids = list_low_space_workers(); !worker_ids.empty()) {
    const auto named_ids = std::span(worker_ids).first(std::min(worker_ids.size(), kMaximumNamedWorkerCount));
    warnings.push_back(fmt::format(
        "disks are nearly full: {} of {} workers have at most {}% of their storage space free (IDs {}{})",
        worker_ids.size(), spaces_.size(), kWarningFreePercent, fmt::join(named_ids, ", "),
        named_ids.size() < worker_ids.size() ? ", ..." : ""));
  }
  int64_t growth_bytes = 0;
  for (const GrowthInterval& interval : growth_intervals_) {
    if (uptime - interval.start_time <= kGrowthWindow) growth_bytes += interval.growth_bytes;
  }
  const uint64_t free_bytes = sum_free_bytes();
  if (std::cmp_less(free_bytes, growth_bytes * kWarningHourCount)) {
    warnings.push_back(fmt::format(
        "disks will be full in about {:.1f} hours: stored data grew by {:.0f} MB in the last hour, and "
        "{:.0f} MB are free",
        static_cast<double>(free_bytes) / static_cast<double>(growth_bytes),
        static_cast<double>(growth_bytes) / 1e6, static_cast<double>(free_bytes) / 1e6));
  }
  return warnings;
}

void SpaceMonitor::add_metrics(std::map<std::string, double>& metrics, Duration uptime) const {
  metrics["lockstep_storage_free_bytes"] = static_cast<double>(sum_free_bytes());
  metrics["lockstep_storage_low_space_workers"] = static_cast<double>(list_low_space_workers().size());
  metrics["lockstep_storage_space_warnings"] = static_cast<double>(list_warnings(uptime).size());
}

}  // namespace lockstep::storage
