// Generates the credentials and configuration files of a cluster. docs/configuration.md shows the layout.
#pragma once

#include <vector>

#include "cluster/configuration.h"
#include "net/endpoint.h"
#include "net/tls.h"

namespace lockstep {

inline constexpr uint16_t kDefaultCoordinatorPort = 7400;
/// The coordinator, its dashboard, and the three ports of its etcd member.
inline constexpr uint16_t kPortsPerCoordinator = 5;

struct ClusterDefinition {
  std::vector<Endpoint> coordinators;  ///< One or three. An etcd member runs beside each.
  uint32_t failure_domain_count = 0;
  uint32_t replication_factor = 0;  ///< 0 selects the default for failure_domain_count.
  uint32_t stream_replication_factor = 0;
  std::string worker_listen_host;  ///< Empty for all interfaces.
  uint64_t storage_quota_bytes = 0;
};

/// Returns kAlreadyExists instead of replacing any file. DIRECTORY/client.toml belongs to an administrator.
Status initialize_cluster_directory(const std::filesystem::path& directory,
                                    const ClusterDefinition& definition);
/// Returns kAlreadyExists if `directory` has any file of initialize_cluster_directory.
Status check_no_cluster_files(const std::filesystem::path& directory);
/// Moves those files, and replaces none. Can be repeated after an interruption.
Status move_cluster_files(const std::filesystem::path& source_directory,
                          const std::filesystem::path& directory);

/// Writes a relocatable directory with the credentials and the client.toml of `user`, and returns that file.
Result<std::filesystem::path> add_user(const std::filesystem::path& directory, const PeerIdentity& user);

/// Writes `client_file` and, beside it, credentials that `worker` has signed and that identify only
/// `user_name`.
Status delegate_user(const WorkerConfiguration& worker, const std::string& user_name,
                     const std::filesystem::path& client_file);

/// `node_name` is "coordinator-N", "etcd-N" or "worker".
std::filesystem::path get_node_file(const std::filesystem::path& directory, std::string_view node_name);

}  // namespace lockstep
