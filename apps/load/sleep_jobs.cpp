#include "load/sleep_jobs.h"

#include <algorithm>

namespace lockstep::load {
namespace {

Job make_command_job(StageKind kind, uint32_t process_count, std::vector<std::string> arguments) {
  Job job{.name = "sleep"};
  job.add_stage({.name = "sleep",
                 .kind = kind,
                 .program = {.executable = {}, .arguments = std::move(arguments), .uses_runtime = false},
                 .process_count = process_count});
  return job;
}

std::string format_seconds(Duration duration) { return fmt::format("{:.3f}", to_seconds(duration)); }

}  // namespace

Job make_sleeping_task_job(std::span<const Duration> durations) {
  std::vector<std::string> arguments{"/bin/sh", "-c", R"(shift "$LOCKSTEP_TASK_INDEX" && exec sleep "$1")",
                                     "sh"};
  for (const Duration duration : durations) arguments.push_back(format_seconds(duration));
  return make_command_job(StageKind::kTask, durations.size(), std::move(arguments));
}

Job make_sleeping_gang_job(uint32_t rank_count, Duration duration) {
  return make_command_job(StageKind::kGang, rank_count, {"sleep", format_seconds(duration)});
}

Result<std::vector<std::unique_ptr<Client>>> connect_users(const std::filesystem::path& cluster_file,
                                                           uint32_t user_count) {
  std::vector<std::unique_ptr<Client>> clients(user_count);
  for (uint32_t index = 0; index < user_count; ++index) {
    LOCKSTEP_ASSIGN_OR_RETURN(
        clients[index],
        Client::connect({.cluster_file = cluster_file, .acting_user = fmt::format("load-{:02}", index + 1)}));
  }
  return clients;
}

uint32_t count_live_slots(const ClusterInfo& cluster, const std::vector<std::string>& required_labels) {
  uint32_t slot_count = 0;
  for (const WorkerInfo& worker : cluster.workers) {
    const bool has_labels =
        std::all_of(required_labels.begin(), required_labels.end(), [&](const std::string& label) {
          return std::find(worker.labels.begin(), worker.labels.end(), label) != worker.labels.end();
        });
    if (has_labels && (worker.state == "live" || worker.state == "suspect")) slot_count += worker.slot_count;
  }
  return slot_count;
}

}  // namespace lockstep::load
