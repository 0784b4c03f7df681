#include "worker/server/library_front_ends.h"

#include <unistd.h>

#include "common/runtime_protocol.h"
#include "utilities/core_count.h"
#include "worker/core/failure.h"
#include "worker/server/gpu_visibility.h"
#include "worker/server/process_setup.h"
#include "worker/server/start_rank_message.h"

namespace lockstep {
namespace {

static_assert(kPmiDescriptor == kRuntimeDescriptor + 1, "UserProcess::fork_process selects the number");

constexpr char kInterposerName[] = "liblockstep_mpi.so";

/// Whether MPI libraries need the PCI topology, to select the network adapter or GPU that is nearest to a
/// rank.
bool has_placement_sensitive_devices() {
  return std::ranges::any_of(std::array{"/sys/class/infiniband", "/sys/class/cxi", "/dev/nvidiactl",
                                        "/dev/kfd", "/dev/dri/renderD128"},
                             [](const char* path) { return access(path, F_OK) == 0; });
}

/// Returns the settings of MPI libraries, Gloo and NCCL. The job's environment overrides them.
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
  // NCCL would select the first interface. Without the equals sign, the name is a prefix.
  if (environment.contains("GLOO_SOCKET_IFNAME"))
    environment["NCCL_SOCKET_IFNAME"] = "=" + environment["GLOO_SOCKET_IFNAME"];
  // These transports inspect the peer's process, which is in another user namespace if it has another worker.
  if (count_host_ranks(launch) > launch.nodes(static_cast<int>(launch.node_index())).rank_count()) {
    // UCX would replace them by TCP, with which MPICH 4.0 stalls in MPI_Finalize.
    const bool is_single_host = count_host_ranks(launch) == GangTopology(launch).rank_count();
    environment["UCX_TLS"] = is_single_host ? "^posix,cma,tcp" : "^posix,cma";
  }
  if (count_host_ranks(launch) > count_usable_cores()) environment["OMPI_MCA_mpi_yield_when_idle"] = "1";
  return environment;
}

/// Returns `choices[0]` if the job's environment lacks `name`.
Result<std::string> read_choice(const Environment& environment, const char* name,
                                const std::array<std::string_view, 2>& choices) {
  const auto entry = environment.find(name);
  if (entry == environment.end()) return std::string(choices[0]);
  if (std::ranges::count(choices, entry->second) > 0) return entry->second;
  return make_error(ErrorCode::kInvalidArgument, "{} is '{}', expected '{}' or '{}'", name, entry->second,
                    choices[0], choices[1]);
}

}  // namespace

LibraryFrontEnds::LibraryFrontEnds(const RankLaunch& launch)
    : launch_(launch),
      namespace_name_(fmt::format("lockstep-{:016x}", launch.machine.attempt_id().value)),
      torch_rendezvous_(launch.ranks),
      pmix_(launch, namespace_name_),
      pmi1_options_{.namespace_name = namespace_name_,
                    .rank_count = launch.machine.topology().rank_count(),
                    .process_mapping = make_process_mapping(launch.machine.topology()),
                    .find_value = std::bind_front(&GangMachine::find_value, &launch.machine)},
      finalization_monitor_(launch.context.loop, pmi1_front_ends_) {}

Status LibraryFrontEnds::prepare_launch() {
  if (const Status status = read_options(); !status.ok()) {
    launch_.machine.handle_failure(make_user_failure(status, launch_.machine.topology().first_local_rank()));
    return status;
  }
  if (launch_.machine.topology().is_root()) {
    LOCKSTEP_ASSIGN_OR_RETURN(const uint16_t master_port, torch_rendezvous_.reserve_port());
    launch_.machine.set_master_port(master_port);
  }
  return pmix_.open_port([this] { handle_pmix_connection(); });
}

Status LibraryFrontEnds::read_options() {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string gpu_visibility,
                            read_choice(launch_.environment, "LOCKSTEP_GPU_VISIBILITY", {"rank", "node"}));
  if (gpu_visibility == "node") {
    std::vector<std::string> rank_lists;
    for (const RankSession& rank : launch_.ranks)
      rank_lists.push_back(rank.make_rank_environment()[kGpuVariable]);
    node_gpus_ = merge_gpu_lists(rank_lists);
  }
  LOCKSTEP_ASSIGN_OR_RETURN(
      const std::string collectives,
      read_choice(launch_.environment, "LOCKSTEP_COLLECTIVES", {"library", "lockstep"}));
  if (collectives == "library") return {};
  if (launch_.machine.definition().program().uses_runtime()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--collectives lockstep applies to programs; a gang function calls Gang's collectives");
  }
  std::error_code error;
  adapter_directory_ =
      std::filesystem::read_symlink("/proc/self/exe", error).parent_path().parent_path() / "lib";
  if (std::filesystem::exists(adapter_directory_ / kInterposerName, error)) return {};
  return make_error(ErrorCode::kNotFound, "--collectives lockstep needs {} on the workers",
                    (adapter_directory_ / kInterposerName).native());
}

