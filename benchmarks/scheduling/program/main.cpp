// `lockstep bench schedule` (docs/scheduling.md).
#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "load/sleep_jobs.h"
#include "lockstep/interruption.h"
#include "scheduling/program/trace_replay.h"

namespace lockstep::load {
namespace {

struct Options {
  std::string cluster_file;
  TraceOptions trace;
  uint32_t empty_task_count = 30'000;
  bool prints_json = false;
};

struct Report {
  uint32_t slot_count = 0;
  ReplayReport replay;
  CoordinatorLoad empty_task_load;
};

Result<Report> run_benchmark(Options options) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto users, connect_users(options.cluster_file, options.trace.user_count));
  LOCKSTEP_ASSIGN_OR_RETURN(const ClusterInfo cluster, users.front()->get_cluster());
  Report report{.slot_count = count_live_slots(cluster)};
  if (report.slot_count == 0)
    return Status(ErrorCode::kFailedPrecondition, "the cluster has no live worker with slots");
  options.trace.slot_count = report.slot_count;
  const std::vector<TraceJob> trace = generate_trace(options.trace);
  fmt::print(stderr, "Submitting {} jobs in {} s to {} slots\n", trace.size(),
             to_seconds(options.trace.duration), report.slot_count);
  LOCKSTEP_ASSIGN_OR_RETURN(report.replay, replay_trace(users, trace, options.trace.duration));

  fmt::print(stderr, "Running {} empty tasks\n", options.empty_task_count);
  LOCKSTEP_ASSIGN_OR_RETURN(report.empty_task_load,
                            measure_empty_tasks(*users.front(), options.empty_task_count));
  return report;
}

nlohmann::ordered_json to_json(const CoordinatorLoad& load) {
  return {{"task_starts_per_second", load.task_starts_per_second},
          {"task_evictions_per_second", load.task_evictions_per_second},
          {"coordinator_core_count", load.core_count},
          {"coordinator_peak_memory_bytes", load.peak_memory_bytes},
          {"coordinator_longest_step_seconds", load.longest_step_seconds}};
}

void print_json(const Report& report) {
  nlohmann::ordered_json json{{"slot_count", report.slot_count}, {"utilization", report.replay.utilization}};
  json.update(to_json(report.replay.coordinator_load));
  for (const QueueTimeSummary& summary : report.replay.queue_times) {
    json["queue_times"].push_back({{"job_class", summary.job_class},
                                   {"job_count", summary.job_count},
                                   {"median_seconds", summary.median_seconds},
                                   {"percentile_95_seconds", summary.percentile_95_seconds},
                                   {"maximum_seconds", summary.maximum_seconds}});
  }
  json["empty_tasks"] = to_json(report.empty_task_load);
  fmt::print("{}\n", json.dump(2));
}

void print_table(const Report& report) {
  fmt::print("{}\nutilization: {:.1f}% of {} slots\n", format_queue_times(report.replay.queue_times),
             100 * report.replay.utilization, report.slot_count);
  fmt::print("trace: {}\nempty tasks: {}\n", format_coordinator_load(report.replay.coordinator_load),
             format_coordinator_load(report.empty_task_load));
}

void add_seconds_option(CLI::App& command, const std::string& name, Duration& duration,
                        const std::string& description) {
  command
      .add_option_function<double>(
          name, [&duration](double seconds) { duration = from_seconds(seconds); }, description)
      ->check(CLI::Range(0.1, 3600.0))
      ->default_str(fmt::format("{}", to_seconds(duration)));
}

void add_options(CLI::App& command, Options& options) {
  TraceOptions& trace = options.trace;
  command.add_option("--seed", trace.seed, "The seed of the trace");
  command.add_option("--users", trace.user_count, "The number of users")->check(CLI::Range(1, 100));
  add_seconds_option(command, "--seconds", trace.duration, "The duration of the trace");
  add_seconds_option(command, "--mean-process-seconds", trace.mean_process_duration,
                     "The mean duration of a task or gang");
  command
      .add_option("--load", trace.offered_load, "The offered work, as a fraction of the cluster's capacity")
      ->check(CLI::Range(0.01, 2.0));
  command
      .add_option("--gang-fraction", trace.gang_work_fraction,
                  "The fraction of the work that belongs to gangs")
      ->check(CLI::Range(0.0, 1.0));
  command
      .add_option("--empty-tasks", options.empty_task_count,
                  "The number of tasks that measure the peak start rate")
      ->check(CLI::Range(1, 1'000'000));
}

}  // namespace
}  // namespace lockstep::load

int main(int argument_count, char** arguments) {
  using namespace lockstep::load;
  lockstep::serve_functions(make_load_function_registry());

  Options options;
  CLI::App application("Lockstep's scheduling benchmark", "lockstep");
  application.option_defaults()->always_capture_default();
  application.fallthrough()->require_subcommand(1);
  application.add_option("--cluster", options.cluster_file,
                         "An administrator's client.toml; the default is LOCKSTEP_CLUSTER");
  application.add_flag("--json", options.prints_json, "Print one JSON document");
  CLI::App* bench = application.add_subcommand("bench")->require_subcommand(1);
  add_options(*bench->add_subcommand("schedule", "Measure queue times and task starts under a seeded trace"),
              options);
  try {
    application.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    constexpr int kSyntaxErrorExitStatus = 2;
    return application.exit(error) == 0 ? EXIT_SUCCESS : kSyntaxErrorExitStatus;
  }

  lockstep::install_interruption_handler();
  const lockstep::Result<Report> report = run_benchmark(options);
  if (!report.ok()) {
    fmt::print(stderr, "lockstep: {}\n", report.status().message());
    return EXIT_FAILURE;
  }
  options.prints_json ? print_json(*report) : print_table(*report);
  return EXIT_SUCCESS;
}
