#include "scan/program/run_report.h"

namespace lockstep::ptycho {
namespace {

template <typename Value>
Report to_report(const std::optional<Value>& value) {
  return value ? Report(*value) : Report();
}

}  // namespace

Report make_parameter_report(const BenchmarkOptions& options, const Workload& workload) {
  constexpr const char* kPresetNames[] = {"small", "host", "facility", "pinned", "wide", "long"};
  constexpr const char* kVariantNames[] = {"none", "wide-probe", "spiral"};
  const SimulationOptions& scan = workload.simulations.front();
  const ReconstructionParameters& job = workload.reconstruction.parameters;
  const SolverParameters& solver = job.solver;
  const RunOptions& run = options.run;
  return {{"preset", kPresetNames[static_cast<size_t>(options.workload.preset)]},
          {"variant", kVariantNames[static_cast<size_t>(options.workload.variant)]},
          {"scale", options.workload.scale},
          {"seed", scan.seed},
          {"frame_count", scan.frame_count},
          {"detector_height", scan.detector_shape.height},
          {"detector_width", scan.detector_shape.width},
          {"crop", job.geometry.crop_size},
          {"object_size", scan.object_size},
          {"object_height", scan.object_height.value_or(scan.object_size)},
          {"signal_count", scan.signal_count},
          {"background_count", scan.background_count},
          {"defect_fraction", scan.defect_fraction},
          {"masked_pixel_fraction", scan.masked_pixel_fraction},
          {"frames_per_second", workload.frames_per_second},
          {"compresses_frames", workload.compresses_frames},
          {"socket_type", workload.socket_type == DetectorSocketType::kPublish ? "pub" : "push"},
          {"scan_count", workload.scans.size()},
          {"period_seconds",
           workload.scans.size() > 1 ? Report(to_seconds(options.workload.scan_period)) : Report()},
          {"concurrent_scan_count", run.concurrent_scan_count},
          {"rank_count", job.rank_count},
          {"minimum_rank_count", job.minimum_rank_count > 0 ? Report(job.minimum_rank_count) : Report()},
          {"priority", job.priority},
          {"round_count", solver.round_count},
          {"requested_schedule", get_schedule_kind_name(solver.window.schedule)},
          {"checkpoint_interval", solver.checkpoint_interval},
          {"allreduce", solver.allreduce_mode == AllreduceMode::kDense ? "dense" : "region"},
          {"probe_mode_count", std::max(solver.probe_mode_count, 1U)},
          {"position_mode", get_position_mode_name(solver.position_mode)},
          {"momentum", to_report(solver.momentum)},
          {"requested_update_mode", get_update_mode_name(solver.schedule.mode)},
          {"object_delay", solver.schedule.get_object_delay()},
          {"probe_interval", to_report(solver.schedule.probe_interval)},
          {"probe_delay", to_report(solver.schedule.probe_delay)},
          {"labels", workload.reconstruction.labels},
          {"gateway_labels", run.gateway_labels},
          {"background_load", run.get_occupancy(workload)},
          {"cores_per_worker", workload.cores_per_worker},
          {"speed_trace", run.speed_trace_file.native()},
          {"background_labels", run.background_labels},
          {"kill_round", to_report(run.kill_round)},
          {"has_external_fault", run.has_external_fault}};
}

Report make_attempt_report(std::span<const AttemptMeasurement> attempts) {
  Report report = Report::array();
  for (const AttemptMeasurement& attempt : attempts) {
    report.push_back({{"attempt_number", attempt.info.attempt_number},
                      {"rank_count", attempt.info.ranks.size()},
                      {"computing_rank_count", to_report(attempt.computing_rank_count)},
                      {"worker_count", attempt.count_workers()},
                      {"restored_round", attempt.info.restored_round},
                      {"abort_reason", attempt.info.abort_reason}});
  }
  return report;
}

}  // namespace lockstep::ptycho
