#pragma once

#include "worker/server/finalization_monitor.h"
#include "worker/server/pmix_front_end.h"
#include "worker/server/torch_rendezvous.h"

namespace lockstep {

/// What MPICH, Open MPI and torch.distributed need to wire up a node's ranks, whether those are forked or
/// executed (docs/mpi.md). Until a rank uses one of them, it costs sockets but no process.
class LibraryFrontEnds {
 public:
  /// `launch` must outlive this object.
  explicit LibraryFrontEnds(const RankLaunch& launch);

  /// Call it first. Reads the options in RankLaunch::environment, and opens the ports.
  Status prepare_launch();
  /// Returns RankLaunch::environment with the libraries' variables that are equal for this node's ranks.
  Environment make_node_environment() const;
  /// Returns the variables that differ between the ranks.
  Environment make_rank_environment(uint32_t local_rank) const;
  /// Returns the variables that are known only after the start fence.
  Environment make_start_environment() const;
  /// Returns the rank's PMI_FD. Call it once for each local rank, in order.
  Result<FileDescriptor> create_pmi_socket(uint32_t local_rank);
  /// Returns PMI_FD for the process that forks the ranks. Its use fails the attempt, because without it that
  /// process would pass a world of size 1 to every rank.
  Result<FileDescriptor> create_template_pmi_socket();

  /// Whether the rank has called MPI_Init, but not MPI_Finalize.
  bool is_mpi_initialized(uint32_t local_rank) const;
  /// As in GangHost.
  bool is_rendezvous_blocked(uint32_t running_rank_count);

 private:
  Status read_options();
  void handle_pmix_connection();
  void watch_all_links();
  void reject_early_initialization();

  const RankLaunch& launch_;
  std::string namespace_name_;
  std::filesystem::path adapter_directory_;  ///< Empty unless the ranks get the MPI interposer.
  std::string node_gpus_;                    ///< Empty unless each rank sees all of them.
  TorchRendezvous torch_rendezvous_;
  PmixFrontEnd pmix_;
  Pmi1Session::Options pmi1_options_;
  std::deque<Pmi1FrontEnd> pmi1_front_ends_;
  FinalizationMonitor finalization_monitor_;
  FileDescriptor template_socket_;
  std::optional<DescriptorWatcher> template_watcher_;
};

}  // namespace lockstep
