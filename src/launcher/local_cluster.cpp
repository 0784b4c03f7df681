#include "lockstep/local_cluster.h"

#include <fstream>
#include <set>
#include <thread>

#include "cluster/cluster_directory.h"
#include "common/file.h"
#include "etcd_guard/status_service.h"
#include "launcher/local_nodes.h"
#include "launcher/node_processes.h"
#include "lockstep/client.h"

namespace lockstep {
namespace {

namespace fs = std::filesystem;

constexpr Duration kPollInterval = std::chrono::milliseconds(10);
constexpr Duration kRequestTimeout = std::chrono::seconds(2);
constexpr std::streamoff kLogTailSizeBytes = 1500;

std::string read_log_tail(const fs::path& path) {
  std::ifstream file(path, std::ios::ate);
  const std::streamoff offset = std::max<std::streamoff>(file.tellg() - kLogTailSizeBytes, 0);
  std::string text;
  std::getline(file.seekg(offset), text, '\0');
  if (text.ends_with('\n')) text.pop_back();
  return fmt::format("{} ends with:\n{}", path.string(), text.substr(offset > 0 ? text.find('\n') + 1 : 0));
}

Status prepare_directory(const fs::path& directory, const LocalClusterOptions& options) {
  LOCKSTEP_RETURN_IF_ERROR(create_private_directory(directory));
  LOCKSTEP_ASSIGN_OR_RETURN(const FileDescriptor lock, lock_cluster_directory(directory));
  std::error_code error;
  if (!fs::exists(get_definition_file(directory), error))
    LOCKSTEP_RETURN_IF_ERROR(define_local_cluster(directory, options));
  LOCKSTEP_RETURN_IF_ERROR(create_private_directory(directory / "logs"));
  return create_private_directory(directory / "run");
}

// All nodes share one new session. With a session each, the kernel would schedule them as separate
// autogroups, and a worker's priority would not apply against the ranks of other workers.
Status launch_in_new_session(const fs::path& executable, const fs::path& directory) {
  const SubprocessOptions options{
      .arguments = {executable, "cluster", "launch-nodes", "--directory", directory},
      .log_file = get_log_file(directory, "launcher"),
      .starts_session = true};
  LOCKSTEP_ASSIGN_OR_RETURN(const ProcessHandle launcher, ProcessHandle::spawn(options));
  if (launcher.reap() == 0) return {};
  return make_error(ErrorCode::kInternal, "cannot start the nodes; {}", read_log_tail(options.log_file));
}

class ReadinessCheck {
 public:
  ReadinessCheck(fs::path directory, std::vector<LocalNode> nodes)
      : directory_(std::move(directory)), nodes_(std::move(nodes)) {}

  /// Returns kAborted if a node has exited.
  Status check_nodes() {
    const Result<std::set<pid_t>> registered_pids = query_registered_pids();
    Status status = registered_pids.status();
    for (const LocalNode& node : nodes_) {
      const std::optional<ProcessHandle> process = find_node_process(directory_, node.name);
      const fs::path log_file = get_log_file(directory_, node.name);
      if (!process)
        return make_error(ErrorCode::kAborted, "{} has exited; {}", node.name, read_log_tail(log_file));
      if (!status.ok()) continue;
      if (node.kind == LocalNodeKind::kEtcd ? !is_etcd_serving(node)
                                            : !registered_pids->contains(process->get_pid())) {
        status =
            make_error(ErrorCode::kUnavailable, "{} is not ready; {}", node.name, read_log_tail(log_file));
      }
    }
    return status;
  }

 private:
  Result<std::set<pid_t>> query_registered_pids() {
    if (!client_) {
      LOCKSTEP_ASSIGN_OR_RETURN(client_, Client::connect({.cluster_file = directory_ / "client.toml",
                                                          .request_timeout = kRequestTimeout}));
    }
    LOCKSTEP_ASSIGN_OR_RETURN(const ClusterInfo cluster, client_->get_cluster());
    std::set<pid_t> pids;
    for (const CoordinatorInfo& coordinator : cluster.coordinators) pids.insert(coordinator.pid);
    for (const WorkerInfo& worker : cluster.workers) {
      if (worker.state != "lost") pids.insert(worker.pid);
    }
    return pids;
  }

  bool is_etcd_serving(const LocalNode& node) const {
    const Result<EtcdConfiguration> etcd = load_etcd_configuration(get_node_file(directory_, node.name));
    const Result<TlsContext> context = etcd.ok() ? TlsContext::load(etcd->credentials) : etcd.status();
    if (!context.ok()) return false;
    const auto status = etcd_guard::query_member_status(*context, etcd->get_own_member());
    return status && status->state == etcd_guard::MemberState::kServing;
  }

  fs::path directory_;
  std::vector<LocalNode> nodes_;
  std::unique_ptr<Client> client_;
};

}  // namespace

Result<fs::path> find_program(std::string_view name) { return locate_executable(name); }

Result<fs::path> start_local_cluster(const fs::path& relative_directory, const LocalClusterOptions& options) {
  if (relative_directory.empty())
    return make_error(ErrorCode::kInvalidArgument, "the directory name is empty");
  const TimePoint start_time = Clock::now();
  const fs::path directory = fs::absolute(relative_directory);
  LOCKSTEP_ASSIGN_OR_RETURN(const fs::path executable,
                            options.executable.empty() ? find_program("lockstep") : options.executable);
  LOCKSTEP_RETURN_IF_ERROR(prepare_directory(directory, options));
  LOCKSTEP_ASSIGN_OR_RETURN(std::vector<LocalNode> nodes, load_local_nodes(directory));
  LOCKSTEP_RETURN_IF_ERROR(launch_in_new_session(executable, directory));

  ReadinessCheck readiness(directory, std::move(nodes));
  for (bool has_relaunched = false;; std::this_thread::sleep_for(kPollInterval)) {
    const Status status = readiness.check_nodes();
    if (status.ok()) return directory / "client.toml";
    if (status.code() == ErrorCode::kAborted) {
      // A node that was killed just before this call can appear to be running during the first launch.
      if (std::exchange(has_relaunched, true)) return Status(ErrorCode::kInternal, status.message());
      LOCKSTEP_RETURN_IF_ERROR(launch_in_new_session(executable, directory));
    } else if (Clock::now() - start_time >= options.start_timeout) {
      return make_error(ErrorCode::kDeadlineExceeded, "the cluster in {} is not ready after {:g} s: {}",
                        directory.string(), to_seconds(options.start_timeout), status.message());
    }
  }
}

Status stop_local_cluster(const fs::path& directory) {
  std::error_code error;
  if (fs::exists(get_definition_file(directory), error)) return stop_nodes(directory);
  return make_error(ErrorCode::kNotFound,
                    "{} is not the directory of a local cluster: it has no cluster.toml", directory.string());
}

}  // namespace lockstep
