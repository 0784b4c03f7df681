#include "ptycho/pipeline/pipeline_job.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "lockstep/local_cluster.h"
#include "ptycho/formats/files/file_io.h"
#include "ptycho/formats/files/position_file.h"
#include "ptycho/formats/files/probe_file.h"
#include "ptycho/formats/input_error.h"
#include "ptycho/pipeline/services.h"
#include "ptycho/pipeline/socket_claims.h"
#include "ptycho/positions/position_source.h"
#include "ptycho/stages/filter_stage.h"

namespace lockstep::ptycho {
namespace {

constexpr uint64_t kMaximumFileSizeBytes = uint64_t{1} << 30;
constexpr size_t kMaximumNameLength = 100;
constexpr uint32_t kMaximumSocketCount = 16;
constexpr uint32_t kGatewaysPerSocket = 2;
constexpr Duration kStandbyStartTimeout = std::chrono::seconds(10);
/// Exceeds a handover while the detector is idle.
constexpr Duration kIdleHandoverTimeout = std::chrono::seconds(5);
/// A gateway can leave without a loss only at a pause of the detector, however late that comes.
constexpr Duration kGatewayShutdownTimeout = std::chrono::days(365);
/// The failure of the job would kill the gateways that capture through an outage of the other workers.
constexpr Duration kPipelineQueueTimeout = std::chrono::days(365);
constexpr uint32_t kStandingPipelineFailureLimit = 1'000'000;

bool uploads_position_file(const PipelineOptions& options) {
  return !options.positions.empty() && !is_position_url(options.positions) &&
         !options.has_position_file_per_series();
}

Status validate_detector_address(std::string_view address) {
  const std::string_view port_text = address.substr(address.rfind(':') + 1);
  uint16_t port = 0;
  const bool has_port =
      std::from_chars(port_text.begin(), port_text.end(), port).ptr == port_text.end() && port > 0;
  if (address.starts_with("tcp://") && has_port && address.find('*') == std::string_view::npos) return {};
  return make_input_error("the detector address {} is not tcp://HOST:PORT", quote_input(address));
}

Status validate_gateway_options(const PipelineOptions& options) {
  for (const std::string& address : options.detector_addresses) {
    LOCKSTEP_RETURN_IF_ERROR(validate_detector_address(address));
    if (std::ranges::count(options.detector_addresses, address) > 1) {
      return make_input_error("the detector address {} occurs twice; see --receivers", address);
    }
  }
  if (const uint32_t count = options.get_socket_count(); count == 0 || count > kMaximumSocketCount)
    return make_input_error("there are {} detector addresses, expected 1 to {}", count, kMaximumSocketCount);
  const GeometryOptions& geometry = options.reconstruction.parameters.geometry;
  if (options.gateway.retains_only_crop && (geometry.crop_size == 0 || !geometry.beam_center)) {
    return make_input_error("--retain cropped requires --crop and --beam-center");
  }
  return {};
}

std::vector<std::string> get_gateway_labels(const PipelineOptions& options, uint32_t socket_index) {
  if (options.gateway_labels.empty()) return options.reconstruction.labels;
  std::vector<std::string> labels = options.gateway_labels;
  for (std::string& label : labels) label = replace_placeholder(label, kSocketPlaceholder, socket_index);
  return labels;
}

/// Returns the lowest count among the sockets.
Result<size_t> count_gateway_workers(Client& client, const PipelineOptions& options) {
  LOCKSTEP_ASSIGN_OR_RETURN(const ClusterInfo cluster, client.get_cluster());
  auto count = std::ssize(cluster.workers);
  for (uint32_t socket_index = 0; socket_index < options.get_socket_count(); ++socket_index) {
    const std::vector<std::string> labels = get_gateway_labels(options, socket_index);
    const auto is_usable = [&](const WorkerInfo& worker) { return is_usable_worker(worker, labels); };
    count = std::min(count, std::ranges::count_if(cluster.workers, is_usable));
    if (count == 0 && !labels.empty())
      return make_input_error("no live worker has the labels '{}' for a gateway", fmt::join(labels, ","));
  }
  return static_cast<size_t>(count);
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
  LOCKSTEP_RETURN_IF_ERROR(prepare_user_code(reconstruction.user_code));
  LOCKSTEP_RETURN_IF_ERROR(attach_file(program, reconstruction.user_code.solver.file_path, "solver-"));
  LOCKSTEP_RETURN_IF_ERROR(attach_file(program, reconstruction.user_code.filter.file_path, "filter-"));
  if (!uploads_position_file(options)) return {};
  std::filesystem::path path = options.positions;
  LOCKSTEP_RETURN_IF_ERROR(attach_file(program, path, "positions-"));
  options.positions = path;
  return {};
}

Result<Job> make_pipeline_job(PipelineOptions options, std::map<std::string, std::string> further_files) {
  Job job{.name = std::string(kPipelineJobNamePrefix) + options.name,
          .required_labels = options.reconstruction.labels,
          .queue_timeout = kPipelineQueueTimeout};
  Stage stage{.kind = StageKind::kService, .program = {.files = std::move(further_files)}};
  LOCKSTEP_RETURN_IF_ERROR(attach_files(stage.program, options));
  options.options_digest = compute_options_digest(options, stage.program.files);
  stage.max_infrastructure_failures = kStandingPipelineFailureLimit;
  if (!options.stops_after_first_scan) stage.max_user_failures = kStandingPipelineFailureLimit;
  for (options.socket_index = 0; options.socket_index < options.get_socket_count(); ++options.socket_index) {
    Stage& gateway = job.stages.emplace_back(stage);
    gateway.name = make_gateway_stage_name(options, options.socket_index);
    gateway.function = kGatewayFunctionName;
    gateway.parameters = encode_pipeline_options(options);
    gateway.process_count = kGatewaysPerSocket;
    // The failure of the job would also kill the gateways that work.
    gateway.max_user_failures = kStandingPipelineFailureLimit;
    gateway.stateful_service = {
        .state_name = fmt::format("{}-{}-{}", kGatewayFunctionName, options.socket_index, options.name),
        .required_labels = get_gateway_labels(options, options.socket_index),
        .shutdown_timeout = kGatewayShutdownTimeout,
        .guards_cancellation = !options.stops_after_first_scan};
  }
  stage.function = kControllerFunctionName;
  stage.parameters = encode_pipeline_options(options);
  stage.process_count = 1;
  job.add_stage(std::move(stage));
  return job;
}

Result<JobId> submit_services(Client& client, const PipelineOptions& options,
                              std::map<std::string, std::string> further_files, bool is_update) {
  LOCKSTEP_RETURN_IF_ERROR(validate_pipeline_options(options));
  if (!options.positions.empty())
    LOCKSTEP_RETURN_IF_ERROR(check_rank_count(client, options.reconstruction, /*is_open=*/true));
  LOCKSTEP_RETURN_IF_ERROR(count_gateway_workers(client, options).status());
  const PipelineStore store(client, options.name);
  LOCKSTEP_ASSIGN_OR_RETURN(const PipelineState state, store.read_state());
  LOCKSTEP_ASSIGN_OR_RETURN(const bool has_job, is_job_active(client, state.job_id));
  if (is_update && (!has_job || state.is_stopping))
    return make_error(ErrorCode::kNotFound, "no pipeline named {} is running; use `pipeline start`",
                      options.name);
  if (!is_update && has_job && !(state.is_stopping && state.controller.is_drained)) {
    return make_error(ErrorCode::kAlreadyExists,
                      "pipeline {} is already running as job {}; use `pipeline update`", options.name,
                      state.job_id);
  }
  LOCKSTEP_RETURN_IF_ERROR(check_socket_claims(client, options));
  LOCKSTEP_ASSIGN_OR_RETURN(const Job job, make_pipeline_job(options, std::move(further_files)));
  if (state.is_stopping) LOCKSTEP_RETURN_IF_ERROR(store.withdraw_stop_request());
  // The state of another user's pipeline looks empty.
  if (const Status claim = store.claim_name(); !claim.ok()) {
    if (claim.code() != ErrorCode::kAlreadyExists) return claim;
    return make_error(ErrorCode::kAlreadyExists, "the pipeline name {} belongs to another user",
                      options.name);
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const JobId job_id, client.submit_job(job));
  Status status = store.set_job_id(job_id);
  // An update's job replaces the running one in any case, and its controller publishes the job's ID too.
  if (is_update) return job_id;
  if (status.ok()) status = check_socket_claims(client, options, job_id);
  if (status.ok()) return job_id;
  if (client.cancel_job(job_id).ok()) return status;
  return status.with_context(fmt::format("job {} may still run; check `lockstep job list`", job_id));
}

/// Returns what the pipeline's start still waits for, or an empty text.
std::string describe_start_wait(const PipelineState& state, const PipelineOptions& options, JobId job_id,
                                size_t gateways_per_socket) {
  for (uint32_t socket_index = 0; socket_index < options.get_socket_count(); ++socket_index) {
    size_t gateway_count = 0;
    bool is_capturing = false;
    bool has_positions = socket_index > 0 || !is_position_url(options.positions);
    for (const auto& [id, gateway] : state.gateways) {
      if (gateway.job_id != job_id || gateway.socket_index != socket_index || gateway.is_leaving) continue;
      ++gateway_count;
      is_capturing |= gateway.is_capturing;
      has_positions |= gateway.is_position_source_connected;
    }
    if (!is_capturing || gateway_count < gateways_per_socket) return "starting the gateways";
    if (!has_positions) return "connecting to " + options.positions;
  }
  return state.controller.job_id == job_id ? "" : "starting the controller";
}

/// Returns the cause if the gateways of a socket fail repeatedly and none of them has ever reported.
Status check_gateway_failures(const JobInfo& job, const PipelineState& state,
                              const PipelineOptions& options) {
  for (uint32_t socket_index = 0; socket_index < options.get_socket_count(); ++socket_index) {
    const StageInfo& stage = job.stages.at(socket_index);
    const bool has_report = std::ranges::any_of(state.gateways, [&](const auto& entry) {
      return entry.second.job_id == job.job_id && entry.second.socket_index == socket_index;
    });
    if (!has_report && stage.retried_task_count >= Stage().max_user_failures && !stage.wait_reason.empty())
      return make_error(ErrorCode::kUnavailable, "no gateway can start: {}", stage.wait_reason);
  }
  return {};
}

/// Returns whether `gateway` will leave a socket to a primary of `job_id`.
Result<bool> has_pending_handover(Client& client, const GatewayReport& gateway,
                                  const PipelineOptions& options, JobId job_id) {
  if (!gateway.is_capturing || gateway.job_id > job_id) return false;
  if (gateway.job_id < job_id) return is_job_active(client, gateway.job_id);
  // A standby that starts long before its primary takes over.
  return gateway.is_standby && (!options.subscribes() || (is_pushed_position_url(options.positions) &&
                                                          gateway.is_position_source_connected));
}

/// A PUSH socket discards a message that is sent during a close, so a command must not return at that time.
/// Does not wait for a long series to end, or for an unreachable gateway.
Status wait_for_handovers(Client& client, const PipelineOptions& options, JobId job_id) {
  const TimePoint deadline = Clock::now() + kIdleHandoverTimeout;
  return wait_until([&]() -> Result<bool> {
    LOCKSTEP_ASSIGN_OR_RETURN(const PipelineState state, PipelineStore(client, options.name).read_state());
    for (const auto& [id, gateway] : state.gateways) {
      LOCKSTEP_ASSIGN_OR_RETURN(const bool is_pending,
                                has_pending_handover(client, gateway, options, job_id));
      if (is_pending && state.is_reachable(id)) return Clock::now() > deadline;
    }
    return true;
  });
}

}  // namespace

Status validate_pipeline_options(const PipelineOptions& options) {
  if (options.name.empty() || options.name.size() > kMaximumNameLength ||
      options.name.find('/') != std::string::npos) {
    return make_input_error("the name {} must have 1 to {} characters and no '/'", quote_input(options.name),
                            kMaximumNameLength);
  }
  LOCKSTEP_RETURN_IF_ERROR(validate_gateway_options(options));
  const ReconstructionOptions& reconstruction = options.reconstruction;
  if (!reconstruction.probe_path.empty())
    LOCKSTEP_RETURN_IF_ERROR(read_probe_file(reconstruction.probe_path).status());
  if (!reconstruction.mask_path.empty()) LOCKSTEP_RETURN_IF_ERROR(check_input_path(reconstruction.mask_path));
  // An update must not replace a running pipeline by one whose gateways fail.
  if (is_position_url(options.positions))
    LOCKSTEP_RETURN_IF_ERROR(validate_position_source(options.positions, options.position_stream));
  if (uploads_position_file(options)) {
    LOCKSTEP_RETURN_IF_ERROR(
        read_position_file(options.positions, options.position_stream.metres_per_unit).status());
  }
  if (reconstruction.parameters.solver.window.schedule == ScheduleKind::kLive &&
      reconstruction.user_code.has_solver())
    return make_input_error("the schedule live needs Lockstep's own solver");
  return validate_solver_parameters(reconstruction.parameters.solver);
}

Result<JobId> submit_pipeline(Client& client, const PipelineOptions& options,
                              std::map<std::string, std::string> further_files) {
  return submit_services(client, options, std::move(further_files), false);
}

Result<JobId> update_pipeline(Client& client, const PipelineOptions& options) {
  return submit_services(client, options, {}, true);
}

Result<JobInfo> get_pipeline_job(Client& client, JobId job_id) {
  LOCKSTEP_ASSIGN_OR_RETURN(JobInfo job, client.wait_for_job(job_id, Duration()));
  LOCKSTEP_RETURN_IF_ERROR(job.error.with_context(fmt::format("job {} ({})", job_id, job.name)));
  return job;
}

Status wait_for_pipeline_start(Client& client, const PipelineOptions& options, JobId job_id,
                               ProgressLine& progress) {
  LOCKSTEP_ASSIGN_OR_RETURN(const size_t worker_count, count_gateway_workers(client, options));
  const TimePoint standby_deadline = Clock::now() + kStandbyStartTimeout;
  const Status status = wait_until([&]() -> Result<bool> {
    LOCKSTEP_ASSIGN_OR_RETURN(const JobInfo job, get_pipeline_job(client, job_id));
    LOCKSTEP_ASSIGN_OR_RETURN(const PipelineState state, PipelineStore(client, options.name).read_state());
    const size_t gateways_per_socket =
        Clock::now() < standby_deadline ? std::min<size_t>(worker_count, kGatewaysPerSocket) : 1;
    const std::string wait_reason = describe_start_wait(state, options, job_id, gateways_per_socket);
    if (wait_reason.empty() || state.is_stopping || state.job_id > job_id) return true;
    LOCKSTEP_RETURN_IF_ERROR(check_gateway_failures(job, state, options));
    progress.show_text(
        fmt::format("job {}: {}", job_id, job.wait_reason.empty() ? wait_reason : job.wait_reason));
    return false;
  });
  return status.ok() ? wait_for_handovers(client, options, job_id) : status;
}

}  // namespace lockstep::ptycho
