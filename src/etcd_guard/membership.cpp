#include "etcd_guard/membership.h"

#include <nlohmann/json.hpp>

#include "metadata/etcd_connection.h"
#include "metadata/etcd_protocol.h"
#include "metadata/leader_election.h"
#include "metadata/recovery_request.h"
#include "utilities/unix_time.h"

namespace lockstep::etcd_guard {
namespace {

using Json = nlohmann::json;

constexpr Duration kMaintenanceTimeout = std::chrono::minutes(10);

std::string format_initial_cluster(const Json& members, const EtcdMember& own_member) {
  const std::string own_url = format_url(own_member.peer_endpoint);
  std::string initial_cluster = fmt::format("{}={}", own_member.name, own_url);
  for (const Json& member : members) {
    const std::string url = member.at("peerURLs").at(0);
    if (url != own_url) initial_cluster += fmt::format(",{}={}", member.value("name", "unstarted"), url);
  }
  return initial_cluster;
}

Result<std::string> replace_member(etcd::MemberConnection& connection, const EtcdMember& own_member) {
  const std::string own_url = format_url(own_member.peer_endpoint);
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string listing, connection.send_request(etcd::kMemberListPath, "{}"));
  const Json old_members = Json::parse(listing).at("members");
  for (const Json& member : old_members) {
    // A member has no name until its first start.
    if (member.value("name", "") != own_member.name && member.at("peerURLs").at(0) != own_url) continue;
    LOCKSTEP_RETURN_IF_ERROR(
        connection.send_request("/v3/cluster/member/remove", Json{{"ID", member.at("ID")}}.dump()).status());
  }
  LOCKSTEP_ASSIGN_OR_RETURN(
      const std::string response,
      connection.send_request("/v3/cluster/member/add", Json{{"peerURLs", Json::array({own_url})}}.dump()));
  return format_initial_cluster(Json::parse(response).at("members"), own_member);
}

Status compact_revisions(etcd::MemberConnection& connection) {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string status,
                            connection.send_request("/v3/maintenance/status", "{}"));
  const Json request{{"revision", Json::parse(status).at("header").at("revision")}, {"physical", true}};
  const Status outcome = connection.send_request("/v3/kv/compaction", request.dump()).status();
  return outcome.message().find("has been compacted") != std::string::npos ? Status() : outcome;
}

Status clear_space_alarms(etcd::MemberConnection& connection) {
  constexpr char kAlarmPath[] = "/v3/maintenance/alarm";
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string listing,
                            connection.send_request(kAlarmPath, R"({"alarm": "NOSPACE"})"));
  for (Json& alarm : Json::parse(listing).value("alarms", Json::array())) {
    alarm["action"] = "DEACTIVATE";
    LOCKSTEP_RETURN_IF_ERROR(connection.send_request(kAlarmPath, alarm.dump()).status());
  }
  return {};
}

Status make_response_error(const EtcdMember& server, const Json::exception& error) {
  return make_error(ErrorCode::kInternal, "unexpected response of {}: {}", server.name, error.what());
}

Result<std::string> query_status_field(const EtcdConfiguration& configuration, const EtcdMember& server,
                                       const char* json_pointer) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto connection, connect_to_member(configuration, server));
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string response,
                            connection->send_request("/v3/maintenance/status", "{}"));
  try {
    return Json::parse(response).at(Json::json_pointer(json_pointer)).get<std::string>();
  } catch (const Json::exception& error) {
    return make_response_error(server, error);
  }
}

}  // namespace

EtcdOptions make_member_options(const EtcdConfiguration& configuration, const EtcdMember& server) {
  return {.endpoints = {{server.client_endpoint.host, server.client_endpoint.port}},
          .authority_file = configuration.credentials.ca_file,
          .certificate_file = configuration.credentials.certificate_file,
          .key_file = configuration.credentials.private_key_file};
}

