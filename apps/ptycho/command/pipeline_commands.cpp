#include <fmt/format.h>

#include "lockstep/job_explanation.h"
#include "ptycho/command/pipeline_file.h"
#include "ptycho/command/report.h"
#include "ptycho/job/scan_export.h"
#include "ptycho/pipeline/pipeline_job.h"
#include "ptycho/pipeline/scan_abort.h"
#include "ptycho/pipeline/scan_retention.h"

namespace lockstep::ptycho {
namespace {

Result<std::unique_ptr<Client>> connect_client(const GlobalOptions& global) {
  return Client::connect({.cluster_file = global.cluster_file});
}

/// A pipeline's services see only the records and spools of their own user, so an administrator acts as its
/// owner.
Result<std::unique_ptr<Client>> connect_as_owner(const GlobalOptions& global, const std::string& name) {
  LOCKSTEP_ASSIGN_OR_RETURN(auto client, connect_client(global));
  const Result<std::string> owner = PipelineStore(*client, name).read_owner();
  if (owner.status().code() == ErrorCode::kNotFound) return client;
  LOCKSTEP_RETURN_IF_ERROR(owner.status().with_context("pipeline " + name));
  return Client::connect({.cluster_file = global.cluster_file, .acting_user = *owner});
}

Status make_unknown_pipeline_error(const std::string& name) {
  return make_error(ErrorCode::kNotFound, "no pipeline is named {}", name);
}

Report make_scan_entry(const ScanStatus& scan) {
  const bool has_result = scan.result.is_delivered();
  std::vector<std::string> warnings = has_result ? scan.result.warnings : scan.warnings;
  FrameCounts counts =
      has_result ? scan.result.frame_counts : FrameCounts{.expected = scan.announced_frame_count};
  const uint64_t stored_count = scan.distinct_frame_count > 0 ? scan.distinct_frame_count : scan.frame_count;
  if (!has_result && scan.is_finished()) {
    counts.duplicate = scan.frame_count - std::min(scan.frame_count, stored_count);
    counts.missing = counts.expected - std::min(counts.expected, stored_count);
    if (counts.missing > 0)
      warnings.push_back(fmt::format("only {} of {} frames are stored", stored_count, counts.expected));
  }
  if (!scan.result.provisional_warning.empty()) warnings.push_back(scan.result.provisional_warning);
  if (!scan.blocked_reason.empty()) warnings.push_back(scan.blocked_reason);
  if (!scan.result.file_error.empty())
    warnings.push_back(fmt::format("the pipeline retries its result file: {}", scan.result.file_error));
  if (!scan.archive.error.empty()) warnings.push_back("it is not archived yet: " + scan.archive.error);
  if (!scan.archive.omission.empty())
    warnings.push_back("it stays in the cluster, because " + scan.archive.omission);
  Report frame_report = make_frame_report(counts);
  // Until then, the stored frames include an unknown number of duplicates.
  if (!has_result && !scan.is_finished()) frame_report["missing"] = frame_report["duplicate"] = nullptr;
  return {{"name", scan.name},
          {"state", get_state_name(scan.get_state())},
          {"version", scan.version},
          {"creation_time", scan.creation_time},
          {"is_provisional", scan.is_provisional},
          {"frame_count", scan.frame_count},
          {"size_bytes", scan.size_bytes},
          {"job_id", scan.job_id.value},
          {"frame_counts", scan.sources.empty() && scan.is_finished() ? Report() : frame_report},
          {"result_file", scan.result.file},
          {"scan_to_file_seconds",
           scan.result.scan_to_file_seconds > 0 ? Report(scan.result.scan_to_file_seconds) : Report()},
          {"archive_file", scan.is_archived() ? scan.archive.file : ""},
          {"error", scan.error},
          {"warning", fmt::format("{}", fmt::join(warnings, "; "))}};
}

std::string_view get_state_name(const GatewayReport& gateway, bool is_reachable) {
  if (!is_reachable) return "unreachable";
  if (gateway.is_capturing) return gateway.is_connected ? "connected" : "connecting";
  return gateway.is_leaving ? "leaving" : "standby";
}

/// The gateways that read a socket come first.
Report make_gateway_entries(const PipelineState& state) {
  std::multimap<std::tuple<bool, bool, uint32_t, bool>, Report> entries;
  for (const auto& [id, gateway] : state.gateways) {
    if (gateway.has_stopped) continue;
    entries.emplace(
        std::tuple(!state.is_reachable(id), !gateway.is_capturing, gateway.socket_index, gateway.is_standby),
        Report{{"socket_index", gateway.socket_index},
               {"state", get_state_name(gateway, state.is_reachable(id))},
               {"worker_id", gateway.worker_id},
               {"pid", gateway.pid},
               {"spool_bytes", gateway.spool_bytes},
               {"spool_free_bytes", gateway.spool_free_bytes},
               {"spool_capacity_seconds",
                gateway.spool_capacity_seconds > 0 ? Report(gateway.spool_capacity_seconds) : Report()}});
  }
  Report report = Report::array();
  for (const auto& [key, entry] : entries) report.push_back(entry);
  return report;
}

Status submit_pipeline_file(const GlobalOptions& global, const std::string& path, bool is_update) {
  LOCKSTEP_ASSIGN_OR_RETURN(const PipelineOptions pipeline, read_pipeline_file(path));
  LOCKSTEP_RETURN_IF_ERROR(validate_pipeline_options(pipeline).with_context(path));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto client, connect_as_owner(global, pipeline.name));
  LOCKSTEP_ASSIGN_OR_RETURN(const JobId job_id, is_update ? update_pipeline(*client, pipeline)
                                                          : submit_pipeline(*client, pipeline));
  {
    ProgressLine progress;
    const Status status = wait_for_pipeline_start(*client, pipeline, job_id, progress);
    if (!status.ok() && (is_update || !PipelineStore(*client, pipeline.name).request_stop().ok()))
      return status.with_context(
          fmt::format("job {} was submitted; check `lockstep pipeline status`", job_id));
    LOCKSTEP_RETURN_IF_ERROR(status);
  }
  print_report(global, {{"name", pipeline.name}, {"job_id", job_id.value}});
  return {};
}

/// `name` is as for resolve_scan_name.
Result<ScanStatus> read_sealed_scan(Client& client, const std::string& name) {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string full_name, resolve_scan_name(client, name));
  LOCKSTEP_RETURN_IF_ERROR(seal_abandoned_scan(client, full_name));
  LOCKSTEP_ASSIGN_OR_RETURN(ScanStatus status, read_scan_status(client, full_name));
  if (status.is_sealed) return status;
  return make_error(ErrorCode::kFailedPrecondition, "{} is still being written", status.name);
}

