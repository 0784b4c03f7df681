#include "launcher/local_nodes.h"

#include <sstream>

#include "cluster/cluster_directory.h"
#include "cluster/credentials.h"
#include "cluster/limits.h"
#include "cluster/toml_file.h"
#include "common/file.h"
#include "common/random.h"
#include "etcd_guard/guard.h"
#include "utilities/core_count.h"

namespace lockstep {
namespace {

namespace fs = std::filesystem;

// Each cluster has a loopback address of its own, so its ports cannot be taken by another cluster, not even
// while it is stopped. They are below the ephemeral range, and apart from kDefaultCoordinatorPort.
constexpr uint16_t kFirstLocalPort = 7420;

std::string generate_loopback_address() {
  const auto generate_octet = [] { return 2 + generate_random_id() % 253; };
  return fmt::format("127.{}.{}.{}", generate_octet(), generate_octet(), generate_octet());
}

/// The engine identifies a machine by its address. Workers use free ports, so clusters can share these.
std::string get_machine_address(size_t worker_index) {
  return fmt::format("127.1.{}.{}", worker_index / 250, worker_index % 250 + 1);
}

Status check_range(std::string_view name, size_t value, size_t minimum, size_t maximum) {
  if (value >= minimum && value <= maximum) return {};
  return make_error(ErrorCode::kInvalidArgument, "{} is {}, but must be from {} to {}", name, value, minimum,
                    maximum);
}

Status check_options(const LocalClusterOptions& options) {
  if (options.coordinator_count != 1 && options.coordinator_count != 3) {
    return make_error(ErrorCode::kInvalidArgument, "coordinator_count is {}, but must be 1 or 3",
                      options.coordinator_count);
  }
  LOCKSTEP_RETURN_IF_ERROR(check_range("worker_count", options.worker_count, 1, kMaximumLocalWorkerCount));
  LOCKSTEP_RETURN_IF_ERROR(check_range("slot_count", options.slot_count, 1, kMaximumSlotsPerWorker));
  LOCKSTEP_RETURN_IF_ERROR(
      check_range("worker_labels.size()", options.worker_labels.size(), 0, options.worker_count));
  LOCKSTEP_RETURN_IF_ERROR(
      check_range("worker_gpus.size()", options.worker_gpus.size(), 0, options.worker_count));
  LOCKSTEP_RETURN_IF_ERROR(check_core_count(uint64_t{options.worker_count} * options.cores_per_worker));
  return check_range("workers_per_failure_domain", options.workers_per_failure_domain, 1,
                     options.worker_count);
}

/// Returns one comma-separated entry for each worker.
Result<std::vector<std::string>> join_names(std::string_view kind,
                                            const std::vector<std::vector<std::string>>& worker_names) {
  std::vector<std::string> entries;
  for (const std::vector<std::string>& names : worker_names) {
    std::string& entry = entries.emplace_back();
    for (const std::string& name : names) {
      if (name.empty() || name.find(',') != std::string::npos) {
        return make_error(ErrorCode::kInvalidArgument, "the {} \"{}\" is empty or has a comma", kind, name);
      }
      entry += (entry.empty() ? "" : ",") + name;
    }
  }
  return entries;
}

/// Returns the entries of CUDA_VISIBLE_DEVICES or, if it is not set, the indices of the NVIDIA driver's GPUs.
std::vector<std::string> list_host_gpus() {
  std::vector<std::string> gpus;
  if (const char* visible_devices = std::getenv("CUDA_VISIBLE_DEVICES")) {
    std::istringstream entries(visible_devices);
    for (std::string gpu; std::getline(entries, gpu, ',') && gpu != "-1";) gpus.push_back(gpu);
    return gpus;
  }
  std::error_code no_driver;
  for ([[maybe_unused]] const auto& entry : fs::directory_iterator("/proc/driver/nvidia/gpus", no_driver))
    gpus.push_back(std::to_string(gpus.size()));
  return gpus;
}

/// Writes the definition file last.
Status generate_cluster_files(const fs::path& directory, const LocalClusterOptions& options) {
  LOCKSTEP_RETURN_IF_ERROR(check_options(options));
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<std::string> labels,
                            join_names("label", options.worker_labels));
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<std::string> gpus, join_names("GPU", options.worker_gpus));
  ClusterDefinition definition{
      .failure_domain_count = (options.worker_count - 1) / options.workers_per_failure_domain + 1,
      .replication_factor = options.replication_factor,
      .stream_replication_factor = options.stream_replication_factor,
      .worker_listen_host = generate_loopback_address(),
      .storage_quota_bytes = options.storage_quota_bytes};
  for (uint32_t index = 0; index < options.coordinator_count; ++index) {
    const auto port = static_cast<uint16_t>(kFirstLocalPort + index * kPortsPerCoordinator);
    definition.coordinators.push_back({definition.worker_listen_host, port});
  }
  LOCKSTEP_RETURN_IF_ERROR(initialize_cluster_directory(directory, definition));
  return TomlWriter()
      .add("coordinator_count", options.coordinator_count)
      .add("worker_count", options.worker_count)
      .add("slot_count", options.slot_count)
      .add("workers_per_failure_domain", options.workers_per_failure_domain)
      .add("cores_per_worker", options.cores_per_worker)
      .add("worker_labels", labels)
      .add("worker_gpus", gpus)
      .write_to(get_definition_file(directory));
}

}  // namespace

