// A MetadataStore on etcd's JSON gateway.
#pragma once

#include <filesystem>
#include <memory>

#include "lockstep/types.h"
#include "metadata/metadata_store.h"

namespace lockstep {

struct EtcdEndpoint {
  std::string host;
  uint16_t port = 0;
};

struct EtcdOptions {
  std::vector<EtcdEndpoint> endpoints;  ///< The client address of each member.
  /// PEM files for mutual TLS. The members' certificates must name their `host`.
  std::filesystem::path authority_file;
  std::filesystem::path certificate_file;
  std::filesystem::path key_file;
  /// Bounds a request to a member that is slow. A member that stops answering is abandoned earlier.
  Duration request_timeout = std::chrono::seconds(10);
  uint32_t connection_count = 8;  ///< Requests in flight; further ones wait in order.
  uint32_t page_key_count = 250;  ///< The most keys in one response of read_prefix.
};

/// Starts the store's threads, without waiting for etcd. Callbacks run through `executor`.
Result<std::unique_ptr<MetadataStore>> open_etcd_store(const EtcdOptions& options,
                                                       MetadataStore::CallbackExecutor executor);

}  // namespace lockstep
