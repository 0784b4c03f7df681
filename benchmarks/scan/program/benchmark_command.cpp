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
/// The diameter that has 90% of the intensity.
constexpr double kSimulatedBeamWidthPixels = 60;

Report make_ingest_report(const Workload& workload, const ScanMeasurement& scan, uint64_t lost_count) {
  const auto raw_bytes = static_cast<double>(scan.stored.frame_count * workload.frame_size_bytes);
  const uint64_t generated_count = scan.sent.report.sent_frame_count + scan.sent.report.dropped_frame_count;
  const double durable_seconds = scan.stored.seal_time - scan.scheduled_start_time;
  return {{"offered_gigabytes_per_second", workload.get_bytes_per_second() / kBytesPerGigabyte},
          {"durable_gigabytes_per_second", raw_bytes / durable_seconds / kBytesPerGigabyte},
          {"seconds", durable_seconds},
          {"generated_frame_count", generated_count},
          {"lost_frame_count", lost_count},
          {"lost_seconds", static_cast<double>(lost_count) / workload.frames_per_second},
          {"gateway_count", scan.stored.sources.size()},
          {"scan_version", scan.stored.version},
          {"dropped_frame_count", scan.sent.report.dropped_frame_count},
          {"maximum_sender_lag_seconds", scan.sent.report.maximum_lag_seconds},
          {"stored_bytes", scan.stored.size_bytes},
          {"compression_ratio", raw_bytes / static_cast<double>(scan.stored.size_bytes)}};
}

/// Checks the scans of one run.
class ScanEvaluator {
 public:
  ScanEvaluator(const Workload& workload, const Simulators& simulators)
      : workload_(workload), simulators_(simulators) {}

  Report evaluate_scan(size_t scan_index, const ScanMeasurement& scan) {
    Report report;
    const Status status = check_scan(workload_.scans[scan_index].simulation_index, scan, report);
    if (!status.ok()) report["failure"] = status.message();
    if (first_error_.ok()) first_error_ = status.with_context(fmt::format("scan {}", scan_index + 1));
    return report;
  }

  const Status& get_first_error() const { return first_error_; }

 private:
  Status check_scan(size_t simulation_index, const ScanMeasurement& scan, Report& report) {
    const ScanSimulator& simulator = *simulators_[simulation_index];
    if (scan.result) report = make_scan_report(*scan.result);
    if (scan.scan_to_file_seconds) report["scan_to_file_seconds"] = *scan.scan_to_file_seconds;
    report["ingest"] = make_ingest_report(workload_, scan, count_lost_frames(simulator, scan));
    LOCKSTEP_RETURN_IF_ERROR(scan.error);
    const bool allows_copies = workload_.socket_type == DetectorSocketType::kPublish;
    if (!scan.result) return verify_scan(simulator, scan, 0, allows_copies);

    const SolverResult& solution = scan.result->solution;
    LOCKSTEP_ASSIGN_OR_RETURN(const double image_error,
                              compute_image_error(simulator.get_object(), solution));
    const uint64_t hash = hash_record(std::as_bytes(std::span(solution.object.values)));
    report["gang_worker_count"] = scan.attempts.back().count_workers();
    report["attempts"] = make_attempt_report(scan.attempts);
    report["image_error"] = image_error;
    if (solution.window) {
      const PreviewLag lag =
          measure_preview_lag(scan.previews, solution, simulator.get_positions(),
                              kSimulatedBeamWidthPixels * simulator.get_options().probe_scale,
                              scan.scheduled_start_time, scan.scheduled_end_time);
      report["preview_lag_seconds"] = {{"median", lag.median_seconds}, {"p95", lag.p95_seconds}};
    }
    report["image_hash"] = fmt::format("{:016x}", hash);
    LOCKSTEP_RETURN_IF_ERROR(verify_scan(simulator, scan, image_error, allows_copies));
    const uint64_t expected_hash = image_hashes_.try_emplace(simulation_index, hash).first->second;
    if (hash == expected_hash) return {};
    return make_error(ErrorCode::kInternal, "image_hash is {:016x}, but the same frames gave {:016x} before",
                      hash, expected_hash);
  }

  const Workload& workload_;
  const Simulators& simulators_;
  std::map<size_t, uint64_t> image_hashes_;  ///< By simulation index.
  Status first_error_;
};