Result<std::unique_ptr<etcd::MemberConnection>> connect_to_member(const EtcdConfiguration& configuration,
                                                                  const EtcdMember& server,
                                                                  Duration timeout) {
  return etcd::MemberConnection::create(make_member_options(configuration, server), 0, timeout);
}

Status commit_empty_write(const EtcdConfiguration& configuration, const EtcdMember& server) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto connection, connect_to_member(configuration, server));
  // Deletes the key "unused". Unlike a put, this also succeeds when etcd's quota is exhausted.
  return connection->send_request("/v3/kv/deleterange", R"({"key": "dW51c2Vk"})").status();
}

Status request_recovery(const EtcdConfiguration& configuration) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto connection,
                            connect_to_member(configuration, configuration.get_own_member()));
  Transaction transaction{.puts = make_resignation(/*epoch=*/0).puts};
  transaction.puts.push_back(
      {std::string(kRecoveryRequestKey), fmt::format("{:.0f}", get_unix_time() * 1000)});
  return connection->send_request(etcd::kTransactionPath, etcd::encode_transaction(transaction)).status();
}

Result<std::string> query_member_version(const EtcdConfiguration& configuration, const EtcdMember& server) {
  return query_status_field(configuration, server, "/version");
}

Status transfer_leadership(const EtcdConfiguration& configuration, const EtcdMember& target) {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string target_id,
                            query_status_field(configuration, target, "/header/member_id"));
  const std::string request = Json{{"targetID", target_id}}.dump();
  Status status;
  // Only the Raft leader accepts the request.
  for (const EtcdMember& member : configuration.members) {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto connection, connect_to_member(configuration, member));
    status = connection->send_request("/v3/maintenance/transfer-leadership", request).status();
    if (status.ok()) break;
  }
  return status;
}

Result<std::string> replace_own_member(const EtcdConfiguration& configuration, const EtcdMember& server) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto connection, connect_to_member(configuration, server));
  try {
    return replace_member(*connection, configuration.get_own_member());
  } catch (const Json::exception& error) {
    return make_response_error(server, error);
  }
}

std::optional<std::string> find_interrupted_join(const EtcdConfiguration& configuration,
                                                 const EtcdMember& server) {
  // A member that has started without a quorum answers only on its peer port.
  const auto connection = connect_to_member(configuration, {.client_endpoint = server.peer_endpoint});
  const Result<std::string> listing =
      connection.ok() ? (*connection)->send_request("/members", "") : connection.status();
  if (!listing.ok()) return std::nullopt;
  const EtcdMember& own_member = configuration.get_own_member();
  const auto is_unstarted_own_member = [&](const Json& member) {
    return member.value("name", "").empty() &&
           member.at("peerURLs").at(0) == format_url(own_member.peer_endpoint);
  };
  try {
    const Json members = Json::parse(*listing);
    if (members.size() != 2 || std::ranges::none_of(members, is_unstarted_own_member)) return std::nullopt;
    return format_initial_cluster(members, own_member);
  } catch (const Json::exception&) {
    return std::nullopt;
  }
}

Status reclaim_space(const EtcdConfiguration& configuration) {
  const EtcdMember& own_member = configuration.get_own_member();
  LOCKSTEP_ASSIGN_OR_RETURN(const auto own_connection,
                            connect_to_member(configuration, own_member, kMaintenanceTimeout));
  try {
    LOCKSTEP_RETURN_IF_ERROR(compact_revisions(*own_connection));
    for (const EtcdMember& member : configuration.members) {
      LOCKSTEP_ASSIGN_OR_RETURN(const auto connection,
                                connect_to_member(configuration, member, kMaintenanceTimeout));
      LOCKSTEP_RETURN_IF_ERROR(connection->send_request("/v3/maintenance/defragment", "{}").status());
    }
    return clear_space_alarms(*own_connection);
  } catch (const Json::exception& error) {
    return make_response_error(own_member, error);
  }
}

std::string format_url(const Endpoint& endpoint) { return "https://" + endpoint.to_string(); }

}  // namespace lockstep::etcd_guard