Environment LibraryFrontEnds::make_node_environment() const {
  const GangMachine& machine = launch_.machine;
  const GangTopology& topology = machine.topology();
  Environment environment = merge_environments(
      merge_environments(make_library_defaults(machine.launch(), pmix_.temporary_directory(),
                                               launch_.context.interface_name),
                         launch_.environment),
      pmix_.make_client_environment());
  if (!adapter_directory_.empty()) {
    std::string& libraries = environment["LD_PRELOAD"];
    libraries += (libraries.empty() ? "" : ":") + (adapter_directory_ / kInterposerName).native();
    environment["LOCKSTEP_RANK_LIBRARY"] = adapter_directory_ / "liblockstep_rank.so";
  }
  environment["PMI_FD"] = std::to_string(kPmiDescriptor);
  // With these, MPI_Init in the process that forks the ranks reaches the worker, which names the mistake.
  environment["PMI_RANK"] = environment["PMIX_RANK"] = std::to_string(topology.first_local_rank());
  environment["PMI_SIZE"] = environment["WORLD_SIZE"] = std::to_string(topology.rank_count());
  environment["LOCAL_WORLD_SIZE"] = std::to_string(topology.local_rank_count());
  environment["GROUP_RANK"] = std::to_string(topology.node_index());
  environment["MASTER_ADDR"] = machine.launch().nodes(0).address().host();
  return environment;
}

Environment LibraryFrontEnds::make_rank_environment(uint32_t local_rank) const {
  Environment environment = launch_.ranks[local_rank].make_rank_environment();
  environment["PMI_RANK"] = environment["PMIX_RANK"] = environment["RANK"] =
      std::to_string(launch_.machine.topology().first_local_rank() + local_rank);
  environment["LOCAL_RANK"] = std::to_string(local_rank);
  if (!node_gpus_.empty()) {
    environment[kGpuVariable] = node_gpus_;
  } else if (environment.contains(kGpuVariable) && !environment[kGpuVariable].empty()) {
    // PyTorch programs select device LOCAL_RANK, so a rank that sees only its own is a node for them.
    environment["LOCAL_RANK"] = "0";
    environment["LOCAL_WORLD_SIZE"] = "1";
    environment["GROUP_RANK"] = environment["RANK"];
  }
  return environment;
}

Environment LibraryFrontEnds::make_start_environment() const {
  return {{"MASTER_PORT", std::to_string(launch_.machine.master_port())}};
}

Result<FileDescriptor> LibraryFrontEnds::create_pmi_socket(uint32_t local_rank) {
  LOCKSTEP_CHECK(local_rank == pmi1_front_ends_.size());
  LOCKSTEP_ASSIGN_OR_RETURN(DescriptorPair sockets, create_socket_pair());
  pmi1_front_ends_.emplace_back(
      launch_.context.loop, std::move(sockets.parent_end), launch_.ranks[local_rank], pmi1_options_,
      Pmi1FrontEnd::Callbacks{.on_initialized = [this] { watch_all_links(); },
                              .on_final_barrier = [this] { finalization_monitor_.start_checks(); }});
  return std::move(sockets.child_end);
}

Result<FileDescriptor> LibraryFrontEnds::create_template_pmi_socket() {
  LOCKSTEP_ASSIGN_OR_RETURN(DescriptorPair sockets, create_socket_pair());
  template_socket_ = std::move(sockets.parent_end);
  template_watcher_.emplace(launch_.context.loop, template_socket_.get());
  template_watcher_->watch_readable([this] {
    template_watcher_->watch_readable(nullptr);
    if (char first_byte = 0; read(template_socket_.get(), &first_byte, 1) == 1) reject_early_initialization();
  });
  return std::move(sockets.child_end);
}

bool LibraryFrontEnds::is_mpi_initialized(uint32_t local_rank) const {
  return pmi1_front_ends_.at(local_rank).is_initialized() || pmix_.is_initialized(local_rank);
}

bool LibraryFrontEnds::is_rendezvous_blocked(uint32_t running_rank_count) {
  return torch_rendezvous_.is_blocked(running_rank_count, launch_.machine.get_active_time());
}

void LibraryFrontEnds::handle_pmix_connection() {
  GangMachine& machine = launch_.machine;
  if (!machine.is_active()) return;
  if (template_watcher_ && machine.state() == GangMachine::State::kLaunching)
    return reject_early_initialization();
  watch_all_links();
  if (const Status status = pmix_.start_server(); !status.ok())
    machine.handle_failure(make_infrastructure_failure(status.with_context("start the PMIx server")));
}

// MPI may connect any two nodes, also without TCP. The gang of a plain program watches all from its start.
void LibraryFrontEnds::watch_all_links() {
  GangMachine& machine = launch_.machine;
  for (uint32_t node_index = 0; machine.is_active() && node_index < machine.topology().node_count();
       ++node_index)
    machine.handle_link_requested(node_index);
}

void LibraryFrontEnds::reject_early_initialization() {
  launch_.machine.handle_failure(make_user_failure(
      {ErrorCode::kFailedPrecondition,
       "the program called MPI_Init before its ranks were forked; initialize MPI in the gang function"},
      launch_.machine.topology().first_local_rank()));
}

}  // namespace lockstep
