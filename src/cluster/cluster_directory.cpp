#include "cluster/cluster_directory.h"

#include <arpa/inet.h>

#include <algorithm>

#include "cluster/configuration.h"
#include "cluster/credentials.h"
#include "cluster/limits.h"
#include "cluster/toml_file.h"
#include "common/file.h"
#include "common/random.h"

namespace lockstep {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaximumUserNameLength = 64;
constexpr const char* kClusterFileNames[] = {"authority", "credentials", "nodes", "client.toml"};

bool has_only_name_characters(std::string_view text, std::string_view punctuation) {
  return !text.empty() && std::ranges::all_of(text, [&](unsigned char character) {
    return std::isalnum(character) ||
           punctuation.find(static_cast<char>(character)) != std::string_view::npos;
  });
}

/// A name can resolve to a loopback address on its own machine, and etcd binds to addresses only.
std::string get_listen_host(const std::string& host) {
  in6_addr address{};
  const bool is_address =
      ::inet_pton(AF_INET, host.c_str(), &address) == 1 || ::inet_pton(AF_INET6, host.c_str(), &address) == 1;
  return is_address ? host : "0.0.0.0";
}

Result<uint32_t> select_replication_factor(uint32_t requested_factor, uint32_t default_factor,
                                           uint32_t failure_domain_count) {
  if (requested_factor == 0) return std::clamp(failure_domain_count - 1, 1U, default_factor);
  if (requested_factor <= std::min(failure_domain_count, kMaximumConfiguredReplicationFactor))
    return requested_factor;
  return make_error(ErrorCode::kInvalidArgument,
                    "a replication factor of {} exceeds the {} failure domains or the limit of {}",
                    requested_factor, failure_domain_count, kMaximumConfiguredReplicationFactor);
}

Result<ClusterDefinition> resolve_definition(ClusterDefinition definition) {
  if (definition.coordinators.size() != 1 && definition.coordinators.size() != 3) {
    return make_error(ErrorCode::kInvalidArgument, "a cluster has 1 or 3 coordinators, not {}",
                      definition.coordinators.size());
  }
  for (const Endpoint& endpoint : definition.coordinators) {
    const auto overlaps = [&](const Endpoint& other) {
      return other.host == endpoint.host && std::abs(other.port - endpoint.port) < kPortsPerCoordinator;
    };
    if (!has_only_name_characters(endpoint.host, ".-_:") || endpoint.port == 0 ||
        endpoint.port > UINT16_MAX - kPortsPerCoordinator ||
        std::ranges::count_if(definition.coordinators, overlaps) > 1) {
      return make_error(ErrorCode::kInvalidArgument,
                        "coordinator \"{}\" needs a valid host name and {} consecutive ports of its own",
                        endpoint.to_string(), kPortsPerCoordinator);
    }
  }
  const uint32_t domain_count = definition.failure_domain_count;
  if (domain_count == 0)
    return make_error(ErrorCode::kInvalidArgument, "a cluster needs at least one worker");
  const CoordinatorConfiguration defaults;
  LOCKSTEP_ASSIGN_OR_RETURN(
      definition.replication_factor,
      select_replication_factor(definition.replication_factor, defaults.replication_factor, domain_count));
  LOCKSTEP_ASSIGN_OR_RETURN(definition.stream_replication_factor,
                            select_replication_factor(definition.stream_replication_factor,
                                                      defaults.stream_replication_factor, domain_count));
  return definition;
}

// etcd has its own authority, because it accepts every certificate that its authority has issued.
Status generate_credentials(const fs::path& directory, const ClusterDefinition& definition,
                            const std::string& cluster_id) {
  const fs::path authority = directory / "authority/cluster";
  const fs::path etcd_authority = directory / "authority/etcd";
  const fs::path credentials = directory / "credentials";
  LOCKSTEP_RETURN_IF_ERROR(create_authority(authority, "Lockstep " + cluster_id));
  for (const PeerRole role : {PeerRole::kAdministrator, PeerRole::kWorker, PeerRole::kCoordinator}) {
    const std::string name(to_string(role));
    LOCKSTEP_RETURN_IF_ERROR(issue_credentials(authority, {name, role}, {}, credentials / name));
  }
  std::vector<std::string> hosts;
  for (const Endpoint& endpoint : definition.coordinators) hosts.push_back(endpoint.host);
  LOCKSTEP_RETURN_IF_ERROR(create_authority(etcd_authority, "Lockstep etcd " + cluster_id));
  LOCKSTEP_RETURN_IF_ERROR(
      issue_credentials(etcd_authority, {.role = PeerRole::kCoordinator}, hosts, credentials / "etcd"));
  return create_data_key(credentials / "data.key");
}

TomlWriter make_client_file(const std::string& cluster_id, const std::vector<Endpoint>& coordinators,
                            std::string_view credentials_directory) {
  return TomlWriter()
      .add("cluster_id", cluster_id)
      .add("coordinator_addresses", coordinators)
      .add("credentials_directory", credentials_directory);
}

Status write_coordinator_files(const fs::path& directory, const ClusterDefinition& definition,
                               const std::string& cluster_id, size_t number) {
  std::vector<Endpoint> etcd_endpoints = definition.coordinators;
  for (Endpoint& endpoint : etcd_endpoints) endpoint.port += 2;
  const Endpoint& endpoint = definition.coordinators[number - 1];
  const std::string listen_host = get_listen_host(endpoint.host);
  // The dashboard is plain HTTP, so exposing it beyond loopback is the operator's decision.
  const Endpoint dashboard_endpoint{listen_host.starts_with("127.") ? listen_host : "127.0.0.1",
                                    static_cast<uint16_t>(endpoint.port + 1)};
  TomlWriter coordinator;
  coordinator.add("cluster_id", cluster_id)
      .add("listen_address", Endpoint{listen_host, endpoint.port}.to_string())
      .add("advertised_address", endpoint.to_string())
      .add("dashboard_address", dashboard_endpoint.to_string())
      .add("credentials_directory", "../credentials/coordinator")
      .add("data_key_file", "../credentials/data.key")
      .add("etcd_addresses", etcd_endpoints)
      .add("etcd_credentials_directory", "../credentials/etcd")
      .add("replication_factor", definition.replication_factor)
      .add("stream_replication_factor", definition.stream_replication_factor);
  LOCKSTEP_RETURN_IF_ERROR(
      coordinator.write_to(get_node_file(directory, fmt::format("coordinator-{}", number))));
  return TomlWriter()
      .add("cluster_id", cluster_id)
      .add("etcd_addresses", etcd_endpoints)
      .add("member_number", number)
      .add("listen_host", listen_host)
      .add("credentials_directory", "../credentials/etcd")
      .add("data_directory", fmt::format("../data/etcd-{}", number))
      .write_to(get_node_file(directory, fmt::format("etcd-{}", number)));
}

Status write_worker_files(const fs::path& directory, const ClusterDefinition& definition,
                          const std::string& cluster_id) {
  TomlWriter worker = make_client_file(cluster_id, definition.coordinators, "../credentials/worker");
  LOCKSTEP_RETURN_IF_ERROR(worker.write_to(get_node_file(directory, "worker-client")));
  worker.add("data_key_file", "../credentials/data.key").add("client_file", "worker-client.toml");
  if (!definition.worker_listen_host.empty()) worker.add("listen_host", definition.worker_listen_host);
  if (definition.storage_quota_bytes != 0) worker.add("storage_quota_bytes", definition.storage_quota_bytes);
  return worker.write_to(get_node_file(directory, "worker"));
}

Status check_absent(const fs::path& path) {
  std::error_code error;
  if (!fs::exists(path, error)) return {};
  return make_error(ErrorCode::kAlreadyExists, "{} already exists", path.string());
}

}  // namespace

