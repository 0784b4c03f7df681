// Clusters whose nodes all run on this host and listen on loopback. Link lockstep_launcher.
#pragma once

#include <filesystem>
#include <memory>
#include <vector>

#include "lockstep/resources.h"
#include "lockstep/status.h"
#include "lockstep/types.h"

namespace lockstep {

/// All but `executable` and `start_timeout` apply only when the cluster is created.
struct LocalClusterOptions {
  uint32_t worker_count = 4;
  uint32_t slot_count = 8;         ///< Per worker. It may exceed the number of cores.
  uint32_t coordinator_count = 1;  ///< 1 or 3. There are as many etcd members.
  /// The labels of the first workers; entry i belongs to worker_id i + 1.
  std::vector<std::vector<std::string>> worker_labels;
  /// The GPUs of the first workers, as entries for CUDA_VISIBLE_DEVICES.
  std::vector<std::vector<std::string>> worker_gpus;
  uint32_t workers_per_failure_domain = 1;
  /// 0 selects 3, lowered to keep one spare failure domain.
  uint32_t replication_factor = 0;
  uint32_t stream_replication_factor = 0;
  uint64_t storage_quota_bytes = 0;  ///< Per worker. 0: limited only by the file system.
  std::filesystem::path executable;  ///< The `lockstep` program. Defaults to find_program("lockstep").
  Duration start_timeout = std::chrono::seconds(120);
  /// Gives each worker this many of the caller's cores and an address of its own, so that it counts as a
  /// separate machine. With 0, all workers share the cores and count as one machine.
  uint32_t cores_per_worker = 0;
};

/// Returns the options of a cluster on which the gang fits beside `spare_worker_count` idle workers. If the
/// ranks need GPUs, the first worker gets those of this host.
LocalClusterOptions size_local_cluster(uint32_t rank_count, const RankResources& resources,
                                       uint32_t spare_worker_count);

/// Looks for the program `name` in the directory of the running executable, and then in PATH.
Result<std::filesystem::path> find_program(std::string_view name);

/// Creates a cluster in `directory`, or starts those processes of an existing one that are not running.
/// Returns the path of its client.toml once every node is ready. The processes outlive the caller.
Result<std::filesystem::path> start_local_cluster(const std::filesystem::path& directory,
                                                  const LocalClusterOptions& options = {});

/// Returns once no node of the cluster in `directory` is running. Its data is kept.
Status stop_local_cluster(const std::filesystem::path& directory);

/// A local cluster in a new directory. It is stopped and deleted on destruction, and also when the owning
/// process ends in any other way.
class TemporaryCluster {
 public:
  /// `parent_directory` defaults to TMPDIR or /tmp.
  static Result<std::unique_ptr<TemporaryCluster>> start(const LocalClusterOptions& options = {},
                                                         const std::filesystem::path& parent_directory = {});
  virtual ~TemporaryCluster() = default;

  virtual const std::filesystem::path& get_directory() const = 0;
  /// While this is set, the cluster is only stopped, and start_local_cluster can start it again.
  virtual Status set_keeps_directory(bool keeps_directory) = 0;
  /// The value for ClientOptions::cluster_file. Its user is an administrator.
  std::filesystem::path get_client_file() const { return get_directory() / "client.toml"; }
};

}  // namespace lockstep
