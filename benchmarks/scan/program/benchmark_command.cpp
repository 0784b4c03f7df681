#include "scan/program/benchmark_command.h"

#include "ptycho/command/report.h"
#include "ptycho/simulation/image_error.h"
#include "scan/program/run_report.h"
#include "scan/scan_sequence.h"
#include "scan/verification.h"
#include "utilities/statistics.h"

namespace lockstep::ptycho {
namespace {

constexpr double kBytesPerGigabyte = 1e9;

Report make_ingest_report(const Workload& workload, const ScanMeasurement& scan) {
  const auto raw_bytes = static_cast<double>(scan.stored.frame_count * workload.frame_size_bytes);
  const uint64_t generated_count = scan.sent.report.sent_frame_count + scan.sent.report.dropped_frame_count;
  const double durable_seconds = scan.stored.seal_time - scan.scheduled_start_time;
  return {{"offered_gigabytes_per_second", workload.get_bytes_per_second() / kBytesPerGigabyte},
          {"durable_gigabytes_per_second", raw_bytes / durable_seconds / kBytesPerGigabyte},
          {"seconds", durable_seconds},
          {"generated_frame_count", generated_count},
          {"lost_frame_count", generated_count - std::min(generated_count, scan.stored.frame_count)},
          {"dropped_frame_count", scan.sent.report.dropped_frame_count},
          {"maximum_sender_lag_seconds", scan.sent.report.maximum_lag_seconds},
          {"stored_bytes", scan.stored.size_bytes},
          {"compression_ratio", raw_bytes / static_cast<double>(scan.stored.size_bytes)}};
}

/// Sets `first_error` to the first error of verify_scan.
Result<Report> evaluate_scan(const Workload& workload, const ScanSimulator& simulator,
                             const ScanMeasurement& scan, Status& first_error) {
  Report report;
  double image_error = 0;
  if (scan.result) {
    const SolverResult& solution = scan.result->solution;
    LOCKSTEP_ASSIGN_OR_RETURN(image_error, compute_image_error(simulator.get_object(), solution));
    report = make_scan_report(*scan.result);
    report["gang_worker_count"] = scan.attempts.back().count_workers();
    report["attempts"] = make_attempt_report(scan.attempts);
    report["image_error"] = image_error;
    report["image_hash"] =
        fmt::format("{:016x}", hash_record(std::as_bytes(std::span(solution.object.values))));
  }
  report["ingest"] = make_ingest_report(workload, scan);
  if (first_error.ok())
    first_error = verify_scan(simulator, scan, image_error).with_context(scan.stored.name);
  return report;
}

Report summarize_pipeline(const std::vector<ScanMeasurement>& scans, std::vector<Report> reports) {
  std::vector<double> latencies;
  for (size_t index = 0; index < scans.size(); ++index) {
    const ScanMeasurement& scan = scans[index];
    latencies.push_back(scan.result.value().scan_to_result_seconds);
    reports[index]["start_seconds"] = scan.scheduled_start_time - scans.front().scheduled_start_time;
    if (index > 0) reports[index]["overlap_seconds"] = compute_overlap_seconds(scans[index - 1], scan);
  }
  return {{"scans", reports},
          {"latency_trend_seconds_per_scan", compute_latency_trend(scans)},
          {"median_seconds", compute_median(latencies)},
          {"maximum_seconds", std::ranges::max(latencies)}};
}

void add_cluster_figures(const Workload& workload, const RunMeasurement& run, Report& report) {
  if (workload.reconstructs) report["rank_count"] = workload.reconstruction.parameters.rank_count;
  report["socket_count"] = run.socket_count;
  report["worker_count"] = run.worker_count;
  report["slot_count"] = run.slot_count;
  report["host_count"] = run.host_count;
  report["peak_memory_bytes"] = run.peak_memory_bytes;
  if (const auto& occupancy = run.occupancy) {
    report["occupancy"] = {{"minimum", occupancy->minimum},
                           {"mean", occupancy->mean},
                           {"maximum", occupancy->maximum},
                           {"task_starts_per_second", occupancy->task_starts_per_second}};
  }
}

Status check_run_conditions(const Workload& workload, const RunOptions& options, const RunMeasurement& run) {
  for (const ScanMeasurement& scan : run.scans) {
    LOCKSTEP_RETURN_IF_ERROR(
        check_gang_conditions({workload.reconstruction.parameters.rank_count, options.kill_round,
                               scan.killed_worker_id, options.has_external_fault},
                              scan.attempts));
  }
  if (run.occupancy)
    LOCKSTEP_RETURN_IF_ERROR(check_occupancy(options.occupancy, run.occupancy->mean, run.slot_count));
  return check_overlap(run.scans);
}

}  // namespace

Status run_benchmark_command(const GlobalOptions& global, BenchmarkOptions options) {
  const Workload workload = make_workload(options.workload);
  LOCKSTEP_ASSIGN_OR_RETURN(const Simulators simulators, create_simulators(workload));
  if (const std::optional<uint32_t> index = options.sender_index) {
    const auto sender_count = static_cast<uint32_t>(options.run.sender_hosts.size());
    if (*index < sender_count)
      return run_sender(workload, simulators, options.sender_interface, *index, sender_count);
    return make_error(ErrorCode::kInvalidArgument, "--sender-index is {}, but --sender-hosts has {} entries",
                      *index, sender_count);
  }
  options.run.cluster_file = global.cluster_file;
  LOCKSTEP_ASSIGN_OR_RETURN(const RunMeasurement run, run_workload(workload, simulators, options.run));

  Status first_error;
  std::vector<Report> reports(run.scans.size());
  for (size_t index = 0; index < reports.size(); ++index) {
    LOCKSTEP_ASSIGN_OR_RETURN(reports[index],
                              evaluate_scan(workload, *simulators[index], run.scans[index], first_error));
  }
  Report report = reports.size() == 1 ? reports.front() : summarize_pipeline(run.scans, reports);
  if (options.workload.kind == BenchmarkKind::kScan) {
    for (const auto& [name, seconds] :
         compute_roofline_seconds(workload, run.scans.front(), run.host_count, options.limits)) {
      report["roofline_seconds"][name] = seconds;
    }
  }
  add_cluster_figures(workload, run, report);
  report["parameters"] = make_parameter_report(options, workload);
  report["command"] = global.command_line;
  print_report(global, report);
  return first_error.ok() ? check_run_conditions(workload, options.run, run) : first_error;
}

}  // namespace lockstep::ptycho
