#include "beamlines/program/facility_report.h"

#include "utilities/statistics.h"

namespace lockstep::ptycho {
namespace {

constexpr double kFaultMarginSeconds = 3;
/// A scan is at a fault if it waited for its image during this time after one.
constexpr double kFaultEffectSeconds = 5;

double round_figure(double value) { return std::round(value * 1000) / 1000; }

bool is_at_fault(const FacilityMeasurement& run, const MeasuredScan& scan) {
  return std::ranges::any_of(run.faults, [&](const FacilityFault& fault) {
    return fault.time < scan.end_time + scan.latency_seconds &&
           scan.end_time < fault.time + kFaultEffectSeconds;
  });
}

uint64_t count_preemptions(const JobInfo& job) {
  return std::ranges::count_if(job.stages.back().attempts, [](const AttemptInfo& attempt) {
    return attempt.is_preempted && attempt.slot_time > 0;
  });
}

/// Counts each solution as the same solution on the idle cluster, spread over the time for which it had
/// slots.
KeptWork describe_solver_work(const JobInfo& job, const MeasuredScan& idle_scan) {
  const std::vector<AttemptInfo>& attempts = job.stages.back().attempts;
  const auto first =
      std::ranges::find_if(attempts, [](const AttemptInfo& attempt) { return attempt.slot_time > 0; });
  const AttemptInfo& idle_attempt = idle_scan.job.stages.back().attempts.back();
  const double slot_seconds =
      idle_scan.job.stages.back().process_count * (idle_attempt.end_time - idle_attempt.slot_time);
  return {first->slot_time, attempts.back().end_time, idle_scan.frame_cpu_seconds,
          slot_seconds / (attempts.back().end_time - first->slot_time)};
}

/// Returns the shares of all cores' time during the trace: in CPU time, and in the time of slots.
Report compute_shares(const FacilityOptions& options, const FacilityMeasurement& run,
                      const std::vector<KeptWork>& work) {
  double cpu_seconds = 0;
  double slot_seconds = 0;
  for (const KeptWork& item : work) {
    const double seconds = std::min(item.end_time, run.start_time + options.duration_seconds) -
                           std::max(item.start_time, run.start_time);
    if (seconds <= 0) continue;
    cpu_seconds += item.cpu_seconds * seconds / (item.end_time - item.start_time);
    slot_seconds += item.slot_count * seconds;
  }
  const double total_seconds = run.slot_count * options.duration_seconds;
  return {{"cpu_share", round_figure(cpu_seconds / total_seconds)},
          {"slot_share", round_figure(slot_seconds / total_seconds)}};
}

Report describe_scan(const FacilityMeasurement& run, const MeasuredScan& scan) {
  Report report{{"job_id", scan.job.job_id.value},
                {"end_seconds", round_figure(scan.end_time - run.start_time)},
                {"latency_seconds", round_figure(scan.latency_seconds)},
                {"is_at_fault", is_at_fault(run, scan)}};
  for (const AttemptInfo& attempt : scan.job.stages.back().attempts) {
    report["attempts"].push_back(
        {{"rank_count", attempt.ranks.size()},
         {"slot_seconds",
          attempt.slot_time > 0 ? Report(round_figure(attempt.slot_time - scan.end_time)) : Report()},
         {"end_seconds", round_figure(attempt.end_time - scan.end_time)},
         {"restored_round", attempt.restored_round},
         {"abort_reason", attempt.abort_reason}});
  }
  return report;
}

Report describe_beamline(const FacilityMeasurement& run, size_t index, bool lists_scans) {
  const BeamlinePlan& plan = run.plan.beamlines[index];
  const auto& [idle_scan, scans] = run.beamlines[index];
  std::array<std::vector<double>, 2> latencies;  // Without and at a fault.
  for (const MeasuredScan& scan : scans)
    latencies.at(is_at_fault(run, scan) ? 1 : 0).push_back(scan.latency_seconds);
  const double goal_seconds = compute_latency_goal(idle_scan.latency_seconds);
  const double p99_seconds = compute_quantile(latencies[0], 0.99);
  const double fault_seconds = compute_quantile(latencies[1], 1);
  Report report{
      {"frame_count", plan.simulation.frame_count},
      {"scan_seconds", round_figure(plan.scan_seconds)},
      {"guaranteed_slot_count", plan.guaranteed_slot_count},
      {"scan_count", scans.size()},
      {"idle_seconds", round_figure(idle_scan.latency_seconds)},
      {"median_seconds", round_figure(compute_median(latencies[0]))},
      {"p99_seconds", round_figure(p99_seconds)},
      {"goal_seconds", round_figure(goal_seconds)},
      {"maximum_seconds_at_fault", round_figure(fault_seconds)},
      {"meets_goal", !(p99_seconds > goal_seconds || fault_seconds > goal_seconds + kFaultMarginSeconds)}};
  for (size_t scan_index = 0; lists_scans && scan_index < scans.size(); ++scan_index)
    report["scans"].push_back(describe_scan(run, scans[scan_index]));
  return report;
}

}  // namespace

Report make_facility_report(const FacilityOptions& options, const FacilityMeasurement& run,
                            bool lists_scans) {
  Report report;
  std::vector<KeptWork> solver_work;
  uint64_t late_count = 0;
  uint64_t lost_frame_count = 0;
  uint64_t scan_preemption_count = 0;
  for (size_t index = 0; index < run.beamlines.size(); ++index) {
    report["beamlines"].push_back(describe_beamline(run, index, lists_scans));
    const MeasuredScan& idle_scan = run.beamlines[index].idle_scan;
    for (const MeasuredScan& scan : run.beamlines[index].scans) {
      solver_work.push_back(describe_solver_work(scan.job, idle_scan));
      const double margin_seconds = is_at_fault(run, scan) ? kFaultMarginSeconds : 0;
      late_count +=
          scan.latency_seconds > compute_latency_goal(idle_scan.latency_seconds) + margin_seconds ? 1 : 0;
      lost_frame_count += scan.lost_frame_count;
      scan_preemption_count += count_preemptions(scan.job);
    }
  }
  report["scan_count"] = solver_work.size();
  report["late_scan_count"] = late_count;
  report["lost_frame_count"] = lost_frame_count;
  report["scan_preemption_count"] = scan_preemption_count;
  report["kept_scan_work"] = compute_shares(options, run, solver_work);
  std::vector<KeptWork> work = run.compute_work;
  std::ranges::copy(solver_work, std::back_inserter(work));
  for (const JobInfo& job : run.reprocessing_jobs)
    work.push_back(describe_solver_work(job, run.beamlines[run.reprocessed_beamline_index].idle_scan));
  report["kept_work"] = compute_shares(options, run, work);

  uint64_t preemption_count = 0;
  uint64_t maximum_preemption_count = 0;
  double end_time = run.start_time;
  for (const JobInfo& job : run.compute_jobs) {
    preemption_count += count_preemptions(job);
    maximum_preemption_count = std::max(maximum_preemption_count, count_preemptions(job));
    end_time = std::max(end_time, job.end_time);
  }
  report["other_jobs"] = {{"succeeded_count", run.compute_jobs.size() + run.reprocessing_jobs.size()},
                          {"preemption_count", preemption_count},
                          {"maximum_preemption_count", maximum_preemption_count},
                          {"last_end_seconds", round_figure(end_time - run.start_time)}};
  report["faults"] = Report::array();
  for (const FacilityFault& fault : run.faults)
    report["faults"].push_back(
        {{"kind", fault.kind}, {"seconds", round_figure(fault.time - run.start_time)}});
  report["parameters"] = {{"seed", options.seed},
                          {"seconds", options.duration_seconds},
                          {"slot_count", run.slot_count},
                          {"frame_size", run.plan.beamlines.front().simulation.probe_size},
                          {"scan_load", options.scan_load},
                          {"background_load", options.background_load},
                          {"has_accounts", options.has_accounts},
                          {"has_fixed_ranks", options.has_fixed_ranks},
                          {"has_priorities", options.has_priorities}};
  return report;
}

Status check_facility_results(const FacilityMeasurement& run) {
  for (const auto& [idle_scan, scans] : run.beamlines) {
    for (const MeasuredScan& scan : scans) {
      if (scan.lost_frame_count > 0)
        return make_error(ErrorCode::kDataLoss, "{} lacks {} frames", scan.job.name, scan.lost_frame_count);
      if (scan.image_hash != idle_scan.image_hash)
        return make_error(ErrorCode::kInternal, "the image of {} differs from that on the idle cluster",
                          scan.job.name);
    }
  }
  return {};
}

}  // namespace lockstep::ptycho
