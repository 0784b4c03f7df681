// The TOML files of coordinators, workers and clients (docs/configuration.md). Link lockstep_cluster.
// A loaded configuration is validated and complete: paths are absolute and defaults are resolved.
#pragma once

#include <chrono>
#include <vector>

#include "health/timeouts.h"
#include "net/endpoint.h"
#include "net/tls.h"

namespace lockstep {

struct CoordinatorConfiguration {
  std::string cluster_id;
  Endpoint listen_endpoint;  ///< For both clients and workers; PeerIdentity::role tells them apart.
  Endpoint advertised_endpoint;
  TlsCredentials credentials;
  std::string data_key;  ///< The key itself, for the HMAC challenge of data connections.
  /// HTTPS. etcd has its own CA, and its certificate names these hosts.
  std::vector<Endpoint> etcd_endpoints;
  TlsCredentials etcd_credentials;
  uint32_t replication_factor = 3;         ///< Checkpoints and output.
  uint32_t stream_replication_factor = 3;  ///< Streams. Gang input gets at most 2 of these replicas.
  uint64_t resident_dataset_count = 1000;
  std::chrono::seconds resident_dataset_duration{30};
  std::optional<Endpoint> dashboard_endpoint;  ///< Absent if the dashboard is disabled.
  std::chrono::seconds dashboard_token_lifetime = std::chrono::hours(12);
  HealthTimeouts timeouts;
};

enum class IsolationMode { kAutomatic, kRequired, kOff };

struct WorkerConfiguration {
  std::string cluster_id;
  std::vector<Endpoint> coordinators;
  TlsCredentials credentials;
  std::string data_key;  ///< The key itself, for the HMAC challenge of data connections.
  std::filesystem::path data_key_file;
  std::filesystem::path
      cluster_directory;  ///< Empty unless the file is in the layout of cluster_directory.h.
  IsolationMode job_isolation = IsolationMode::kAutomatic;
  /// A client configuration with the worker's credentials: the LOCKSTEP_CLUSTER of services without
  /// isolation.
  std::filesystem::path client_file;
  uint32_t worker_id = 0;  ///< From 1.
  uint32_t slot_count = 0;
  std::vector<std::string> labels;
  std::string failure_domain;
  std::string rack;  ///< Empty if unknown.
  std::filesystem::path data_directory;
  std::string listen_host;
  std::string advertised_host;
  uint16_t gang_port = 0;            ///< 0 selects a free port.
  uint16_t storage_port = 0;         ///< 0 selects a free port.
  std::vector<std::string> gpus;     ///< Entries for CUDA_VISIBLE_DEVICES.
  uint64_t memory_bytes = 0;         ///< What the ranks on this worker may request together.
  uint64_t storage_quota_bytes = 0;  ///< 0: limited only by the file system.
};

struct ClientConfiguration {
  std::string cluster_id;
  std::vector<Endpoint> coordinators;
  TlsCredentials credentials;
};

/// Values that replace those of a worker's file, so that many workers can share one file.
struct WorkerOverrides {
  std::optional<uint32_t> worker_id;
  std::optional<uint32_t> slot_count;
  std::optional<std::string> data_directory;
  std::optional<std::string> failure_domain;
  std::optional<std::string> rack;
  std::optional<std::string> interface_name;
  std::optional<std::string> listen_host;
  std::vector<std::string> gpus;
  std::optional<uint64_t> memory_bytes;
  std::vector<std::string> labels;  ///< Added to those of the file.
};

/// Whether a listener on `host` accepts connections on all interfaces.
bool is_wildcard_address(std::string_view host);

Result<CoordinatorConfiguration> load_coordinator_configuration(const std::filesystem::path& path);
Result<WorkerConfiguration> load_worker_configuration(const std::filesystem::path& path,
                                                      const WorkerOverrides& overrides = {});
Result<ClientConfiguration> load_client_configuration(const std::filesystem::path& path);

}  // namespace lockstep
