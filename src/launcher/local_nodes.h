// The nodes of a local cluster, which DIRECTORY/cluster.toml defines.
#pragma once

#include "lockstep/local_cluster.h"

namespace lockstep {

enum class LocalNodeKind { kEtcd, kCoordinator, kWorker };

struct LocalNode {
  LocalNodeKind kind = LocalNodeKind::kWorker;
  std::string name;                    ///< Such as "worker-3". Names its log, its pid file and its data.
  std::vector<std::string> arguments;  ///< Of the `lockstep` program.
  uint32_t core_count = 0;             ///< The cores that no other worker may use. 0: all are shared.
};

std::filesystem::path get_definition_file(const std::filesystem::path& directory);
std::filesystem::path get_log_file(const std::filesystem::path& directory, std::string_view node_name);

/// Returns an error unless the caller's cores suffice for workers that need `worker_core_count` in total.
Status check_core_count(uint64_t worker_core_count);

/// Generates the credentials and configuration of a new cluster.
Status define_local_cluster(const std::filesystem::path& directory, const LocalClusterOptions& options);

/// Returns the nodes in the order in which they start.
Result<std::vector<LocalNode>> load_local_nodes(const std::filesystem::path& directory);

}  // namespace lockstep
