// `lockstep bench allreduce` and `lockstep bench collectives` (docs/collectives.md).
#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "collectives/harness/harness.h"
#include "collectives/program/benchmark_job.h"

namespace lockstep::collective_benchmark {
namespace {

struct Options {
  JobOptions job;
  std::vector<std::string> operations = list_operation_names();
  std::vector<size_t> sizes_bytes = {8, 1'000, 64'000, 1'000'000, 16'000'000};
  uint32_t repeat_count = 10;
  bool prints_json = false;
};

void add_options(CLI::App& command, Options& options) {
  const std::map<std::string, bool> buffer_kinds = {{"shared", true}, {"heap", false}};
  const std::map<std::string, AllreduceSchedule> schedules = {
      {"automatic", AllreduceSchedule::kAutomatic},
      {"tree", AllreduceSchedule::kTree},
      {"ring", AllreduceSchedule::kRing},
      {"circulant", AllreduceSchedule::kCirculant},
      {"two-dimensional", AllreduceSchedule::kTwoDimensional}};
  const auto add_choice = [&](const std::string& name, const auto& choices, auto& target,
                              const std::string& description) {
    command
        .add_option_function<std::string>(
            name, [&target, choices](const std::string& choice) { target = choices.at(choice); }, description)
        ->check(CLI::IsMember(choices));
  };
  RankOptions& rank_options = options.job.rank_options;
  command
      .add_option("--cluster", options.job.cluster_file, "A client.toml; the default is a temporary cluster")
      ->envname("LOCKSTEP_CLUSTER");
  command.add_option("--slots", options.job.slot_count, "Slots per worker of a temporary cluster")
      ->check(CLI::Range(1, 1024));
  command.add_option("--labels", options.job.required_labels, "Labels that the workers must have")
      ->delimiter(',');
  command.add_option("--ranks", options.job.rank_count, "The number of ranks")->check(CLI::Range(1, 10'000));
  command.add_option("--bytes", options.sizes_bytes, "The size of each rank's larger buffer")->delimiter(',');
  command.add_option("--repeats", options.repeat_count, "The number of samples")
      ->check(CLI::Range(1, 1'000'000));
  add_choice("--buffer", buffer_kinds, rank_options.uses_shared_buffers,
             "The buffers' memory; the default is shared");
  add_choice("--schedule", schedules, rank_options.tuning.schedule, "The allreduce schedule between nodes");
  command.add_option("--connections", rank_options.tuning.connection_count,
                     "Connections per node pair; 0 is automatic");
  command.add_option("--segment-bytes", rank_options.tuning.segment_size_bytes,
                     "The unit of pipelining; 0 is automatic");
  command.add_option("--radix", rank_options.tuning.radix, "1 + the peers in a step; 0 is automatic");
  command.add_flag("--json", options.prints_json, "Print one JSON document");
}

std::string make_plan(const Options& options) {
  std::string plan = std::to_string(options.repeat_count);
  for (const std::string& operation : options.operations) {
    for (size_t size_bytes : operation == "barrier" ? std::vector<size_t>{0} : options.sizes_bytes) {
      plan += fmt::format(" {} {}", operation, size_bytes);
    }
  }
  return plan;
}

void print_reports(const std::vector<std::string>& reports, bool prints_json) {
  nlohmann::ordered_json results;
  for (const std::string& report : reports) results.push_back(nlohmann::ordered_json::parse(report));
  if (prints_json) {
    nlohmann::ordered_json document = results.size() == 1 ? results[0] : nlohmann::ordered_json::object();
    document["results"] = results;
    fmt::print("{}\n", document.dump(2));
    return;
  }
  fmt::print("{:<18}{:>12}{:>16}{:>16}\n", "operation", "bytes", "median (us)", "maximum (us)");
  for (const auto& result : results) {
    fmt::print("{:<18}{:>12}{:>16.2f}{:>16.2f}\n", result["operation"].get<std::string>(),
               result["size_bytes"].get<size_t>(), 1e6 * result["median_seconds"].get<double>(),
               1e6 * result["maximum_seconds"].get<double>());
  }
}

}  // namespace
}  // namespace lockstep::collective_benchmark

int main(int argument_count, char** arguments) {
  using namespace lockstep::collective_benchmark;
  serve_benchmark_function();

  Options options;
  CLI::App application("Lockstep's collective benchmarks", "lockstep");
  application.option_defaults()->always_capture_default();
  CLI::App* bench = application.require_subcommand(1)->add_subcommand("bench")->require_subcommand(1);
  CLI::App* allreduce = bench->add_subcommand("allreduce", "Time one allreduce");
  add_options(*allreduce, options);
  allreduce->get_option("--bytes")->required();
  allreduce->callback([&] { options.operations = {"allreduce"}; });
  CLI::App* collectives = bench->add_subcommand("collectives", "Time every collective over a range of sizes");
  add_options(*collectives, options);
  collectives->add_option("--operations", options.operations)
      ->delimiter(',')
      ->check(CLI::IsMember(list_operation_names()));
  try {
    application.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    constexpr int kSyntaxErrorExitStatus = 2;
    return application.exit(error) == 0 ? EXIT_SUCCESS : kSyntaxErrorExitStatus;
  }

  options.job.plan = make_plan(options);
  const auto reports = run_benchmark_job(options.job);
  if (!reports.ok()) {
    fmt::print(stderr, "lockstep: {}\n", reports.status().message());
    return EXIT_FAILURE;
  }
  print_reports(*reports, options.prints_json);
  return EXIT_SUCCESS;
}