Result<Report> export_frames(Client& client, const ScanStatus& status,
                             const PipelineCommandOptions& options) {
  const std::filesystem::path& path = options.output_path;
  ProgressLine progress;
  Result<ExportSummary> exported =
      export_stored_frames(client, status.name, path, options.omits_lost_frames, progress);
  if (exported.status().code() == ErrorCode::kDataLoss && !options.omits_lost_frames)
    return Status(ErrorCode::kDataLoss,
                  exported.status().message() + "; --omit-lost-frames exports the intact frames");
  LOCKSTEP_ASSIGN_OR_RETURN(ExportSummary summary, std::move(exported));
  if (!status.sources.empty() && !status.has_metadata)
    summary.warnings.emplace_back(
        "the start message did not arrive, so the file lacks the detector's geometry and metadata");
  if (status.is_provisional && summary.missing_count > 0)
    summary.warnings.emplace_back(
        "a gateway may hold the missing frames; export the scan again when it is reachable");
  return Report{{"scan", status.name},
                {"file", path.native()},
                {"frame_count", summary.frame_count},
                {"missing_frame_count", summary.missing_count},
                {"warnings", summary.warnings}};
}

}  // namespace

Status run_pipeline_start_command(const GlobalOptions& global, const PipelineCommandOptions& options) {
  return submit_pipeline_file(global, options.target, false);
}

Status run_pipeline_update_command(const GlobalOptions& global, const PipelineCommandOptions& options) {
  return submit_pipeline_file(global, options.target, true);
}

Status run_pipeline_status_command(const GlobalOptions& global, const PipelineCommandOptions& options) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto client, connect_client(global));
  // A status that says "stopped" must have the final state and scans, so it reads them after the job.
  PipelineState state;
  bool is_running = false;
  for (JobId ended_job_id; !is_running; ended_job_id = state.job_id) {
    LOCKSTEP_ASSIGN_OR_RETURN(state, PipelineStore(*client, options.target).read_state());
    if (state.job_id == ended_job_id) break;
    LOCKSTEP_ASSIGN_OR_RETURN(is_running, is_job_active(*client, state.job_id));
  }
  const uint32_t limit = options.scan_limit;
  LOCKSTEP_ASSIGN_OR_RETURN(std::vector<ScanStatus> scans,
                            limit == 0 ? list_scans(*client, options.target)
                                       : list_newest_scans(*client, options.target, limit + 1));
  const bool omits_older_scans = limit > 0 && scans.size() > limit;
  if (omits_older_scans) scans.erase(scans.begin());
  if (state.job_id == JobId() && scans.empty()) return make_unknown_pipeline_error(options.target);
  std::string error = state.get_error();
  if (!is_running && state.job_id != JobId() && !state.controller.has_stopped)
    error = get_pipeline_job(*client, state.job_id).status().message();
  Report report{{"name", options.target},
                {"job_id", state.job_id.value},
                {"state", !is_running         ? "stopped"
                          : state.is_stopping ? "stopping"
                                              : "running"},
                {"error", error},
                {"warnings", state.list_warnings()},
                {"gateways", make_gateway_entries(state)},
                {"scans", Report::array()}};
  if (omits_older_scans) report["omits_older_scans"] = true;
  std::map<std::string_view, uint64_t> scan_counts;
  for (const ScanStatus& scan : scans) ++scan_counts[get_state_name(scan.get_state())];
  report["scan_counts"] = scan_counts;
  for (const ScanStatus& scan : scans) report["scans"].push_back(make_scan_entry(scan));
  print_report(global, report);
  return {};
}

