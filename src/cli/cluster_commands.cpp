#include "cli/output.h"

namespace lockstep::cli {

Status initialize_cluster(const std::string& directory, const std::vector<std::string>& coordinator_addresses,
                          ClusterDefinition definition) {
  for (const std::string& address : coordinator_addresses) {
    const bool has_port = address.find(':') != std::string::npos && !address.ends_with(']');
    LOCKSTEP_ASSIGN_OR_RETURN(
        definition.coordinators.emplace_back(),
        parse_endpoint(has_port ? address : fmt::format("{}:{}", address, kDefaultCoordinatorPort)));
  }
  LOCKSTEP_RETURN_IF_ERROR(initialize_cluster_directory(directory, definition));
  fmt::print("Created {}. Keep authority/ on this machine only.\n", directory);
  for (size_t index = 0; index < definition.coordinators.size(); ++index) {
    fmt::print(
        "\nCopy nodes/ and credentials/{{coordinator,etcd,data.key}} to {0}, and run there:\n"
        "  lockstep etcd bootstrap --config nodes/etcd-{1}.toml    (once)\n"
        "  lockstep etcd run --config nodes/etcd-{1}.toml\n"
        "  lockstep coordinator --config nodes/coordinator-{1}.toml\n",
        definition.coordinators[index].host, index + 1);
  }
  fmt::print(
      "\nCopy nodes/, credentials/worker/ and credentials/data.key to each worker, and run there:\n"
      "  lockstep worker --config nodes/worker.toml --worker-id N --data-directory DIRECTORY\n");
  return {};
}

Status start_cluster(const GlobalOptions& global, const std::string& directory,
                     const LocalClusterOptions& options) {
  const std::filesystem::path cluster_file = std::filesystem::path(directory) / "cluster.toml";
  if (std::error_code error; std::filesystem::exists(cluster_file, error)) {
    fmt::print(stderr, "The cluster exists, so its sizes come from {}, not from options.\n",
               cluster_file.string());
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const std::filesystem::path client_file, start_local_cluster(directory, options));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto client, Client::connect({.cluster_file = client_file}));
  LOCKSTEP_ASSIGN_OR_RETURN(ClusterInfo info, client->get_cluster());
  return print_result<StartedCluster>(global, StartedCluster{client_file, std::move(info)});
}

Status add_cluster_user(const std::string& directory, const std::string& name, bool is_administrator) {
  LOCKSTEP_ASSIGN_OR_RETURN(
      const std::filesystem::path client_file,
      add_user(directory, {name, is_administrator ? PeerRole::kAdministrator : PeerRole::kUser}));
  fmt::print(stderr, "Give {} a copy of {}. Its cluster file is:\n", name,
             client_file.parent_path().string());
  fmt::print("{}\n", client_file.string());
  return {};
}

Status show_status(Client& client, const GlobalOptions& global) {
  return print_result(global, client.get_cluster());
}

}  // namespace lockstep::cli
