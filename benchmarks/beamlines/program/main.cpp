// The command line of lockstep-bench-beamlines, to which `lockstep bench beamlines` forwards.
#include "beamlines/program/facility_report.h"
#include "ptycho/command/command_line.h"
#include "ptycho/pipeline/services.h"

namespace lockstep::ptycho {
namespace {

Status run_beamlines_command(const GlobalOptions& global, const FacilityOptions& options) {
  LOCKSTEP_ASSIGN_OR_RETURN(const FacilityMeasurement run, run_facility(global.cluster_file, options));
  Report report = make_facility_report(options, run, /*lists_scans=*/global.prints_json);
  report["command"] = global.command_line;
  print_report(global, report);
  return check_facility_results(run);
}

void add_beamlines_command(CommandLine& command_line) {
  CLI::App& command = *command_line.add_command("bench", "Run a benchmark")
                           .require_subcommand(1)
                           ->add_subcommand("beamlines", "Latency of ten pipelines on a full cluster");
  auto& options = command_line.bind_command<FacilityOptions>(command, run_beamlines_command);
  command.option_defaults()->always_capture_default();
  command.add_option("--seed", options.seed, "Of the scans, the other jobs and the faults");
  command.add_option("--seconds", options.duration_seconds, "The duration of the trace")
      ->check(CLI::Range(1.0, 86'400.0));
  command.add_option("--workers", options.worker_count, "Of the temporary cluster")
      ->check(CLI::Range(3, 1000));
  command.add_option("--slots", options.slots_per_worker, "Of each of its workers. Give each slot a core")
      ->check(CLI::Range(1, 1000));
  command.add_option("--scan-load", options.scan_load, "The share of the slots that the scans need")
      ->check(CLI::Range(0.01, 1.0));
  command.add_option("--background-load", options.background_load, "The share that other users demand")
      ->check(CLI::Range(0.0, 2.0));
  command
      .add_option("--guaranteed-share", options.guaranteed_share,
                  "The share that the beamlines' accounts guarantee, but at least one slot each")
      ->check(CLI::Range(0.0, 1.0));
  command.add_flag("--fixed-ranks", options.has_fixed_ranks,
                   "Each pipeline sets `ranks` to its part of that share");
  command.add_flag("--priorities", options.has_priorities,
                   "Beamlines with smaller scans have a higher priority");
  command.add_flag("!--no-accounts", options.has_accounts, "The beamlines have only their priority");
  command
      .add_option("--fault-interval", options.fault_interval_seconds,
                  "Seconds between faults of the temporary cluster; 0 injects none")
      ->check(CLI::Range(0.0, 86'400.0));
  command.add_option("--sender-host", options.sender_host,
                     "The address of this machine that the workers reach");
  command
      .add_option("--gateway-labels", options.gateway_labels,
                  "Of a given cluster's workers that run gateways")
      ->delimiter(',');
  command.add_option("--archive-directory", options.archive_directory,
                     "On the workers. By default, a given cluster archives nothing");
}

}  // namespace
}  // namespace lockstep::ptycho

int main(int argument_count, char** arguments) {
  using namespace lockstep::ptycho;
  lockstep::FunctionRegistry registry = make_service_registry();
  add_compute_functions(registry);
  lockstep::serve_functions(registry);
  CommandLine command_line;
  add_beamlines_command(command_line);
  return command_line.run_command(argument_count, arguments);
}
