#include "metadata/etcd_test_cluster.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include "cluster/credentials.h"
#include "metadata/etcd_connection.h"
#include "metadata/etcd_protocol.h"
#include "net/tcp.h"

namespace lockstep {
namespace {

constexpr char kHost[] = "127.0.0.1";

std::vector<uint16_t> find_free_ports(size_t port_count) {
  EventLoop loop;
  std::vector<std::unique_ptr<TcpListener>> listeners;
  std::vector<uint16_t> ports;
  while (ports.size() < port_count) {
    listeners.push_back(*TcpListener::listen(loop, {kHost, 0}, [](FileDescriptor) {}));
    ports.push_back(listeners.back()->get_port());
  }
  return ports;
}

pid_t start_etcd(std::vector<std::string> arguments, const std::filesystem::path& log_file) {
  std::vector<char*> argument_pointers;
  for (std::string& argument : arguments) argument_pointers.push_back(argument.data());
  argument_pointers.push_back(nullptr);
  const pid_t pid = fork();
  LOCKSTEP_CHECK(pid >= 0);
  if (pid > 0) return pid;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  dup2(creat(log_file.c_str(), S_IRUSR | S_IWUSR), STDERR_FILENO);
  execvp(argument_pointers[0], argument_pointers.data());
  _exit(EXIT_FAILURE);
}

}  // namespace

EtcdTestCluster::EtcdTestCluster(size_t member_count) {
  const std::filesystem::path& root = directory_.path();
  LOCKSTEP_CHECK(create_authority(root / "authority", "test").ok());
  LOCKSTEP_CHECK(
      issue_credentials(root / "authority", {"etcd", PeerRole::kCoordinator}, {kHost}, root / "member").ok());
  const TlsCredentials credentials = get_credential_paths(root / "member");
  options_ = {.authority_file = credentials.ca_file,
              .certificate_file = credentials.certificate_file,
              .key_file = credentials.private_key_file,
              .request_timeout = std::chrono::minutes(2)};

  const std::vector<uint16_t> ports = find_free_ports(2 * member_count);
  const auto get_peer_url = [&](size_t index) {
    return fmt::format("http://{}:{}", kHost, ports[member_count + index]);
  };
  std::string members;
  for (size_t index = 0; index < member_count; ++index) {
    members += fmt::format("{}member{}={}", index == 0 ? "" : ",", index, get_peer_url(index));
  }
  for (size_t index = 0; index < member_count; ++index) {
    const std::string name = fmt::format("member{}", index);
    const std::string client_url = fmt::format("https://{}:{}", kHost, ports[index]);
    options_.endpoints.push_back({kHost, ports[index]});
    pids_.push_back(start_etcd(
        {"etcd", "--name=" + name, "--data-dir=" + (root / name).string(), "--initial-cluster=" + members,
         "--listen-peer-urls=" + get_peer_url(index), "--initial-advertise-peer-urls=" + get_peer_url(index),
         "--listen-client-urls=" + client_url, "--advertise-client-urls=" + client_url, "--client-cert-auth",
         "--trusted-ca-file=" + credentials.ca_file.string(),
         "--cert-file=" + credentials.certificate_file.string(),
         "--key-file=" + credentials.private_key_file.string()},
        root / (name + ".log")));
  }
}

EtcdTestCluster::~EtcdTestCluster() {
  for (const pid_t pid : pids_) {
    kill(pid, SIGKILL);
    waitpid(pid, nullptr, 0);
  }
}

void EtcdTestCluster::signal_leader(int signal_number) const {
  const auto is_leader = [&](size_t index) {
    const auto connection = *etcd::MemberConnection::create(options_, index, options_.request_timeout);
    return etcd::decode_member_status(*connection->send_request(etcd::kStatusPath, "{}"))->is_leader;
  };
  size_t index = 0;
  while (!is_leader(index)) index = (index + 1) % pids_.size();
  kill(pids_[index], signal_number);
}

}  // namespace lockstep
