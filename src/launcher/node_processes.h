// The processes of a local cluster, which DIRECTORY/run/NAME.pid identifies.
#pragma once

#include "cluster/subprocess.h"

namespace lockstep {

/// Serializes the creation, start and stop of the cluster until the result is destroyed.
Result<FileDescriptor> lock_cluster_directory(const std::filesystem::path& directory);

/// Returns nothing if the node is not running.
std::optional<ProcessHandle> find_node_process(const std::filesystem::path& directory,
                                               std::string_view node_name);

/// Starts the nodes that are not running, as children that execute the running executable.
Status launch_missing_nodes(const std::filesystem::path& directory);

/// Sends SIGTERM to every node, and SIGKILL to those that do not exit in time.
Status stop_nodes(const std::filesystem::path& directory);

}  // namespace lockstep
