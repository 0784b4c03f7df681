#include "cluster/etcd_configuration.h"

#include "cluster/credentials.h"
#include "cluster/toml_file.h"

namespace lockstep {

Result<EtcdConfiguration> load_etcd_configuration(const std::filesystem::path& path) {
  LOCKSTEP_ASSIGN_OR_RETURN(TomlReader reader, TomlReader::open(path));
  EtcdConfiguration etcd;
  etcd.cluster_id = reader.get_string("cluster_id");
  for (const auto& [host, port] : reader.get_endpoints("etcd_addresses")) {
    if (port > UINT16_MAX - 2) reader.add_error("etcd_addresses", "needs two further ports above each port");
    etcd.members.push_back({.name = fmt::format("etcd-{}", etcd.members.size() + 1),
                            .client_endpoint = {host, port},
                            .peer_endpoint = {host, static_cast<uint16_t>(port + 1)},
                            .guard_endpoint = {host, static_cast<uint16_t>(port + 2)}});
  }
  if (etcd.members.size() != 1 && etcd.members.size() != 3)
    reader.add_error("etcd_addresses", "must have 1 or 3 entries");
  etcd.member_index = reader.get_integer("member_number", 1, std::ssize(etcd.members)) - 1;
  etcd.listen_host = reader.get_string("listen_host", "0.0.0.0");
  etcd.credentials = get_credential_paths(reader.get_path("credentials_directory"));
  etcd.data_directory = reader.get_path("data_directory");
  LOCKSTEP_RETURN_IF_ERROR(reader.finish());
  return etcd;
}

}  // namespace lockstep
