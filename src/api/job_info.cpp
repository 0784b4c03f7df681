#include "lockstep/job_info.h"

#include <algorithm>
#include <array>

namespace lockstep {

std::string_view to_string(JobState state) {
  return std::array{"queued", "running", "succeeded", "failed", "cancelled"}.at(static_cast<size_t>(state));
}

std::string_view to_string(AttemptState state) {
  return std::array{"launching", "running", "fenced", "committed", "loading"}.at(static_cast<size_t>(state));
}

std::string_view to_string(StageKind kind) {
  return std::array{"task", "gang", "service"}.at(static_cast<size_t>(kind));
}

bool is_usable_worker(const WorkerInfo& worker, const std::vector<std::string>& required_labels) {
  const auto has_label = [&](const std::string& label) {
    return std::ranges::count(worker.labels, label) > 0;
  };
  return (worker.state == "live" || worker.state == "suspect") &&
         std::ranges::all_of(required_labels, has_label);
}

uint32_t count_live_slots(const ClusterInfo& cluster, const std::vector<std::string>& required_labels) {
  uint32_t slot_count = 0;
  for (const WorkerInfo& worker : cluster.workers) {
    if (is_usable_worker(worker, required_labels)) slot_count += worker.slot_count;
  }
  return slot_count;
}

}  // namespace lockstep
