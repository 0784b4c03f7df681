#include "ptycho/pipeline/socket_claims.h"

#include <sstream>

#include "ptycho/gateway/tcp_socket.h"
#include "ptycho/pipeline/pipeline_state.h"
#include "ptycho/pipeline/services.h"
#include "ptycho/positions/position_source.h"

namespace lockstep::ptycho {
namespace {

std::vector<std::string> list_push_sockets(const PipelineOptions& options, uint32_t socket_index) {
  std::vector<std::string> urls;
  if (!options.subscribes()) urls.push_back(options.detector_addresses.at(socket_index));
  if (socket_index == 0 && is_pushed_position_url(options.positions))
    urls.push_back(options.positions.substr(options.positions.find("tcp")));
  return urls;
}

/// Returns a socket of `options` that `stage` names.
std::optional<std::string> find_shared_socket(const StageInfo& stage, const PipelineOptions& options) {
  if (stage.kind != StageKind::kService) return std::nullopt;
  std::vector<TcpAddress> claimed_addresses;
  std::istringstream words(stage.name);
  for (std::string word; words >> word;) {
    if (const Result<TcpAddress> address = parse_tcp_address(word); address.ok())
      claimed_addresses.push_back(*address);
  }
  for (uint32_t socket_index = 0; socket_index < options.get_socket_count(); ++socket_index) {
    for (const std::string& url : list_push_sockets(options, socket_index)) {
      const Result<TcpAddress> address = parse_tcp_address(url);
      if (address.ok() && std::ranges::any_of(claimed_addresses, std::bind_front(is_same_endpoint, *address)))
        return url;
    }
  }
  return std::nullopt;
}

/// Returns whether a gateway runs on the worker, or the cluster cannot know.
Result<bool> may_run_gateway(Client& client, const StageInfo& stage, uint32_t worker_id) {
  if (std::ranges::count(stage.running_tasks, worker_id, &ProcessInfo::worker_id) > 0) return true;
  LOCKSTEP_ASSIGN_OR_RETURN(const ClusterInfo cluster, client.get_cluster());
  const auto worker = std::ranges::find(cluster.workers, worker_id, &WorkerInfo::worker_id);
  return worker == cluster.workers.end() || worker->state == "lost" || worker->state == "suspect";
}

/// Returns how to end the claim of a gateway stage, or an empty text if it has closed its sockets. A stopping
/// pipeline may need much longer to store and solve its scans than to close them.
Result<std::string> describe_claim(Client& client, const JobInfo& job, uint32_t socket_index,
                                   const std::string& pipeline_name) {
  const StageInfo& stage = job.stages.at(socket_index);
  LOCKSTEP_ASSIGN_OR_RETURN(const PipelineState state, PipelineStore(client, pipeline_name).read_state());
  const std::string stop_advice = fmt::format("end it with `lockstep pipeline stop {}`", pipeline_name);
  if (!state.is_stopping && stage.state != JobState::kSucceeded) return stop_advice;
  // Another user's records are not readable, but its controller's metrics are.
  const std::map<std::string, double>& metrics = job.stages.back().progress.metrics;
  if (state.job_id == JobId() &&
      (!metrics.contains(kGatewayMetricName) || metrics.at(kGatewayMetricName) > 0))
    return fmt::format("its owner can see the cause with `lockstep pipeline status {}`", pipeline_name);
  for (const auto& [id, gateway] : state.gateways) {
    // A standby that is cut off takes over without a report, so only `is_leaving` shows that it will not.
    if (gateway.job_id > job.job_id || gateway.socket_index != socket_index ||
        (gateway.is_leaving && !gateway.is_connected && !gateway.is_position_source_connected))
      continue;
    LOCKSTEP_ASSIGN_OR_RETURN(const bool may_run, may_run_gateway(client, stage, gateway.worker_id));
    if (!may_run) continue;
    if (state.is_reachable(id)) return stop_advice;
    return fmt::format(
        "its gateway on worker {} is unreachable: reconnect that machine, or disconnect it from the detector "
        "and run `lockstep job cancel {} --force`",
        gateway.worker_id, job.job_id);
  }
  return std::string();
}

}  // namespace

std::string make_gateway_stage_name(const PipelineOptions& options, uint32_t socket_index) {
  std::string name = fmt::format("{}-{}", kGatewayFunctionName, socket_index);
  for (const std::string& url : list_push_sockets(options, socket_index)) name += " " + url;
  return name;
}

Status check_socket_claims(Client& client, const PipelineOptions& options, std::optional<JobId> own_job_id) {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<JobInfo> summaries, client.list_jobs());
  for (const JobInfo& summary : summaries) {
    if (summary.has_ended() || !summary.name.starts_with(kPipelineJobNamePrefix)) continue;
    const std::string name = summary.name.substr(kPipelineJobNamePrefix.size());
    if (name == options.name || (own_job_id && summary.job_id > *own_job_id)) continue;
    LOCKSTEP_ASSIGN_OR_RETURN(const JobInfo job, client.get_job(summary.job_id));
    for (uint32_t socket_index = 0; socket_index < job.stages.size() && !job.has_ended(); ++socket_index) {
      const std::optional<std::string> url = find_shared_socket(job.stages[socket_index], options);
      if (!url) continue;
      LOCKSTEP_ASSIGN_OR_RETURN(const std::string advice, describe_claim(client, job, socket_index, name));
      if (advice.empty()) continue;
      return make_error(ErrorCode::kAlreadyExists,
                        "pipeline {} of user '{}' already reads {} as job {}, and a second reader would take "
                        "half of its messages; {}",
                        name, job.user, *url, job.job_id, advice);
    }
  }
  return {};
}

}  // namespace lockstep::ptycho
