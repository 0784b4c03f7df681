#include "etcd_guard/etcd_command.h"

#include "etcd_guard/membership.h"

namespace lockstep::etcd_guard {
namespace {

std::string format_members(const std::vector<EtcdMember>& members) {
  std::string text;
  for (const EtcdMember& member : members) {
    text += fmt::format("{}{}={}", text.empty() ? "" : ",", member.name, format_url(member.peer_endpoint));
  }
  return text;
}

}  // namespace

std::vector<std::string> make_etcd_command(const EtcdProgram& program, const EtcdConfiguration& configuration,
                                           const std::optional<std::string>& joined_cluster) {
  const EtcdMember& member = configuration.get_own_member();
  // A single member has no leader to lose, and its start takes one election timeout.
  const bool is_single_member = configuration.members.size() == 1;
  std::vector<std::string> arguments = {
      program.path, "--name=" + member.name, "--data-dir=" + configuration.data_directory.string(),
      "--listen-client-urls=" + format_url({configuration.listen_host, member.client_endpoint.port}),
      "--listen-peer-urls=" + format_url({configuration.listen_host, member.peer_endpoint.port}),
      "--advertise-client-urls=" + format_url(member.client_endpoint),
      "--initial-advertise-peer-urls=" + format_url(member.peer_endpoint),
      "--initial-cluster=" + joined_cluster.value_or(format_members(configuration.members)),
      joined_cluster ? "--initial-cluster-state=existing" : "--initial-cluster-state=new",
      "--initial-cluster-token=" + configuration.cluster_id,
      is_single_member ? "--heartbeat-interval=10" : "--heartbeat-interval=100",
      is_single_member ? "--election-timeout=50" : "--election-timeout=1000", "--pre-vote",
      // The guard checks the quorum itself; etcd's check would delay a replacement by 5 s after each start.
      "--strict-reconfig-check=false", "--auto-compaction-mode=periodic", "--auto-compaction-retention=1m",
      "--snapshot-count=10000", "--quota-backend-bytes=8589934592", "--logger=zap", "--log-level=warn",
      "--peer-client-cert-auth",
      // A machine with several interfaces may connect from an address that its certificate does not name.
      program.series >= ReleaseSeries(3, 6) ? "--peer-skip-client-san-verification"
                                            : "--experimental-peer-skip-client-san-verification"};
  // A trusted-ca-file makes etcd require client certificates. --client-cert-auth would add only a warning in
  // the log for every gateway request.
  for (const std::string prefix : {"--", "--peer-"}) {
    arguments.push_back(prefix + "trusted-ca-file=" + configuration.credentials.ca_file.string());
    arguments.push_back(prefix + "cert-file=" + configuration.credentials.certificate_file.string());
    arguments.push_back(prefix + "key-file=" + configuration.credentials.private_key_file.string());
  }
  return arguments;
}

}  // namespace lockstep::etcd_guard