Status check_no_cluster_files(const fs::path& directory) {
  for (const char* name : kClusterFileNames)
    LOCKSTEP_RETURN_IF_ERROR(check_absent(directory / name).with_context("cannot create a cluster"));
  return {};
}

Status move_cluster_files(const fs::path& source_directory, const fs::path& directory) {
  for (const char* name : kClusterFileNames) {
    std::error_code error;
    if (!fs::exists(source_directory / name, error) && !error) continue;
    LOCKSTEP_RETURN_IF_ERROR(check_absent(directory / name).with_context("cannot create a cluster"));
    if (::rename((source_directory / name).c_str(), (directory / name).c_str()) != 0)
      return make_errno_error((directory / name).native());
  }
  return sync_directory(directory);
}

Status initialize_cluster_directory(const fs::path& directory,
                                    const ClusterDefinition& requested_definition) {
  LOCKSTEP_ASSIGN_OR_RETURN(const ClusterDefinition definition, resolve_definition(requested_definition));
  LOCKSTEP_RETURN_IF_ERROR(check_no_cluster_files(directory));
  const std::string cluster_id = fmt::format("{:016x}", generate_random_id());
  LOCKSTEP_RETURN_IF_ERROR(create_private_directory(directory / "nodes"));
  LOCKSTEP_RETURN_IF_ERROR(generate_credentials(directory, definition, cluster_id));
  for (size_t number = 1; number <= definition.coordinators.size(); ++number) {
    LOCKSTEP_RETURN_IF_ERROR(write_coordinator_files(directory, definition, cluster_id, number));
  }
  LOCKSTEP_RETURN_IF_ERROR(write_worker_files(directory, definition, cluster_id));
  return make_client_file(cluster_id, definition.coordinators, "credentials/administrator")
      .write_to(directory / "client.toml");
}

Result<fs::path> add_user(const fs::path& directory, const PeerIdentity& user) {
  if (!has_only_name_characters(user.name, ".-_@") || user.name.starts_with('.') ||
      user.name.size() > kMaximumUserNameLength) {
    return make_error(ErrorCode::kInvalidArgument,
                      "user name \"{}\" must have 1 to {} letters, digits or \".-_@\", and no leading period",
                      user.name, kMaximumUserNameLength);
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const ClientConfiguration cluster,
                            load_client_configuration(directory / "client.toml"));
  const fs::path client_file = directory / "users" / user.name / "client.toml";
  LOCKSTEP_RETURN_IF_ERROR(check_absent(client_file));
  LOCKSTEP_RETURN_IF_ERROR(
      issue_credentials(directory / "authority/cluster", user, {}, client_file.parent_path()));
  LOCKSTEP_RETURN_IF_ERROR(
      make_client_file(cluster.cluster_id, cluster.coordinators, ".").write_to(client_file));
  return client_file;
}

Status delegate_user(const WorkerConfiguration& worker, const std::string& user_name,
                     const fs::path& client_file) {
  LOCKSTEP_RETURN_IF_ERROR(issue_proxy_credentials(worker.credentials.ca_file.parent_path(), user_name,
                                                   client_file.parent_path()));
  return make_client_file(worker.cluster_id, worker.coordinators, ".").write_to(client_file);
}

fs::path get_node_file(const fs::path& directory, std::string_view node_name) {
  return directory / "nodes" / fmt::format("{}.toml", node_name);
}

}  // namespace lockstep
