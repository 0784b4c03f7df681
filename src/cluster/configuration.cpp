#include "cluster/configuration.h"

#include <unistd.h>

#include <climits>
#include <set>

#include "cluster/credentials.h"
#include "cluster/limits.h"
#include "cluster/toml_file.h"
#include "utilities/core_count.h"

namespace lockstep {
namespace {

constexpr std::chrono::seconds kMaximumTokenLifetime = std::chrono::days(365);
constexpr Duration kMaximumWorkerTimeout = std::chrono::seconds(7);

std::string get_host_name() {
  char name[HOST_NAME_MAX + 1] = {};
  LOCKSTEP_CHECK(::gethostname(name, HOST_NAME_MAX) == 0);
  return name;
}

std::string get_reachable_host(const std::string& listen_host) {
  return is_wildcard_address(listen_host) ? get_host_name() : listen_host;
}

void read_worker_addresses(TomlReader& reader, const WorkerOverrides& overrides,
                           WorkerConfiguration& worker) {
  worker.listen_host = reader.get_string("listen_host", "0.0.0.0");
  const std::string interface_name = overrides.interface_name.value_or(reader.get_string("interface", ""));
  if (reader.has_key("interface") && reader.has_key("listen_host")) {
    reader.add_error("interface", "and \"listen_host\" exclude each other");
  }
  if (!interface_name.empty()) {
    const Result<std::string> address = get_interface_address(interface_name);
    if (address.ok()) {
      worker.listen_host = *address;
    } else {
      reader.add_error("interface", "is invalid: " + address.status().message());
    }
  }
  if (overrides.listen_host) worker.listen_host = *overrides.listen_host;
  worker.advertised_host = reader.get_string("advertised_host", get_reachable_host(worker.listen_host));
  worker.gang_port = reader.get_integer("gang_port", 0, UINT16_MAX, 0);
  worker.storage_port = reader.get_integer("storage_port", 0, UINT16_MAX, 0);
}

void read_worker_devices(TomlReader& reader, const WorkerOverrides& overrides, WorkerConfiguration& worker) {
  worker.gpus = reader.get_strings("gpus");
  if (!overrides.gpus.empty()) worker.gpus = overrides.gpus;
  std::set<std::string> distinct_gpus;
  for (const std::string& gpu : worker.gpus) {
    if (gpu.empty() || gpu.find(',') != std::string::npos || !distinct_gpus.insert(gpu).second)
      reader.add_error("gpus",
                       fmt::format("must name one distinct device in each entry, but has \"{}\"", gpu));
  }
  worker.memory_bytes = overrides.memory_bytes.value_or(reader.get_integer(
      "memory_bytes", 0, int64_t{1} << 50, ::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE)));
}

IsolationMode read_isolation_mode(TomlReader& reader) {
  const std::string mode = reader.get_string("job_isolation", "automatic");
  if (mode == "required") return IsolationMode::kRequired;
  if (mode == "off") return IsolationMode::kOff;
  if (mode != "automatic") reader.add_error("job_isolation", R"(must be "automatic", "required" or "off")");
  return IsolationMode::kAutomatic;
}

HealthTimeouts read_timeouts(TomlReader& reader) {
  const auto read_timeout = [&](const std::string& key, Duration minimum, Duration maximum,
                                Duration default_value) {
    constexpr std::chrono::milliseconds kUnit(1);
    return kUnit * reader.get_integer(key, minimum / kUnit, maximum / kUnit, default_value / kUnit);
  };
  HealthTimeouts timeouts;
  timeouts.worker_timeout = read_timeout("worker_timeout_milliseconds", kMinimumWorkerTimeout,
                                         kMaximumWorkerTimeout, timeouts.worker_timeout);
  timeouts.link_timeout =
      read_timeout("link_timeout_milliseconds", timeouts.worker_timeout, kMaximumLinkTimeout,
                   std::max(timeouts.link_timeout, timeouts.worker_timeout));
  timeouts.fence_timeout = read_timeout("fence_timeout_milliseconds", kMinimumFenceTimeout,
                                        timeouts.worker_timeout, timeouts.get_default_fence_timeout());
  return timeouts;
}

}  // namespace

bool is_wildcard_address(std::string_view host) { return host == "0.0.0.0" || host == "::"; }

