#include "ptycho/pipeline/pipeline_job.h"

#include <algorithm>
#include <charconv>

#include "lockstep/local_cluster.h"
#include "ptycho/formats/files/file_io.h"
#include "ptycho/formats/files/position_file.h"
#include "ptycho/formats/files/probe_file.h"
#include "ptycho/formats/input_error.h"
#include "ptycho/pipeline/services.h"
#include "ptycho/positions/position_source.h"
#include "ptycho/stages/filter_stage.h"

namespace lockstep::ptycho {
namespace {

constexpr uint64_t kMaximumFileSizeBytes = uint64_t{1} << 30;
constexpr size_t kMaximumNameLength = 100;
constexpr uint32_t kMaximumReceiverCount = 256;
constexpr uint32_t kMaximumDefaultReceiversPerSocket = 8;
constexpr uint32_t kStandingPipelineFailureLimit = 1'000'000;

bool uploads_position_file(const PipelineOptions& options) {
  return !options.positions.empty() && !is_position_url(options.positions) &&
         options.positions.find(kSeriesPlaceholder) == std::string::npos;
}

Status validate_detector_address(std::string_view address) {
  const std::string_view port_text = address.substr(address.rfind(':') + 1);
  uint16_t port = 0;
  const bool has_port =
      std::from_chars(port_text.begin(), port_text.end(), port).ptr == port_text.end() && port > 0;
  if (address.starts_with("tcp://") && has_port && address.find('*') == std::string_view::npos) return {};
  return make_input_error("the detector address {} is not tcp://HOST:PORT", quote_input(address));
}

Status validate_receiver_options(const PipelineOptions& options) {
  for (const std::string& address : options.detector_addresses) {
    LOCKSTEP_RETURN_IF_ERROR(validate_detector_address(address));
    if (std::ranges::count(options.detector_addresses, address) > 1) {
      return make_input_error("the detector address {} occurs twice; see --receivers", address);
    }
  }
  if (const uint32_t count = std::max(options.get_socket_count(), options.get_receiver_count());
      count == 0 || count > kMaximumReceiverCount) {
    return make_input_error("there are {} receivers, expected 1 to {}", count, kMaximumReceiverCount);
  }
  if (options.receiver.socket_type == DetectorSocketType::kPublish &&
      options.receiver.receivers_per_socket > 1) {
    return make_input_error(
        "--receivers must be 1 with --socket-type pub, which sends each frame to every receiver");
  }
  const GeometryOptions& geometry = options.reconstruction.parameters.geometry;
  if (options.receiver.retains_only_crop && (geometry.crop_size == 0 || !geometry.beam_center)) {
    return make_input_error("--retain cropped requires --crop and --beam-center");
  }
  return {};
}

/// A PUSH socket skips a full connection, so receivers on further machines absorb a slow path
/// (journal/series-coordination.md).
Result<uint32_t> select_receivers_per_socket(Client& client, const PipelineOptions& options) {
  if (options.receiver.receivers_per_socket > 0) return options.receiver.receivers_per_socket;
  if (options.receiver.socket_type == DetectorSocketType::kPublish) return 1u;
  LOCKSTEP_ASSIGN_OR_RETURN(const ClusterInfo cluster, client.get_cluster());
  std::set<std::string> hosts;
  for (const WorkerInfo& worker : cluster.workers) {
    if (is_usable_worker(worker, options.reconstruction.labels)) hosts.insert(worker.host);
  }
  const uint32_t receiver_count = std::min(static_cast<uint32_t>(hosts.size()), kMaximumReceiverCount);
  return std::clamp(receiver_count / options.get_socket_count(), 1u, kMaximumDefaultReceiversPerSocket);
}

/// Replaces `path` with the name of its copy in `program`.
Status attach_file(Program& program, std::filesystem::path& path, const std::string& name_prefix) {
  if (path.empty()) return {};
  const std::string name = name_prefix + path.filename().native();
  LOCKSTEP_ASSIGN_OR_RETURN(program.files[name], read_input_file(path, kMaximumFileSizeBytes));
  path = name;
  return {};
}

Status attach_files(Program& program, PipelineOptions& options) {
  ReconstructionOptions& reconstruction = options.reconstruction;
  LOCKSTEP_ASSIGN_OR_RETURN(reconstruction.solver_program, find_program(kSolverProgramName));
  LOCKSTEP_RETURN_IF_ERROR(attach_file(program, reconstruction.solver_program, ""));
  LOCKSTEP_RETURN_IF_ERROR(attach_file(program, reconstruction.probe_path, "probe-"));
  LOCKSTEP_RETURN_IF_ERROR(attach_file(program, reconstruction.mask_path, "mask-"));
  if (!uploads_position_file(options)) return {};
  std::filesystem::path path = options.positions;
  LOCKSTEP_RETURN_IF_ERROR(attach_file(program, path, "positions-"));
  options.positions = path;
  return {};
}

/// Deletes the state of an earlier pipeline of this name, but not its scans.
Status delete_previous_state(Client& client, const std::string& name) {
  const Result<DatasetInfo> stream = client.get_dataset(name);
  if (!stream.ok()) return stream.status().code() == ErrorCode::kNotFound ? Status() : stream.status();
  LOCKSTEP_ASSIGN_OR_RETURN(const PipelineState state, PipelineStore(client, name).read_state());
  if (state.job_id == JobId())
    return make_error(ErrorCode::kAlreadyExists, "a dataset named {} already exists", name);
  const Result<JobInfo> job = client.wait_for_job(state.job_id, Duration());
  if (!job.ok() && job.status().code() != ErrorCode::kNotFound) return job.status();
  if (job.ok() && !job->has_ended()) {
    return make_error(ErrorCode::kAlreadyExists, "pipeline {} is already running as job {}", name,
                      state.job_id);
  }
  return client.delete_dataset(name);
}

}  // namespace

Status validate_pipeline_options(const PipelineOptions& options) {
  if (options.name.empty() || options.name.size() > kMaximumNameLength ||
      options.name.find('/') != std::string::npos) {
    return make_input_error("the name {} must have 1 to {} characters and no '/'", quote_input(options.name),
                            kMaximumNameLength);
  }
  LOCKSTEP_RETURN_IF_ERROR(validate_receiver_options(options));
  const ReconstructionOptions& reconstruction = options.reconstruction;
  if (!reconstruction.probe_path.empty())
    LOCKSTEP_RETURN_IF_ERROR(read_probe_file(reconstruction.probe_path).status());
  if (!reconstruction.mask_path.empty()) LOCKSTEP_RETURN_IF_ERROR(check_input_path(reconstruction.mask_path));
  if (uploads_position_file(options)) {
    LOCKSTEP_RETURN_IF_ERROR(
        read_position_file(options.positions, options.position_stream.metres_per_unit).status());
  }
  return validate_solver_parameters(reconstruction.parameters.solver);
}

Result<JobId> submit_pipeline(Client& client, PipelineOptions options,
                              std::map<std::string, std::string> further_files) {
  LOCKSTEP_RETURN_IF_ERROR(validate_pipeline_options(options));
  if (!options.positions.empty()) LOCKSTEP_RETURN_IF_ERROR(check_rank_count(client, options.reconstruction));
  LOCKSTEP_ASSIGN_OR_RETURN(options.receiver.receivers_per_socket,
                            select_receivers_per_socket(client, options));
  Stage stage{.kind = StageKind::kService, .program = {.files = std::move(further_files)}};
  LOCKSTEP_RETURN_IF_ERROR(attach_files(stage.program, options));
  stage.parameters = encode_pipeline_options(options);
  if (!options.stops_after_first_scan) {
    stage.max_user_failures = stage.max_infrastructure_failures = kStandingPipelineFailureLimit;
  }
  Job job{.name = "pipeline " + options.name,
          .stages = {stage, stage},
          .required_labels = options.reconstruction.labels};
  job.stages[0].function = kReceiverFunctionName;
  job.stages[0].process_count = options.get_receiver_count();
  job.stages[1].function = kControllerFunctionName;
  job.stages[1].process_count = 1;

  LOCKSTEP_RETURN_IF_ERROR(delete_previous_state(client, options.name));
  LOCKSTEP_RETURN_IF_ERROR(client.create_stream(options.name));
  const Result<JobId> job_id = client.submit_job(job);
  LOCKSTEP_RETURN_IF_ERROR(job_id.ok() ? PipelineStore(client, options.name).set_job_id(*job_id)
                                       : client.delete_dataset(options.name));
  return job_id;
}

Result<JobInfo> get_pipeline_job(Client& client, JobId job_id) {
  LOCKSTEP_ASSIGN_OR_RETURN(JobInfo job, client.wait_for_job(job_id, Duration()));
  LOCKSTEP_RETURN_IF_ERROR(job.error.with_context(fmt::format("job {} ({})", job_id, job.name)));
  return job;
}

Status wait_for_pipeline_start(Client& client, const PipelineOptions& options, JobId job_id,
                               ProgressLine& progress) {
  return wait_until([&]() -> Result<bool> {
    LOCKSTEP_ASSIGN_OR_RETURN(const JobInfo job, get_pipeline_job(client, job_id));
    LOCKSTEP_ASSIGN_OR_RETURN(const PipelineState state, PipelineStore(client, options.name).read_state());
    if (state.receivers.size() < job.stages.front().process_count) {
      progress.show_text(fmt::format("job {}: {}", job_id,
                                     job.wait_reason.empty() ? "starting the receivers" : job.wait_reason));
      return false;
    }
    if (!state.is_controller_ready && is_position_url(options.positions))
      progress.show_text("connecting to " + options.positions);
    return state.is_controller_ready || state.is_stopping;
  });
}

}  // namespace lockstep::ptycho
