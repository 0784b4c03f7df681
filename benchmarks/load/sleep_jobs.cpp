#include "load/sleep_jobs.h"

#include <algorithm>
#include <thread>

#include "lockstep/gang.h"

namespace lockstep::load {
namespace {

constexpr char kEmptyFunction[] = "empty";
constexpr char kSleepFunction[] = "sleep";

std::string format_seconds(Duration duration) { return fmt::format("{:.3f}", to_seconds(duration)); }

}  // namespace

Job make_sleeping_task_job(std::span<const Duration> durations) {
  std::vector<std::string> arguments{"/bin/sh", "-c", R"(shift "$LOCKSTEP_TASK_INDEX" && exec sleep "$1")",
                                     "sh"};
  for (const Duration duration : durations) arguments.push_back(format_seconds(duration));
  Job job{.name = "sleep"};
  job.add_stage({.name = "sleep",
                 .program = {.executable = {}, .arguments = std::move(arguments), .uses_runtime = false},
                 .process_count = static_cast<uint32_t>(durations.size())});
  return job;
}

Job make_plain_gang_job(uint32_t rank_count, Duration duration) {
  Job job{.name = "sleep"};
  job.add_stage(
      {.name = "sleep",
       .kind = StageKind::kGang,
       .program = {.executable = {}, .arguments = {"sleep", format_seconds(duration)}, .uses_runtime = false},
       .process_count = rank_count});
  return job;
}

Job make_sleeping_gang_job(uint32_t rank_count, Duration duration) {
  Job job{.name = kSleepFunction};
  job.add_stage({.kind = StageKind::kGang,
                 .function = kSleepFunction,
                 .parameters = format_seconds(duration),
                 .process_count = rank_count});
  return job;
}

Job make_empty_task_job(uint32_t task_count) {
  Job job{.name = "empty tasks"};
  job.add_stage({.function = kEmptyFunction, .process_count = task_count});
  return job;
}

FunctionRegistry make_load_function_registry() {
  const auto sleep_in_rank = [](Gang& gang) {
    std::this_thread::sleep_for(from_seconds(std::stod(std::string(gang.parameters()))));
    return Status();
  };
  return {.task_functions = {{kEmptyFunction, [](Task&) { return Status(); }}},
          .gang_functions = {{kSleepFunction, sleep_in_rank}}};
}

Result<std::vector<std::unique_ptr<Client>>> connect_users(const std::filesystem::path& cluster_file,
                                                           uint32_t user_count, Duration request_timeout) {
  std::vector<std::unique_ptr<Client>> clients(user_count);
  for (uint32_t index = 0; index < user_count; ++index) {
    LOCKSTEP_ASSIGN_OR_RETURN(clients[index],
                              Client::connect({.cluster_file = cluster_file,
                                               .acting_user = fmt::format("load-{:02}", index + 1),
                                               .request_timeout = request_timeout}));
  }
  return clients;
}

}  // namespace lockstep::load
