#include "wire_up/wire_up_command.h"

#include <CLI/CLI.hpp>
#include <algorithm>
#include <nlohmann/json.hpp>

#include "utilities/statistics.h"

namespace lockstep::ptycho {
namespace {

using Json = nlohmann::ordered_json;

Json summarize_report(const WireUpOptions& options, const WireUpReport& report) {
  std::vector<double> samples;
  std::map<std::string, std::vector<double>> samples_by_phase;
  for (const AttemptInfo& run : report.runs) {
    samples.push_back(run.wire_up_seconds);
    for (const auto& [name, seconds] : run.wire_up_phase_seconds) samples_by_phase[name].push_back(seconds);
  }
  Json summary{{"rank_count", options.rank_count},
               {"worker_count", report.worker_count},
               {"median_seconds", compute_median(samples)},
               {"maximum_seconds", *std::max_element(samples.begin(), samples.end())},
               {"run_seconds", samples},
               {"first_run_phase_seconds", report.runs.front().wire_up_phase_seconds}};
  for (const auto& [name, seconds] : samples_by_phase)
    summary["median_phase_seconds"][name] = compute_median(seconds);
  if (report.occupancy) {
    summary["occupancy"] = {{"minimum", report.occupancy->minimum},
                            {"mean", report.occupancy->mean},
                            {"maximum", report.occupancy->maximum},
                            {"task_starts_per_second", report.occupancy->task_starts_per_second}};
  }
  return summary;
}

void print_text(const WireUpReport& report, const Json& summary) {
  fmt::print("wire-up of {} ranks, {} workers, {} runs: median {:.3f} s, maximum {:.3f} s, first {:.3f} s\n",
             summary["rank_count"].get<uint32_t>(), report.worker_count, report.runs.size(),
             summary["median_seconds"].get<double>(), summary["maximum_seconds"].get<double>(),
             report.runs.front().wire_up_seconds);
  for (const auto& [name, seconds] : report.runs.front().wire_up_phase_seconds) {
    fmt::print("  {:<16} median {:.3f} s, first {:.3f} s\n", name,
               summary["median_phase_seconds"][name].get<double>(), seconds);
  }
  if (report.occupancy) {
    fmt::print("background load: {:.1f}% to {:.1f}% of the slots, {:.0f} task starts a second\n",
               100 * report.occupancy->minimum, 100 * report.occupancy->maximum,
               report.occupancy->task_starts_per_second);
  }
}

}  // namespace

void add_wire_up_options(CLI::App& command, WireUpOptions& options) {
  command.option_defaults()->always_capture_default();
  command.add_option("--ranks", options.rank_count, "The size of the gang")->check(CLI::Range(1, 100'000));
  command.add_option("--repeats", options.repeat_count, "The number of runs")->check(CLI::Range(1, 10'000));
  command.add_option("--workers", options.worker_count,
                     "The workers of the temporary cluster; 0 selects the fewest that suffice");
  command
      .add_option("--background-load", options.background_occupancy,
                  "The fraction of the slots that other users' tasks hold")
      ->check(CLI::Range(0.0, 0.95));
  command.add_option("--labels", options.required_labels, "The labels of the gang's workers")->delimiter(',');
  command.add_option("--background-labels", options.background_labels, "The labels of the tasks' workers")
      ->delimiter(',');
  command
      .add_option("--program", options.program.executable,
                  "The gang's executable; the default is the solver's")
      ->check(CLI::ExistingFile);
}

Status run_wire_up_command(const WireUpOptions& options) {
  LOCKSTEP_ASSIGN_OR_RETURN(const WireUpReport report, measure_wire_up(options));
  const Json summary = summarize_report(options, report);
  options.prints_json ? fmt::print("{}\n", summary.dump(2)) : print_text(report, summary);
  return {};
}

}  // namespace lockstep::ptycho
