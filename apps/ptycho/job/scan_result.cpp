#include "ptycho/job/scan_result.h"

#include <fmt/format.h>

#include <algorithm>

#include "ptycho/formats/files/result_file.h"
#include "ptycho/formats/files/result_picture.h"
#include "ptycho/job/stored_scan.h"

namespace lockstep::ptycho {
namespace {

PhaseSeconds compute_phase_seconds(const ScanResult& result, const StageInfo& solver, double read_time) {
  PhaseSeconds phases;
  double phase_start_time = result.scan.end_time;
  // The times come from the clocks of several machines, so they can be slightly out of order.
  const auto end_phase = [&](std::string name, double time) {
    time = std::max(phase_start_time, std::min(time, read_time));
    phases.emplace_back(std::move(name), time - std::exchange(phase_start_time, time));
  };
  const AttemptInfo& last = solver.attempts.back();
  const AttemptInfo& first = *std::ranges::find_if(solver.attempts, [&](const AttemptInfo& attempt) {
    return attempt.slot_time > 0 || &attempt == &last;
  });
  const bool has_loaded = first.slot_time > first.allocation_time && !first.awaited_job_id;
  end_phase("drain", result.scan.seal_time);
  end_phase("filter", result.scan.is_queued ? 0 : has_loaded ? first.slot_time : first.ready_time);
  end_phase("queue", first.slot_time);
  end_phase("failed_attempts", last.slot_time);
  // The solver's times count from its start, which may precede the end of the scan.
  double solver_time = last.allocation_time + last.wire_up_seconds;
  end_phase("wire_up", solver_time);
  const std::map<std::string, double>& solver_seconds = result.solution.phase_seconds;
  for (const char* name : {"wait", "exchange", "retirement"})
    solver_time += solver_seconds.contains(name) ? solver_seconds.at(name) : 0;
  for (const char* name : {"input", "setup", "compute", "collectives", "checkpoint"}) {
    const auto entry = solver_seconds.find(name);
    if (entry == solver_seconds.end()) continue;
    solver_time += entry->second;
    if (!result.solution.window) end_phase(name, solver_time);
  }
  // The live schedule repeats its phases, so their totals do not show which followed the scan's end.
  if (result.solution.window) end_phase("windows", solver_time);
  end_phase("commit", last.end_time);
  end_phase("read", read_time);
  return phases;
}

void add_rejection_warning(const FrameAccounting& frames, std::vector<std::string>& warnings) {
  constexpr uint64_t kMaximumRejectedPercentage = 10;
  uint64_t rejected_count = 0;
  std::vector<std::string> counts;
  for (const auto& [reason, indices] : frames.rejected_indices) {
    // The first has its own warning, and the user has asked for the second.
    if (reason == "no_position" || reason == "skipped") continue;
    rejected_count += indices.size();
    counts.push_back(fmt::format("{} {}", indices.size(), reason));
  }
  if (100 * rejected_count <= kMaximumRejectedPercentage * frames.expected_count) return;
  warnings.push_back(fmt::format("{} of {} frames were rejected: {}", rejected_count, frames.expected_count,
                                 fmt::join(counts, ", ")));
}

}  // namespace

std::vector<std::string> collect_warnings(const SubmittedScan& scan, const SolverResult& solution) {
  std::vector<std::string> warnings = scan.warnings;
  const FrameAccounting& frames = solution.frame_accounting;
  if (!frames.missing_indices.empty()) {
    warnings.push_back(fmt::format("{} of {} frames are missing; the first missing index is {}",
                                   frames.missing_indices.size(), frames.expected_count,
                                   frames.missing_indices.front()));
  }
  if (const auto entry = frames.rejected_indices.find("no_position");
      entry != frames.rejected_indices.end()) {
    warnings.push_back(fmt::format("{} of {} frames have no position; the first such index is {}",
                                   entry->second.size(), frames.expected_count, entry->second.front()));
  }
  add_rejection_warning(frames, warnings);
  warnings.insert(warnings.end(), solution.warnings.begin(), solution.warnings.end());
  return warnings;
}

Result<ScanResult> read_scan_result(Client& client, const SubmittedScan& scan, const JobInfo& job) {
  const StageIndex solver_index{static_cast<uint32_t>(job.stages.size() - 1)};
  LOCKSTEP_ASSIGN_OR_RETURN(const auto reader, client.open_output(job.job_id, solver_index));
  ScanResult result{.scan = scan, .attempt_count = job.stages.back().attempts.back().attempt_number};
  LOCKSTEP_ASSIGN_OR_RETURN(result.solution, read_solver_result(*reader, scan.expected_frame_count));
  const double read_time = get_unix_time();
  result.scan_to_result_seconds = read_time - scan.end_time;
  result.phase_seconds = compute_phase_seconds(result, job.stages.back(), read_time);
  result.warnings = collect_warnings(scan, result.solution);
  return result;
}

Status check_result_paths(const std::filesystem::path& path) {
  LOCKSTEP_RETURN_IF_ERROR(check_result_path(path));
  return check_picture_path(get_picture_path(path));
}

Status write_result_files(const std::filesystem::path& path, const ScanResult& result,
                          const std::string& command, const std::filesystem::path& picture_path,
                          const Settings& further_settings) {
  const std::optional<WindowSummary>& window = result.solution.window;
  ResultProvenance provenance{
      command,
      {{"source", result.scan.source},
       {"job_id", std::to_string(result.scan.job_id.value)},
       {"round_count", std::to_string(window ? window->update_count : result.solution.error_history.size())}},
      result.warnings,
      result.scan.user_metadata};
  provenance.configuration.insert(result.scan.settings.begin(), result.scan.settings.end());
  provenance.configuration.insert(further_settings.begin(), further_settings.end());
  if (const std::optional<SeriesId>& series = result.scan.series) {
    provenance.configuration["series_id"] = std::to_string(series->number);
    if (!series->unique_id.empty()) provenance.configuration["series_unique_id"] = series->unique_id;
  }
  if (result.attempt_count > 0)
    provenance.configuration["attempt_count"] = std::to_string(result.attempt_count);
  LOCKSTEP_RETURN_IF_ERROR(write_result_file(path, result.solution, result.scan.geometry, provenance));
  return write_result_picture(picture_path.empty() ? get_picture_path(path) : picture_path, result.solution,
                              result.scan.geometry);
}

std::filesystem::path get_picture_path(std::filesystem::path result_path) {
  return result_path.extension() == ".png" ? result_path += ".png" : result_path.replace_extension(".png");
}

std::string describe_frame_counts(const FrameAccounting& frames) {
  std::string text = fmt::format("{} frames: {} used", frames.expected_count, frames.used_count);
  for (const auto& [reason, indices] : frames.rejected_indices)
    text += fmt::format(", {} {}", indices.size(), reason);
  return text +
         fmt::format(", {} missing; {} duplicate", frames.missing_indices.size(), frames.duplicate_count);
}

}  // namespace lockstep::ptycho
