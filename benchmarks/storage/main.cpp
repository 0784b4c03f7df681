#include <CLI/CLI.hpp>
#include <csignal>

#include "benchmarks.h"
#include "lockstep/local_cluster.h"

namespace lockstep::storage_benchmark {
namespace {

class CommandLine {
 public:
  CommandLine() {
    app_.require_subcommand(1)->fallthrough()->option_defaults()->always_capture_default();
    app_.add_option("--cluster", client_.cluster_file,
                    "A client.toml; by default a temporary cluster is started");
    app_.add_option("--workers", cluster_.worker_count, "Of the temporary cluster");
    app_.add_option("--slots", cluster_.slot_count, "Of each worker of the temporary cluster");

    CLI::App& stream = *app_.add_subcommand("stream", "Acknowledged appends");
    stream.add_option("--writers", stream_.writer_count)->check(CLI::PositiveNumber);
    stream.add_option("--megabytes", stream_.megabyte_count)->check(CLI::PositiveNumber);
    stream.add_option("--rate", stream_.megabytes_per_second,
                      "In MB/s, with consuming tasks; 0 is unlimited");
    add_record_size_option(stream, stream_.record_size_bytes);
    add_fault_option(stream, stream_.fault_signal);

    CLI::App& shuffle = *app_.add_subcommand("shuffle", "A skewed shuffle");
    shuffle.add_option("--tasks", shuffle_.task_count)->check(CLI::PositiveNumber);
    shuffle.add_option("--megabytes", shuffle_.megabyte_count)->check(CLI::PositiveNumber);
    add_record_size_option(shuffle, shuffle_.record_size_bytes);

    CLI::App& repair =
        *app_.add_subcommand("repair", "Fills a stream, and times the repair of a lost worker");
    repair.add_option("--writers", repair_.writer_count, "Processes on the workers")
        ->check(CLI::PositiveNumber);
    repair.add_option("--megabytes", repair_.megabyte_count, "Before replication")
        ->check(CLI::PositiveNumber);
    add_fault_option(repair, repair_.fault_signal);

    CLI::App& gang = *app_.add_subcommand("gang", "The input, checkpoints and result of a reconstruction");
    gang.add_option("--ranks", gang_.rank_count)->check(CLI::PositiveNumber);
    gang.add_option("--tasks", gang_.filter_task_count)->check(CLI::PositiveNumber);
    gang.add_option("--scan-side", gang_.scan_side_frame_count, "Frames in each row and column of the scan");
    gang.add_option("--checkpoints", gang_.checkpoint_count)->check(CLI::PositiveNumber);
    add_record_size_option(gang, gang_.frame_size_bytes);
    add_fault_option(gang, gang_.fault_signal);

    add_record_size_option(*app_.add_subcommand("checkpoint", "Seconds to save one record as shared state"),
                           checkpoint_size_bytes_);
    app_.add_subcommand("seal", "Seconds for one writer to create, fill and seal a stream")
        ->add_option("--records", seal_record_count_, "Of 128 KiB each");
  }

  int run_command(int argument_count, char** arguments) {
    CLI11_PARSE(app_, argument_count, arguments);
    const Status status = run_benchmark();
    if (!status.ok()) fmt::print(stderr, "{}\n", status.to_string());
    return status.ok() ? 0 : 1;
  }

 private:
  static void add_record_size_option(CLI::App& command, size_t& size_bytes) {
    const auto round_size = [&size_bytes](size_t value) { size_bytes = (value + 7) / 8 * 8; };
    command.add_option_function<size_t>("--record-bytes", round_size, "Rounded up to a multiple of 8")
        ->check(CLI::PositiveNumber);
  }

  void add_fault_option(CLI::App& command, int& signal_number) {
    const std::map<std::string, int> signals = {{"kill", SIGKILL}, {"pause", SIGSTOP}};
    command.add_option("--fault", signal_number, "Fail one worker of the temporary cluster halfway")
        ->transform(CLI::CheckedTransformer(signals))
        ->excludes(app_.get_option("--cluster"));
  }

  Status run_benchmark() {
    std::unique_ptr<TemporaryCluster> cluster;
    if (client_.cluster_file.empty()) {
      LOCKSTEP_ASSIGN_OR_RETURN(cluster, TemporaryCluster::start(cluster_));
      client_.cluster_file = cluster->get_client_file();
    }
    if (app_.got_subcommand("stream")) return run_stream_benchmark(client_, stream_);
    if (app_.got_subcommand("shuffle")) return run_shuffle_benchmark(client_, shuffle_);
    if (app_.got_subcommand("repair")) return run_repair_benchmark(client_, repair_);
    if (app_.got_subcommand("checkpoint")) return run_checkpoint_benchmark(client_, checkpoint_size_bytes_);
    if (app_.got_subcommand("seal")) return run_seal_benchmark(client_, seal_record_count_);
    return run_gang_benchmark(client_, gang_);
  }

  CLI::App app_{"Storage benchmarks"};
  ClientOptions client_;
  LocalClusterOptions cluster_;
  StreamBenchmarkOptions stream_;
  ShuffleBenchmarkOptions shuffle_;
  RepairBenchmarkOptions repair_;
  GangBenchmarkOptions gang_;
  size_t checkpoint_size_bytes_ = 64'000'000;
  uint64_t seal_record_count_ = 4000;
};

}  // namespace
}  // namespace lockstep::storage_benchmark

int main(int argument_count, char** arguments) {
  using namespace lockstep::storage_benchmark;
  lockstep::FunctionRegistry registry;
  register_stream_functions(registry);
  register_shuffle_functions(registry);
  register_repair_functions(registry);
  register_gang_functions(registry);
  register_interface_functions(registry);
  lockstep::serve_functions(registry);
  return CommandLine().run_command(argument_count, arguments);
}
