// The command line of lockstep-ptycho, to which `lockstep` forwards its ptychography commands.
#include "lockstep/program.h"
#include "ptycho/command/command_line.h"
#include "ptycho/command/command_options.h"
#include "ptycho/command/reprocess_command.h"
#include "ptycho/pipeline/services.h"

namespace lockstep::ptycho {
namespace {

void add_scan_commands(CommandLine& command_line) {
  CLI::App& reconstruct = command_line.add_command("reconstruct", "Reconstruct an image from a scan");
  const auto run_command = [&reconstruct](const GlobalOptions& global, ReconstructOptions options) {
    options.pipeline.reconstruction.settings = collect_settings(reconstruct);
    return run_reconstruct_command(global, std::move(options));
  };
  add_reconstruct_options(reconstruct,
                          command_line.bind_command<ReconstructOptions>(reconstruct, run_command));
  CLI::App& simulate = command_line.add_command("simulate", "Simulate a detector or replay a scan");
  add_simulate_options(simulate, command_line.bind_command<SimulateOptions>(simulate, run_simulate_command));
}

void add_pipeline_commands(CommandLine& command_line) {
  CLI::App& pipeline =
      command_line.add_command("pipeline", "Turn each series of a detector into a reconstruction");
  pipeline.require_subcommand(1);
  const auto add_command = [&](const char* name, const char* target, auto function, const char* description) {
    CLI::App& command = *pipeline.add_subcommand(name, description);
    auto& options = command_line.bind_command<PipelineCommandOptions>(command, function);
    command.add_option(target, options.target)->required();
    if (function == run_pipeline_status_command) {
      command
          .add_option("--limit", options.scan_limit, "List only this many of the newest scans; 0 lists all")
          ->capture_default_str()
          ->check(CLI::Range(0, 10'000));
    }
    if (function == run_pipeline_export_command) {
      command.add_option("--output", options.output_path)->required();
      command.add_flag("--frames", options.exports_frames,
                       "Write the raw scan as NeXus instead of the result");
      command
          .add_flag("--omit-lost-frames", options.omits_lost_frames,
                    "Write the intact frames of a scan that has lost blocks")
          ->needs("--frames");
    }
  };
  add_command("start", "file", run_pipeline_start_command, "Start the pipeline that a TOML file defines");
  add_command("update", "file", run_pipeline_update_command,
              "Apply a changed TOML file to a running pipeline");
  add_command("status", "name", run_pipeline_status_command, "List a pipeline's gateways and scans");
  add_command("stop", "name", run_pipeline_stop_command, "Stop receiving, and finish the received scans");
  add_command("abort", "scan", run_pipeline_abort_command,
              "Stop the reconstruction of a scan, and keep its frames");
  add_command("explain", "scan", run_pipeline_explain_command, "Show where the time of a scan went");
  add_command("export", "scan", run_pipeline_export_command,
              "Write the result or the frames of a stored scan");
  add_command("delete", "scan", run_pipeline_delete_command, "Delete a stored scan and its result");
  add_reprocess_command(command_line, pipeline);
}

}  // namespace
}  // namespace lockstep::ptycho

int main(int argument_count, char** arguments) {
  using namespace lockstep::ptycho;
  lockstep::serve_functions(make_service_registry());
  CommandLine command_line;
  add_scan_commands(command_line);
  add_pipeline_commands(command_line);
  return command_line.run_command(argument_count, arguments);
}
