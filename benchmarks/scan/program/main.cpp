// The command line of lockstep-bench-scan, to which `lockstep bench` forwards the ptychography benchmarks.
#include "lockstep/program.h"
#include "ptycho/command/command_line.h"
#include "ptycho/pipeline/services.h"
#include "scan/program/benchmark_options.h"
#include "wire_up/wire_up_command.h"

namespace lockstep::ptycho {
namespace {

void add_benchmark_commands(CommandLine& command_line) {
  CLI::App& bench = *command_line.add_command("bench", "Run a benchmark").require_subcommand(1);
  const auto add_command = [&](const char* name, BenchmarkKind kind, const char* description) {
    CLI::App& command = *bench.add_subcommand(name, description);
    add_benchmark_options(command, kind,
                          command_line.bind_command<BenchmarkOptions>(command, run_benchmark_command));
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
  add_wire_up_options(wire_up, command_line.bind_command<WireUpOptions>(wire_up, run_wire_up));
}

}  // namespace
}  // namespace lockstep::ptycho

int main(int argument_count, char** arguments) {
  using namespace lockstep::ptycho;
  lockstep::serve_functions(make_service_registry());
  CommandLine command_line;
  add_benchmark_commands(command_line);
  return command_line.run_command(argument_count, arguments);
}