Report summarize_pipeline(const Workload& workload, const std::vector<ScanMeasurement>& scans,
                          std::vector<Report> reports) {
  std::vector<double> latencies;
  uint64_t lost_frame_count = 0;
  for (size_t index = 0; index < scans.size(); ++index) {
    const ScanMeasurement& scan = scans[index];
    reports[index]["start_seconds"] = workload.scans[index].start_seconds;
    latencies.push_back(scan.result ? scan.result->scan_to_result_seconds : HUGE_VAL);
    lost_frame_count += reports[index]["ingest"]["lost_frame_count"].get<uint64_t>();
    if (index > 0 && scan.result && scans[index - 1].result)
      reports[index]["overlap_seconds"] = compute_overlap_seconds(scans[index - 1], scan);
  }
  const auto worst = std::ranges::max_element(latencies);
  const auto has_failed = [](const Report& report) { return report.contains("failure"); };
  return {{"scans", reports},
          {"failed_scan_count", std::ranges::count_if(reports, has_failed)},
          {"lost_frame_count", lost_frame_count},
          {"latency_trend_seconds_per_scan",
           std::isfinite(*worst) ? Report(compute_latency_trend(scans)) : Report()},
          {"median_seconds", compute_median(latencies)},
          {"maximum_seconds", *worst},
          {"worst_scan_number", worst - latencies.begin() + 1}};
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
    report["evictions"] = {{"count", occupancy->evictions.count},
                           {"lost_task_seconds", occupancy->evictions.lost_task_seconds},
                           {"maximum_count_of_one_task", occupancy->evictions.maximum_count_of_one_task}};
  }
}

void add_limit_figures(const Workload& workload, const RunMeasurement& run, const HardwareLimits& limits,
                       Report& report) {
  const ScanMeasurement& scan = run.scans.front();
  double limit_seconds = 0;
  for (const auto& [name, seconds] : compute_roofline_seconds(workload, scan, run.host_count, limits)) {
    report["roofline_seconds"][name] = seconds;
    limit_seconds += seconds;
  }
  report["limit_seconds"] = limit_seconds;
  const std::map<std::string, double>& solver_seconds = scan.result->solution.phase_seconds;
  if (const auto frames = solver_seconds.find("frame_cpu"); frames != solver_seconds.end()) {
    report["frame_time_share"] = frames->second / count_gang_cores(workload, run.host_count, limits) /
                                 scan.result->scan_to_result_seconds;
  }
  for (const ReplayedWorker& worker : scan.replayed_workers) {
    report["speed_trace"].push_back({{"worker_id", worker.worker_id},
                                     {"row_index", worker.row_index},
                                     {"requested_speed", worker.requested_speed},
                                     {"granted_speed", worker.granted_speed}});
  }
}

Status check_run_conditions(const Workload& workload, const RunOptions& options, const RunMeasurement& run) {
  for (const ScanMeasurement& scan : run.scans) {
    if (!options.speed_trace_file.empty() && scan.replayed_workers.empty())
      return Status(ErrorCode::kFailedPrecondition, "the gang ended before --speed-trace could begin");
    LOCKSTEP_RETURN_IF_ERROR(
        check_gang_conditions({workload.reconstruction.parameters.rank_count, options.kill_round,
                               scan.killed_worker_id, options.has_external_fault},
                              scan.attempts));
  }
  if (run.occupancy && !options.has_external_fault)
    LOCKSTEP_RETURN_IF_ERROR(
        check_occupancy(options.get_occupancy(workload), run.occupancy->mean, run.slot_count));
  return {};
}

}  // namespace

Status run_benchmark_command(const GlobalOptions& global, BenchmarkOptions options) {
  if (options.workload.scan_seconds && options.workload.preset != Preset::kLong)
    return {ErrorCode::kInvalidArgument, "--seconds needs --preset long"};
  const Workload workload = make_workload(options.workload);
  if (const std::optional<uint32_t> index = options.sender_index) {
    const auto sender_count = static_cast<uint32_t>(options.run.sender_hosts.size());
    if (*index < sender_count) return run_sender(workload, options.sender_interface, *index, sender_count);
    return make_error(ErrorCode::kInvalidArgument, "--sender-index is {}, but --sender-hosts has {} entries",
                      *index, sender_count);
  }
  if (!options.run.output_path.empty()) LOCKSTEP_RETURN_IF_ERROR(check_result_paths(options.run.output_path));
  LOCKSTEP_ASSIGN_OR_RETURN(const Simulators simulators, create_simulators(workload));
  options.run.cluster_file = global.cluster_file;
  LOCKSTEP_ASSIGN_OR_RETURN(const RunMeasurement run, run_workload(workload, simulators, options.run));

  ScanEvaluator evaluator(workload, simulators);
  std::vector<Report> reports(run.scans.size());
  for (size_t index = 0; index < reports.size(); ++index)
    reports[index] = evaluator.evaluate_scan(index, run.scans[index]);
  Report report = reports.size() == 1 ? reports.front() : summarize_pipeline(workload, run.scans, reports);
  if (workload.cores_per_worker > 0) options.limits.core_count = workload.cores_per_worker;
  // The limits count all rounds after the scan's end.
  if (const auto& result = run.scans.front().result;
      options.workload.kind == BenchmarkKind::kScan && result && !result->solution.window)
    add_limit_figures(workload, run, options.limits, report);
  add_cluster_figures(workload, run, report);
  report["parameters"] = make_parameter_report(options, workload);
  report["command"] = global.command_line;
  print_report(global, report);
  LOCKSTEP_RETURN_IF_ERROR(evaluator.get_first_error());
  LOCKSTEP_RETURN_IF_ERROR(check_run_conditions(workload, options.run, run));
  // A fixed period may be longer than the cluster needs.
  return options.workload.equal_scan_count ? Status() : check_overlap(run.scans);
}

}  // namespace lockstep::ptycho
