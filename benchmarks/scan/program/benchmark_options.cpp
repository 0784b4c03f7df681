#include "scan/program/benchmark_options.h"

#include "ptycho/command/user_code_options.h"

namespace lockstep::ptycho {
namespace {

void add_workload_options(CLI::App& command, WorkloadOptions& options) {
  add_choice_option(command, "--preset", options.preset,
                    {{"small", Preset::kSmall},
                     {"host", Preset::kHost},
                     {"facility", Preset::kFacility},
                     {"pinned", Preset::kPinned},
                     {"wide", Preset::kWide},
                     {"long", Preset::kLong}},
                    "The sizes of the scan, the gang and the cluster");
  add_choice_option(
      command, "--variant", options.variant,
      {{"none", Variant::kNone}, {"wide-probe", Variant::kWideProbe}, {"spiral", Variant::kSpiral}},
      "A probe 2.5 times as wide, or half of the frames in a tenth of the area");
  command.add_option("--seed", options.seed, "Determines the scan and the background load");
  command
      .add_option("--scale", options.scale, "Multiplies the frames, image area, ranks, workers and data rate")
      ->check(CLI::Range(0.001, 10.0));
  command.add_option("--frames", options.frame_count, "Replaces the preset's frame count");
  command.add_option("--object-size", options.object_size, "Replaces the side of the preset's image");
  command.add_option("--rate", options.gigabytes_per_second, "Replaces the preset's data rate, in GB/s")
      ->check(CLI::Range(0.001, 40.0));
  command.add_flag("--compress", options.compresses_frames,
                   "Send bitshuffle-LZ4; --rate still counts pixel bytes");
  add_socket_type_option(command, options.socket_type);
  command.add_option("--background", options.background_count, "The mean background count per pixel");
}

void add_run_options(CLI::App& command, BenchmarkOptions& options) {
  RunOptions& run = options.run;
  command.option_defaults()->group("Senders and background load");
  command
      .add_option("--sender-hosts", run.sender_hosts, "Use senders on these hosts instead of starting any")
      ->delimiter(',');
  command.add_option("--sender-index", options.sender_index,
                     "Run as the sender on this entry of --sender-hosts");
  command.add_option("--sender-interface", options.sender_interface,
                     "The address or interface that this sender binds");
  command.add_option("--gateway-labels", run.gateway_labels, "The labels of the gateways' workers")
      ->delimiter(',');
  command.add_flag("--external-fault", run.has_external_fault,
                   "You inject a fault, so 90% of the ranks suffice and the client outlasts an outage");
  add_seconds_option(command, "--recovery-timeout", run.recovery_timeout,
                     "Seconds to wait for a provisional or failed scan to be solved again");
  command.add_option("--start-time", run.start_time, "Send no frame before this Unix time");
  command
      .add_option("--background-load", run.occupancy,
                  "The fraction of the slots that other users' tasks hold; by default 0.7, or 0 for pinned")
      ->check(CLI::Range(0.0, 0.95));
  command.add_option("--background-labels", run.background_labels, "The labels of those tasks' workers")
      ->delimiter(',');
}

void add_scan_benchmark_options(CLI::App& command, BenchmarkOptions& options) {
  command
      .add_option("--seconds", options.workload.scan_seconds,
                  "Replaces the 180 s of the preset long, with more or fewer lines")
      ->check(CLI::Range(1.0, 36'000.0));
  command.add_option("--kill-round", options.run.kill_round, "Destroy one worker of the gang at this round")
      ->check(CLI::Range(1u, kMaximumRoundCount));
  command.add_option("--output", options.run.output_path,
                     "Also write this result file, and report scan_to_file_seconds");
  command.add_option("--speed-trace", options.run.speed_trace_file,
                     "Take CPU time from the workers of the preset pinned, as the rows of this CSV file say");
  command.option_defaults()->group("One host, for the rooflines");
  command.add_option("--host-cores", options.limits.core_count, "The number of cores")
      ->check(CLI::PositiveNumber);
  command.add_option("--host-network", options.limits.network_megabytes_per_second, "MB/s in each direction")
      ->check(CLI::PositiveNumber);
  command.add_option("--host-disk", options.limits.disk_megabytes_per_second, "MB/s of durable writes")
      ->check(CLI::PositiveNumber);
}

}  // namespace

void add_benchmark_options(CLI::App& command, BenchmarkKind kind, BenchmarkOptions& options) {
  WorkloadOptions& workload = options.workload;
  if (kind == BenchmarkKind::kIngest) {
    workload = {.kind = kind, .preset = Preset::kHost};
    add_seconds_option(command, "--seconds", workload.ingest_duration, "The duration of the stream");
    command
        .add_option("--sockets", workload.maximum_socket_count,
                    "Use a socket for each 0.7 GB/s, up to this many")
        ->check(CLI::Range(1, 16));
  } else if (kind == BenchmarkKind::kPipeline) {
    workload = {.kind = kind, .preset = Preset::kHost, .scale = 0.25};
    add_seconds_option(command, "--period", workload.scan_period,
                       "Seconds from the end of a scan of size 1 to the end of the next");
    command
        .add_option("--scans", workload.equal_scan_count,
                    "Send this many equal scans, one in each period, instead of ten of different sizes")
        ->check(CLI::Range(2, 1000));
    add_concurrent_scans_option(command, options.run.concurrent_scan_count);
  }
  add_workload_options(command, workload);
  if (kind == BenchmarkKind::kScan) add_scan_benchmark_options(command, options);
  add_run_options(command, options);
  add_solver_options(command, workload.reconstruction);
  command.get_option("--schedule")->each([&workload](const std::string&) { workload.has_schedule = true; });
  add_user_code_options(command, workload.reconstruction.user_code);
}

}  // namespace lockstep::ptycho