Status run_pipeline_stop_command(const GlobalOptions& global, const PipelineCommandOptions& options) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto client, connect_as_owner(global, options.target));
  const PipelineStore store(*client, options.target);
  LOCKSTEP_ASSIGN_OR_RETURN(PipelineState state, store.read_state());
  if (state.job_id == JobId()) return make_unknown_pipeline_error(options.target);
  LOCKSTEP_RETURN_IF_ERROR(store.request_stop());
  fmt::print(stderr, "waiting for job {} to finish its scans\n", state.job_id);
  LOCKSTEP_RETURN_IF_ERROR(wait_until([&]() -> Result<bool> {
    LOCKSTEP_ASSIGN_OR_RETURN(const JobInfo job, get_pipeline_job(*client, state.job_id));
    LOCKSTEP_ASSIGN_OR_RETURN(state, store.read_state());
    // The job stays for the frames of an unreachable gateway, of which the status warns.
    return job.has_ended() ||
           (state.controller.is_drained && !state.controller.unreachable_gateway_ids.empty());
  }));
  return run_pipeline_status_command(global, options);
}

Status run_pipeline_abort_command(const GlobalOptions& global, const PipelineCommandOptions& options) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto client, connect_client(global));
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string name, resolve_scan_name(*client, options.target));
  LOCKSTEP_ASSIGN_OR_RETURN(const ScanStatus scan, read_scan_status(*client, name));
  LOCKSTEP_RETURN_IF_ERROR(abort_scan(*client, scan));
  print_report(global, {{"scan", name}});
  return {};
}

Status run_pipeline_explain_command(const GlobalOptions& global, const PipelineCommandOptions& options) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto client, connect_client(global));
  LOCKSTEP_ASSIGN_OR_RETURN(const ScanStatus scan, read_sealed_scan(*client, options.target));
  if (scan.job_id == JobId()) {
    return make_error(ErrorCode::kFailedPrecondition, "scan {} has no job{}", scan.name,
                      scan.error.empty() ? " yet" : ": " + scan.error);
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const JobInfo job, client->wait_for_job(scan.job_id, {}));
  JobExplanation explanation = explain_job(job, scan.end_time);
  explanation.add_phase("wait for late frames", scan.seal_time);
  if (scan.is_queued && !job.stages.back().attempts.empty()) {
    const std::string name = job.stages.back().name + ": wait for input";
    for (PhaseInfo& phase : explanation.phases) {
      if (phase.name == name) phase.detail = "earlier scans needed the solver";
    }
  }
  if (scan.result.is_delivered())
    explanation.add_phase("read the image", scan.end_time + scan.result.scan_to_result_seconds);
  if (!global.prints_json) fmt::print("The times are seconds after the end of scan {}.\n\n", scan.name);
  fmt::print("{}", global.prints_json ? format_json(explanation) : format_text(explanation));
  return {};
}

Status run_pipeline_export_command(const GlobalOptions& global, const PipelineCommandOptions& options) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto client, connect_client(global));
  LOCKSTEP_ASSIGN_OR_RETURN(const ScanStatus status, read_sealed_scan(*client, options.target));
  if (options.exports_frames) {
    LOCKSTEP_ASSIGN_OR_RETURN(const Report report, export_frames(*client, status, options));
    print_report(global, report);
    return {};
  }
  LOCKSTEP_ASSIGN_OR_RETURN(ScanResult result, read_saved_result(*client, status));
  mark_if_provisional(status, result);
  LOCKSTEP_RETURN_IF_ERROR(write_result_files(options.output_path, result, global.command_line));
  print_report(global, make_output_report(options.output_path));
  return {};
}

Status run_pipeline_delete_command(const GlobalOptions& global, const PipelineCommandOptions& options) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto client, connect_client(global));
  LOCKSTEP_ASSIGN_OR_RETURN(const ScanStatus status, read_sealed_scan(*client, options.target));
  return delete_scan(*client, status);
}

}  // namespace lockstep::ptycho
