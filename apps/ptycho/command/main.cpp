// The command line of lockstep-ptycho, to which `lockstep` forwards its ptychography commands.
#include <fmt/format.h>

#include "lockstep/program.h"
#include "ptycho/command/command_options.h"
#include "ptycho/job/job_monitor.h"
#include "ptycho/pipeline/services.h"
#include "ptycho/wire_up/wire_up_command.h"

namespace lockstep::ptycho {
namespace {

constexpr int kSyntaxErrorExitStatus = 2;

class CommandLine {
 public:
  CommandLine() {
    application_.option_defaults()->always_capture_default();
    application_.fallthrough()->require_subcommand(1);
    application_.add_option("--cluster", global_.cluster_file, "The cluster's client.toml")
        ->envname("LOCKSTEP_CLUSTER");
    application_.add_flag("--json", global_.prints_json, "Print one JSON document");
    add_scan_commands();
    add_pipeline_commands();
    add_benchmark_commands();
  }

  int run_command(int argument_count, char** arguments) {
    try {
      application_.parse(argument_count, arguments);
    } catch (const CLI::ParseError& error) {
      return application_.exit(error) == 0 ? EXIT_SUCCESS : kSyntaxErrorExitStatus;
    }
    global_.command_line =
        fmt::format("lockstep {}", fmt::join(arguments + 1, arguments + argument_count, " "));
    install_interruption_handler();
    const Status status = selected_command_();
    if (!status.ok()) fmt::print(stderr, "lockstep: {}\n", status.message());
    return status.ok() ? EXIT_SUCCESS : EXIT_FAILURE;
  }

 private:
  /// Returns the options that `function` receives if the arguments select `command`.
  template <typename Options, typename Function>
  Options& bind_command(CLI::App& command, Function function) {
    const auto options = std::make_shared<Options>();
    command.callback([this, options, function] {
      selected_command_ = [this, options, function] { return function(global_, *options); };
    });
    return *options;
  }

  void add_scan_commands() {
    CLI::App& reconstruct = *application_.add_subcommand("reconstruct", "Reconstruct an image from a scan");
    add_reconstruct_options(reconstruct,
                            bind_command<ReconstructOptions>(reconstruct, run_reconstruct_command));
    CLI::App& simulate = *application_.add_subcommand("simulate", "Simulate a detector or replay a scan");
    add_simulate_options(simulate, bind_command<SimulateOptions>(simulate, run_simulate_command));
  }

  void add_pipeline_commands() {
    CLI::App& pipeline =
        *application_.add_subcommand("pipeline", "Turn each series of a detector into a reconstruction");
    pipeline.require_subcommand(1);
    const auto add_command = [&](const char* name, const char* target, auto function,
                                 const char* description) {
      CLI::App& command = *pipeline.add_subcommand(name, description);
      auto& options = bind_command<PipelineCommandOptions>(command, function);
      command.add_option(target, options.target)->required();
      if (function == run_pipeline_export_command)
        command.add_option("--output", options.output_path)->required();
    };
    add_command("start", "file", run_pipeline_start_command, "Start the pipeline that a TOML file defines");
    add_command("status", "name", run_pipeline_status_command, "List a pipeline's scans");
    add_command("stop", "name", run_pipeline_stop_command, "Stop receiving, and finish the received scans");
    add_command("export", "scan", run_pipeline_export_command, "Write the result file of a pipeline's scan");
    add_command("delete", "scan", run_pipeline_delete_command, "Delete a stored scan and its result");
  }

  void add_benchmark_commands() {
    CLI::App& bench = *application_.add_subcommand("bench", "Run a benchmark")->require_subcommand(1);
    const auto add_command = [&](const char* name, BenchmarkKind kind, const char* description) {
      CLI::App& command = *bench.add_subcommand(name, description);
      add_benchmark_options(command, kind, bind_command<BenchmarkOptions>(command, run_benchmark_command));
    };
    add_command("scan", BenchmarkKind::kScan, "Time from the end of a scan to its image");
    add_command("ingest", BenchmarkKind::kIngest, "Sustained rate of durable ingest");
    add_command("pipeline", BenchmarkKind::kPipeline, "Latency of consecutive scans");
    CLI::App& wire_up = *bench.add_subcommand("wire-up", "Time from allocation to a gang's first barrier");
    const auto run_wire_up = [](const GlobalOptions& global, WireUpOptions options) {
      options.cluster_file = global.cluster_file;
      options.prints_json = global.prints_json;
      return run_wire_up_command(options);
    };
    add_wire_up_options(wire_up, bind_command<WireUpOptions>(wire_up, run_wire_up));
  }

  CLI::App application_{"Ptychography on Lockstep", "lockstep"};
  GlobalOptions global_;
  std::function<Status()> selected_command_;
};

}  // namespace
}  // namespace lockstep::ptycho

int main(int argument_count, char** arguments) {
  using namespace lockstep::ptycho;
  lockstep::serve_functions(
      {.task_functions = {{kReceiverFunctionName, run_receiver}, {kControllerFunctionName, run_controller}}});
  return CommandLine().run_command(argument_count, arguments);
}
