#include <unistd.h>

#include "utilities/core_count.h"
#include "worker/server/finalization_monitor.h"
#include "worker/server/pmi1_front_end.h"
#include "worker/server/pmix_front_end.h"
#include "worker/server/process_setup.h"
#include "worker/server/start_rank_message.h"
#include "worker/server/torch_rendezvous.h"

namespace lockstep {
namespace {

constexpr int kPmiDescriptor = kRuntimeDescriptor + 1;

/// Whether MPI libraries need the PCI topology, to select the network adapter or GPU that is nearest to a
/// rank.
bool has_placement_sensitive_devices() {
  return std::ranges::any_of(std::array{"/sys/class/infiniband", "/sys/class/cxi", "/dev/nvidiactl",
                                        "/dev/kfd", "/dev/dri/renderD128"},
                             [](const char* path) { return access(path, F_OK) == 0; });
}

/// Returns the settings of MPI libraries and Gloo. The job's environment overrides them.
Environment make_library_defaults(const proto::LaunchGang& launch, const std::string& temporary_directory,
                                  const std::string& interface_name) {
  Environment environment{// With its other personalities, Open MPI 4 runs each rank as a singleton under a
                          // launcher it does not know.
                          {"OMPI_MCA_schizo", "ompi"},
                          // MPICH 5 aborts if it finds the variables of both PMI-1 and PMIx.
                          {"MPIR_CVAR_PMI_VERSION", "1"},
                          // In /dev/shm, the files of two workers on one host would collide, and those of
                          // killed ranks would remain.
                          {"OMPI_MCA_btl_vader_backing_directory", temporary_directory},
                          {"OMPI_MCA_osc_sm_backing_directory", temporary_directory},
                          {"OMPI_MCA_osc_rdma_backing_directory", temporary_directory}};
  if (!has_placement_sensitive_devices()) {
    // Each rank would otherwise scan the PCI bus, one at a time, and visit every core
    // (journal/decisions/mpi-launch.md).
    environment["HWLOC_COMPONENTS"] = "-x86,-linuxio,-pci";
    environment["HWLOC_PLUGINS_PATH"] = "/dev/null";
  }
  // Gloo would listen on the address of the host name, even if that is a loopback address.
  if (!interface_name.empty()) environment["GLOO_SOCKET_IFNAME"] = interface_name;
  const std::string& host = launch.nodes(static_cast<int>(launch.node_index())).address().host();
  if (host.starts_with("127.") || host == "::1" || host == "localhost") {
    environment["OMPI_MCA_btl_tcp_if_include"] = "lo";
    environment["GLOO_SOCKET_IFNAME"] = "lo";
  }
  // These transports inspect the peer's process, which is in another user namespace if it has another worker.
  if (count_host_ranks(launch) > launch.nodes(static_cast<int>(launch.node_index())).rank_count()) {
    // UCX would replace them by TCP, with which MPICH 4.0 stalls in MPI_Finalize.
    const bool is_single_host = count_host_ranks(launch) == GangTopology(launch).rank_count();
    environment["UCX_TLS"] = is_single_host ? "^posix,cma,tcp" : "^posix,cma";
  }
  if (count_host_ranks(launch) > count_usable_cores()) environment["OMPI_MCA_mpi_yield_when_idle"] = "1";
  return environment;
}

class PlainLauncher final : public RankLauncher {
 public:
  explicit PlainLauncher(RankLaunch launch)
      : launch_(std::move(launch)),
        namespace_name_(fmt::format("lockstep-{:016x}", launch_.machine.attempt_id().value)),
        torch_rendezvous_(launch_.ranks),
        pmix_(launch_, namespace_name_),
        finalization_monitor_(launch_.context.loop, pmi1_front_ends_) {}

  Status create_processes() override {
    GangMachine& machine = launch_.machine;
    if (machine.topology().is_root()) {
      LOCKSTEP_ASSIGN_OR_RETURN(const uint16_t master_port, torch_rendezvous_.reserve_port());
      machine.set_master_port(master_port);
    }
    LOCKSTEP_RETURN_IF_ERROR(pmix_.start_server(launch_.on_launched));
    const Pmi1Session::Options options{.namespace_name = namespace_name_,
                                       .rank_count = machine.topology().rank_count(),
                                       .process_mapping = make_process_mapping(machine.topology()),
                                       .find_value = std::bind_front(&GangMachine::find_value, &machine)};
    for (RankSession& rank : launch_.ranks) {
      LOCKSTEP_ASSIGN_OR_RETURN(DescriptorPair sockets, create_socket_pair());
      LOCKSTEP_RETURN_IF_ERROR(rank.process().fork_process(launch_.image, std::move(sockets.child_end)));
      pmi1_front_ends_.emplace_back(launch_.context.loop, std::move(sockets.parent_end), rank, options,
                                    [this] { finalization_monitor_.start_checks(); });
    }
    return {};
  }

  Status start_processes() override {
    const Environment node_environment =
        merge_environments(make_library_defaults(launch_.machine.launch(), pmix_.temporary_directory(),
                                                 launch_.context.interface_name),
                           launch_.environment);
    for (uint32_t local_rank = 0; local_rank < launch_.ranks.size(); ++local_rank) {
      const Environment environment = merge_environments(node_environment, make_rank_environment(local_rank));
      LOCKSTEP_RETURN_IF_ERROR(launch_.ranks[local_rank].process().execute_program(environment));
    }
    return {};
  }

  Status check_successful_exit(uint32_t local_rank) const override {
    if (!pmi1_front_ends_[local_rank].is_initialized() && !pmix_.is_initialized(local_rank)) return {};
    return make_error(ErrorCode::kFailedPrecondition, "{} exited with status 0 without calling MPI_Finalize",
                      launch_.ranks[local_rank].process().name());
  }

  bool is_rendezvous_blocked(uint32_t running_rank_count) override {
    return torch_rendezvous_.is_blocked(running_rank_count, launch_.machine.get_active_time());
  }

 private:
  Environment make_rank_environment(uint32_t local_rank) const {
    const GangMachine& machine = launch_.machine;
    const GangTopology& topology = machine.topology();
    Environment environment = merge_environments(pmix_.get_rank_environment(local_rank),
                                                 launch_.ranks[local_rank].make_rank_environment());
    environment["PMI_FD"] = std::to_string(kPmiDescriptor);
    environment["PMI_RANK"] = environment["RANK"] = std::to_string(topology.first_local_rank() + local_rank);
    environment["PMI_SIZE"] = environment["WORLD_SIZE"] = std::to_string(topology.rank_count());
    environment["LOCAL_RANK"] = std::to_string(local_rank);
    environment["LOCAL_WORLD_SIZE"] = std::to_string(topology.local_rank_count());
    environment["GROUP_RANK"] = std::to_string(topology.node_index());
    environment["MASTER_ADDR"] = machine.launch().nodes(0).address().host();
    environment["MASTER_PORT"] = std::to_string(machine.master_port());
    return environment;
  }

  RankLaunch launch_;
  std::string namespace_name_;
  TorchRendezvous torch_rendezvous_;
  PmixFrontEnd pmix_;
  std::deque<Pmi1FrontEnd> pmi1_front_ends_;
  FinalizationMonitor finalization_monitor_;
};

}  // namespace

std::unique_ptr<RankLauncher> create_plain_launcher(RankLaunch launch) {
  return std::make_unique<PlainLauncher>(std::move(launch));
}

}  // namespace lockstep