Result<CoordinatorConfiguration> load_coordinator_configuration(const std::filesystem::path& path) {
  LOCKSTEP_ASSIGN_OR_RETURN(TomlReader reader, TomlReader::open(path));
  CoordinatorConfiguration coordinator;
  coordinator.cluster_id = reader.get_string("cluster_id");
  const Endpoint& listen_endpoint = coordinator.listen_endpoint = reader.get_endpoint("listen_address");
  coordinator.advertised_endpoint = reader.get_endpoint(
      "advertised_address", Endpoint{get_reachable_host(listen_endpoint.host), listen_endpoint.port});
  coordinator.credentials = get_credential_paths(reader.get_path("credentials_directory"));
  coordinator.etcd_endpoints = reader.get_endpoints("etcd_addresses");
  coordinator.etcd_credentials = get_credential_paths(reader.get_path("etcd_credentials_directory"));
  coordinator.replication_factor = reader.get_integer(
      "replication_factor", 1, kMaximumConfiguredReplicationFactor, coordinator.replication_factor);
  coordinator.stream_replication_factor =
      reader.get_integer("stream_replication_factor", 1, kMaximumConfiguredReplicationFactor,
                         coordinator.stream_replication_factor);
  coordinator.resident_dataset_count = reader.get_integer(
      "resident_dataset_count", 0, INT64_MAX / 10, static_cast<int64_t>(coordinator.resident_dataset_count));
  coordinator.resident_dataset_duration = std::chrono::seconds(reader.get_integer(
      "resident_dataset_seconds", 0, INT32_MAX, coordinator.resident_dataset_duration.count()));
  const Endpoint dashboard_endpoint = reader.get_endpoint("dashboard_address", Endpoint());
  if (!dashboard_endpoint.host.empty()) coordinator.dashboard_endpoint = dashboard_endpoint;
  coordinator.dashboard_token_lifetime = std::chrono::seconds(
      reader.get_integer("dashboard_token_lifetime_seconds", 1, kMaximumTokenLifetime.count(),
                         coordinator.dashboard_token_lifetime.count()));
  coordinator.timeouts = read_timeouts(reader);
  const std::filesystem::path data_key_file = reader.get_path("data_key_file");
  LOCKSTEP_RETURN_IF_ERROR(reader.finish());
  LOCKSTEP_ASSIGN_OR_RETURN(coordinator.data_key, read_data_key(data_key_file));
  LOCKSTEP_RETURN_IF_ERROR(
      check_certificate_role(coordinator.credentials.ca_file.parent_path(), PeerRole::kCoordinator));
  return coordinator;
}

Result<WorkerConfiguration> load_worker_configuration(const std::filesystem::path& path,
                                                      const WorkerOverrides& overrides) {
  LOCKSTEP_ASSIGN_OR_RETURN(TomlReader reader, TomlReader::open(path));
  WorkerConfiguration worker;
  worker.cluster_id = reader.get_string("cluster_id");
  worker.coordinators = reader.get_endpoints("coordinator_addresses");
  worker.credentials = get_credential_paths(reader.get_path("credentials_directory"));
  worker.client_file = reader.get_path("client_file");
  worker.worker_id =
      overrides.worker_id.value_or(reader.get_integer("worker_id", 1, UINT32_MAX, overrides.worker_id));
  worker.slot_count = overrides.slot_count.value_or(
      reader.get_integer("slot_count", 0, kMaximumSlotsPerWorker, count_usable_cores()));
  worker.labels = reader.get_strings("labels");
  worker.labels.insert(worker.labels.end(), overrides.labels.begin(), overrides.labels.end());
  worker.failure_domain =
      overrides.failure_domain.value_or(reader.get_string("failure_domain", get_host_name()));
  worker.rack = overrides.rack.value_or(reader.get_string("rack", ""));
  worker.data_directory = reader.get_path("data_directory", overrides.data_directory);
  if (overrides.data_directory) worker.data_directory = std::filesystem::absolute(*overrides.data_directory);
  read_worker_addresses(reader, overrides, worker);
  read_worker_devices(reader, overrides, worker);
  worker.storage_quota_bytes = reader.get_integer("storage_quota_bytes", 0, INT64_MAX, 0);
  worker.data_key_file = reader.get_path("data_key_file");
  worker.job_isolation = read_isolation_mode(reader);
  LOCKSTEP_RETURN_IF_ERROR(reader.finish());
  const std::filesystem::path node_directory =
      std::filesystem::absolute(path).lexically_normal().parent_path();
  if (node_directory.filename() == "nodes") worker.cluster_directory = node_directory.parent_path();
  LOCKSTEP_ASSIGN_OR_RETURN(worker.data_key, read_data_key(worker.data_key_file));
  LOCKSTEP_RETURN_IF_ERROR(
      check_certificate_role(worker.credentials.ca_file.parent_path(), PeerRole::kWorker));
  return worker;
}

Result<ClientConfiguration> load_client_configuration(const std::filesystem::path& path) {
  std::error_code error;
  LOCKSTEP_ASSIGN_OR_RETURN(
      TomlReader reader,
      TomlReader::open(std::filesystem::is_directory(path, error) ? path / "client.toml" : path));
  ClientConfiguration client{.cluster_id = reader.get_string("cluster_id"),
                             .coordinators = reader.get_endpoints("coordinator_addresses"),
                             .credentials = get_credential_paths(reader.get_path("credentials_directory"))};
  LOCKSTEP_RETURN_IF_ERROR(reader.finish());
  return client;
}

}  // namespace lockstep
