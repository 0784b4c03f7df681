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

/// Returns a socket of `options` that an unfinished stage of `job` names.
std::optional<std::string> find_shared_socket(const JobInfo& job, const PipelineOptions& options) {
  std::vector<TcpAddress> claimed_addresses;
  for (const StageInfo& stage : job.stages) {
    if (stage.kind != StageKind::kService || stage.state == JobState::kSucceeded) continue;
    std::istringstream words(stage.name);
    for (std::string word; words >> word;) {
      if (const Result<TcpAddress> address = parse_tcp_address(word); address.ok())
        claimed_addresses.push_back(*address);
    }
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

/// A stopping pipeline may need much longer to store and solve its scans than to close its sockets.
bool has_closed_sockets(const PipelineState& state) {
  return state.is_stopping && std::ranges::all_of(state.gateways, [&](const auto& entry) {
           const GatewayReport& gateway = entry.second;
           return !state.is_reachable(entry.first) ||
                  (gateway.is_leaving && !gateway.is_connected && !gateway.is_position_source_connected);
         });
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
    LOCKSTEP_ASSIGN_OR_RETURN(const JobInfo job, client.wait_for_job(summary.job_id, Duration()));
    const std::optional<std::string> url = find_shared_socket(job, options);
    if (!url || job.has_ended()) continue;
    LOCKSTEP_ASSIGN_OR_RETURN(const PipelineState state, PipelineStore(client, name).read_state());
    if (has_closed_sockets(state)) continue;
    return make_error(
        ErrorCode::kAlreadyExists,
        "pipeline {0} of user '{1}' already reads {2} as job {3}, and a second reader would take "
        "half of its messages; end it with `lockstep pipeline stop {0}`",
        name, job.user, *url, job.job_id);
  }
  return {};
}

}  // namespace lockstep::ptycho
