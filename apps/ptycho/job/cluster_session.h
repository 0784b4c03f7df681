// A connection to the user's cluster, or to a temporary one.
#pragma once

#include "lockstep/client.h"
#include "lockstep/local_cluster.h"

namespace lockstep::ptycho {

struct ClusterSession {
  /// Starts a temporary cluster with `temporary_options` if `cluster_file` is empty.
  static Result<ClusterSession> open(const std::filesystem::path& cluster_file,
                                     const LocalClusterOptions& temporary_options,
                                     const std::filesystem::path& temporary_parent_directory = {}) {
    ClusterSession session{.cluster_file = cluster_file};
    if (cluster_file.empty()) {
      fmt::print(stderr, "starting a temporary cluster of {} workers\n", temporary_options.worker_count);
      LOCKSTEP_ASSIGN_OR_RETURN(session.temporary_cluster,
                                TemporaryCluster::start(temporary_options, temporary_parent_directory));
      session.cluster_file = session.temporary_cluster->get_client_file();
    }
    LOCKSTEP_ASSIGN_OR_RETURN(session.client, Client::connect({.cluster_file = session.cluster_file}));
    return session;
  }

  std::filesystem::path cluster_file;
  std::unique_ptr<TemporaryCluster> temporary_cluster;
  std::unique_ptr<Client> client;
};

}  // namespace lockstep::ptycho
