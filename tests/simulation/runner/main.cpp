// Runs a range of simulation seeds, and prints each violation and the sum of the branch counts.
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "simulation/model/scenario.h"

namespace {

std::string crash_message;

/// A failed assertion in a state machine ends the process, so the handler names the seed.
void print_crash_message(int signal_number) {
  std::ignore = write(STDOUT_FILENO, crash_message.data(), crash_message.size());
  std::signal(signal_number, SIG_DFL);
}

}  // namespace

int main(int argument_count, char** arguments) {
  using namespace lockstep::simulation;
  uint64_t first_seed = 0;
  uint64_t seed_count = 1;
  ScenarioOptions options;
  CLI::App application("Simulates a Lockstep cluster under random faults");
  application.add_option("--seed", first_seed, "The first seed");
  application.add_option("--count", seed_count, "The number of consecutive seeds");
  application.add_flag("--trace", options.prints_trace, "Print the events and the coordinator's log");
  application.add_flag("--storage-faults", options.has_storage_faults,
                       "Add full, failing, hung and corrupt disks");
  application.add_flag("--accounts", options.has_accounts, "Add jobs, priorities and changing accounts");
  CLI11_PARSE(application, argument_count, arguments);

  for (const int signal_number : {SIGABRT, SIGSEGV}) std::signal(signal_number, print_crash_message);

  BranchCounts branch_counts;
  uint64_t step_count = 0;
  uint64_t violation_count = 0;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    crash_message = fmt::format("seed {} crashed\n", seed);
    const ScenarioResult result = run_scenario(seed, options);
    step_count += result.step_count;
    for (const auto& [name, count] : result.branch_counts) branch_counts[name] += count;
    if (result.violation.empty()) continue;
    ++violation_count;
    fmt::print("seed {} {}\n", seed, result.violation);
    std::fflush(stdout);
  }
  for (const auto& [name, count] : branch_counts) fmt::print("{:10} {}\n", count, name);
  fmt::print("{} seeds, {} steps, {} violations\n", seed_count, step_count, violation_count);
  return violation_count == 0 ? EXIT_SUCCESS : EXIT_FAILURE;
}