LocalClusterOptions size_local_cluster(uint32_t rank_count, const RankResources& resources,
                                       uint32_t spare_worker_count) {
  LocalClusterOptions options;
  uint32_t worker_rank_count = std::max(options.slot_count / resources.core_count, 1U);
  if (resources.gpu_count > 0) {
    options.worker_gpus = {list_host_gpus()};
    worker_rank_count =
        std::max<uint32_t>(worker_rank_count, options.worker_gpus[0].size() / resources.gpu_count);
  } else {
    const uint32_t node_count = (rank_count + worker_rank_count - 1) / worker_rank_count;
    options.worker_count = std::max(options.worker_count, node_count + spare_worker_count);
  }
  options.slot_count = worker_rank_count * resources.core_count;
  return options;
}

Status check_core_count(uint64_t worker_core_count) {
  if (worker_core_count <= count_usable_cores()) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "worker_count x cores_per_worker is {}, but this process may use only {} cores",
                    worker_core_count, count_usable_cores());
}

fs::path get_definition_file(const fs::path& directory) { return directory / "cluster.toml"; }

fs::path get_log_file(const fs::path& directory, std::string_view node_name) {
  return directory / "logs" / fmt::format("{}.log", node_name);
}

Status define_local_cluster(const fs::path& directory, const LocalClusterOptions& options) {
  // After an interruption, the staged files are discarded if they are incomplete, and otherwise installed.
  const fs::path staging_directory = directory / "cluster.incomplete";
  const fs::path staged_definition_file = get_definition_file(staging_directory);
  std::error_code error;
  if (!fs::exists(staged_definition_file, error)) {
    LOCKSTEP_RETURN_IF_ERROR(check_no_cluster_files(directory));
    fs::remove_all(staging_directory, error);
    LOCKSTEP_RETURN_IF_ERROR(generate_cluster_files(staging_directory, options));
  }
  LOCKSTEP_RETURN_IF_ERROR(move_cluster_files(staging_directory, directory));
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<LocalNode> nodes, load_local_nodes(staging_directory));
  for (const LocalNode& node : nodes) {
    if (node.kind != LocalNodeKind::kEtcd) continue;
    LOCKSTEP_ASSIGN_OR_RETURN(const EtcdConfiguration etcd,
                              load_etcd_configuration(get_node_file(directory, node.name)));
    LOCKSTEP_RETURN_IF_ERROR(etcd_guard::bootstrap_member(etcd));
  }
  if (::rename(staged_definition_file.c_str(), get_definition_file(directory).c_str()) != 0)
    return make_errno_error(staged_definition_file.native());
  fs::remove(staging_directory, error);
  return sync_directory(directory);
}

Result<std::vector<LocalNode>> load_local_nodes(const fs::path& directory) {
  LOCKSTEP_ASSIGN_OR_RETURN(TomlReader reader, TomlReader::open(get_definition_file(directory)));
  const size_t coordinator_count = reader.get_integer("coordinator_count", 1, 3);
  const size_t worker_count = reader.get_integer("worker_count", 1, kMaximumLocalWorkerCount);
  const size_t slot_count = reader.get_integer("slot_count", 1, kMaximumSlotsPerWorker);
  const size_t domain_size = reader.get_integer("workers_per_failure_domain", 1, kMaximumLocalWorkerCount);
  const uint32_t core_count = reader.get_integer("cores_per_worker", 0, CPU_SETSIZE, 0);
  const std::vector<std::string> labels = reader.get_strings("worker_labels");
  const std::vector<std::string> gpus = reader.get_strings("worker_gpus");
  LOCKSTEP_RETURN_IF_ERROR(reader.finish());

  std::vector<LocalNode> nodes;
  for (size_t number = 1; number <= coordinator_count; ++number) {
    const std::string etcd = fmt::format("etcd-{}", number);
    nodes.push_back(
        {LocalNodeKind::kEtcd, etcd, {"etcd", "run", "--config", get_node_file(directory, etcd)}});
    const std::string name = fmt::format("coordinator-{}", number);
    nodes.push_back(
        {LocalNodeKind::kCoordinator, name, {"coordinator", "--config", get_node_file(directory, name)}});
  }
  for (size_t index = 0; index < worker_count; ++index) {
    const std::string name = fmt::format("worker-{}", index + 1);
    std::vector<std::string> arguments = {"worker",
                                          "--config=" + get_node_file(directory, "worker").string(),
                                          "--data-directory=" + (directory / "data" / name).string(),
                                          fmt::format("--worker-id={}", index + 1),
                                          fmt::format("--slots={}", slot_count),
                                          fmt::format("--failure-domain=domain-{}", index / domain_size + 1)};
    if (index < labels.size() && !labels[index].empty()) arguments.push_back("--labels=" + labels[index]);
    if (index < gpus.size() && !gpus[index].empty()) arguments.push_back("--gpus=" + gpus[index]);
    if (core_count > 0) arguments.push_back("--listen-host=" + get_machine_address(index));
    nodes.push_back({LocalNodeKind::kWorker, name, std::move(arguments), core_count});
  }
  return nodes;
}

}  // namespace lockstep
