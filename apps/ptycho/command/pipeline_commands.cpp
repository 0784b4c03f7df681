#include "ptycho/command/pipeline_file.h"
#include "ptycho/command/report.h"
#include "ptycho/pipeline/pipeline_job.h"

namespace lockstep::ptycho {
namespace {

Result<std::unique_ptr<Client>> connect_client(const GlobalOptions& global) {
  return Client::connect({.cluster_file = global.cluster_file});
}

Result<PipelineState> read_pipeline_state(Client& client, const std::string& name) {
  Result<PipelineState> state = PipelineStore(client, name).read_state();
  if (state.ok() ? state->job_id != JobId() : state.status().code() != ErrorCode::kNotFound) return state;
  return make_error(ErrorCode::kNotFound, "no pipeline is named {}", name);
}

std::string_view get_state_name(const ScanStatus& scan) {
  if (!scan.is_finished) {
    return scan.is_sealed && scan.job_id != JobId() && scan.error.empty() ? "reconstructing" : "receiving";
  }
  if (!scan.error.empty()) return "failed";
  return scan.job_id == JobId() ? "stored" : "succeeded";
}

}  // namespace

Status run_pipeline_start_command(const GlobalOptions& global, const PipelineCommandOptions& options) {
  LOCKSTEP_ASSIGN_OR_RETURN(const PipelineOptions pipeline, read_pipeline_file(options.target));
  LOCKSTEP_RETURN_IF_ERROR(validate_pipeline_options(pipeline).with_context(options.target));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto client, connect_client(global));
  LOCKSTEP_ASSIGN_OR_RETURN(const JobId job_id, submit_pipeline(*client, pipeline));
  {
    ProgressLine progress;
    LOCKSTEP_RETURN_IF_ERROR(wait_for_pipeline_start(*client, pipeline, job_id, progress));
  }
  print_report(global, {{"name", pipeline.name}, {"job_id", job_id.value}});
  return {};
}

Status run_pipeline_status_command(const GlobalOptions& global, const PipelineCommandOptions& options) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto client, connect_client(global));
  LOCKSTEP_ASSIGN_OR_RETURN(const PipelineState state, read_pipeline_state(*client, options.target));
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<ScanStatus> scans, list_scans(*client, options.target));
  const Result<JobInfo> job = get_pipeline_job(*client, state.job_id);
  const bool is_running = job.ok() && !job->has_ended();
  Report report{{"name", options.target},
                {"job_id", state.job_id.value},
                {"state", !is_running         ? "stopped"
                          : state.is_stopping ? "stopping"
                                              : "running"},
                {"error", (job.ok() ? state.check_messages() : job.status()).message()},
                {"scans", Report::array()}};
  for (const ScanStatus& scan : scans) {
    report["scans"].push_back({{"name", scan.name},
                               {"state", get_state_name(scan)},
                               {"frame_count", scan.frame_count},
                               {"size_bytes", scan.size_bytes},
                               {"job_id", scan.job_id.value},
                               {"error", scan.error},
                               {"warning", scan.warning}});
  }
  print_report(global, report);
  return {};
}

Status run_pipeline_stop_command(const GlobalOptions& global, const PipelineCommandOptions& options) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto client, connect_client(global));
  LOCKSTEP_ASSIGN_OR_RETURN(const PipelineState state, read_pipeline_state(*client, options.target));
  LOCKSTEP_RETURN_IF_ERROR(PipelineStore(*client, options.target).request_stop());
  fmt::print(stderr, "waiting for job {} to finish its scans\n", state.job_id);
  LOCKSTEP_RETURN_IF_ERROR(wait_for_success(*client, state.job_id).status());
  return run_pipeline_status_command(global, options);
}

Status run_pipeline_export_command(const GlobalOptions& global, const PipelineCommandOptions& options) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto client, connect_client(global));
  LOCKSTEP_ASSIGN_OR_RETURN(const ScanStatus status, read_scan_status(*client, options.target));
  ScanResult result;
  LOCKSTEP_ASSIGN_OR_RETURN(result.scan, read_submitted_scan(*client, status));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto reader,
                            client->open_dataset(StoredScan(*client, status.name).get_result_name()));
  LOCKSTEP_ASSIGN_OR_RETURN(result.solution, read_solver_result(*reader, result.scan.expected_frame_count));
  LOCKSTEP_RETURN_IF_ERROR(write_result_files(options.output_path, result, global.command_line));
  print_report(global, make_output_report(options.output_path));
  return {};
}

Status run_pipeline_delete_command(const GlobalOptions& global, const PipelineCommandOptions& options) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto client, connect_client(global));
  LOCKSTEP_ASSIGN_OR_RETURN(const ScanStatus status, read_scan_status(*client, options.target));
  if (!status.is_sealed)
    return make_error(ErrorCode::kFailedPrecondition, "{} is still being written", status.name);
  return StoredScan(*client, status.name).delete_datasets();
}

}  // namespace lockstep::ptycho
