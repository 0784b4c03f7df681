#pragma once

#include <vector>

#include "net/endpoint.h"
#include "net/tls.h"

namespace lockstep {

/// A member uses three consecutive ports.
struct EtcdMember {
  std::string name;
  Endpoint client_endpoint;
  Endpoint peer_endpoint;
  Endpoint guard_endpoint;  ///< Where its launcher answers the launchers of the other members.
};

struct EtcdConfiguration {
  std::string cluster_id;
  std::vector<EtcdMember> members;  ///< One or three.
  size_t member_index = 0;
  std::string listen_host;
  TlsCredentials credentials;
  std::filesystem::path data_directory;

  const EtcdMember& get_own_member() const { return members[member_index]; }
};

Result<EtcdConfiguration> load_etcd_configuration(const std::filesystem::path& path);

}  // namespace lockstep
