#include "launcher/node_processes.h"

#include <fcntl.h>
#include <sys/file.h>

#include <csignal>

#include "common/file.h"
#include "common/stateful_service.h"
#include "launcher/local_nodes.h"
#include "utilities/core_count.h"

namespace lockstep {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaximumProcFileSizeBytes = 4096;
constexpr Duration kTerminationTimeout = std::chrono::seconds(10);
constexpr Duration kServiceCheckInterval = std::chrono::seconds(1);
constexpr Duration kKillTimeout = std::chrono::seconds(60);
// One coordinator serves all workers, so it needs more than a worker's share of the CPUs. Its own session
// gives it that where the kernel has autogroups, and this priority where the user may set it.
constexpr int kControlNodeNiceIncrement = -15;

fs::path get_pid_file(const fs::path& directory, std::string_view node_name) {
  return directory / "run" / fmt::format("{}.pid", node_name);
}

/// Returns "PID START_TIME BOOT_ID", which no later process with the same ID shares.
Result<std::string> read_process_identity(pid_t pid) {
  constexpr int kNameFieldNumber = 2;
  constexpr int kStartTimeFieldNumber = 22;
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string boot_id,
                            read_file("/proc/sys/kernel/random/boot_id", kMaximumProcFileSizeBytes));
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string fields,
                            read_file(fmt::format("/proc/{}/stat", pid), kMaximumProcFileSizeBytes));
  size_t offset = fields.rfind(')');
  for (int number = kNameFieldNumber; number < kStartTimeFieldNumber; ++number)
    offset = fields.find(' ', offset) + 1;
  return fmt::format("{} {} {}", pid, fields.substr(offset, fields.find(' ', offset) - offset), boot_id);
}

// A power loss ends the process too, so the file needs no fsync.
Status write_pid_file(const fs::path& path, pid_t pid) {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string identity, read_process_identity(pid));
  const FileDescriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
  if (!file.is_valid()) return make_errno_error(path.native());
  return write_all(file.get(), to_bytes(identity)).with_context(path.native());
}

/// Returns the latest modification time of the state directories of the node's services (docs/services.md).
fs::file_time_type read_service_state_time(const fs::path& directory, std::string_view node_name) {
  fs::file_time_type time = fs::file_time_type::min();
  std::error_code error;
  for (const auto& user :
       fs::directory_iterator(directory / "data" / node_name / kStateDirectoryName, error)) {
    for (const auto& state : fs::directory_iterator(user, error))
      time = std::max(time, state.last_write_time(error));
  }
  return time;
}

/// Returns those of `node_names` that still run after `timeout`.
std::vector<std::string> signal_and_wait(const fs::path& directory, std::vector<std::string> node_names,
                                         int signal_number, Duration timeout) {
  for (const std::string& name : node_names) {
    if (const auto process = find_node_process(directory, name)) {
      process->send_signal(signal_number);
      process->send_signal(SIGCONT);
    }
  }
  const TimePoint deadline = Clock::now() + timeout;
  std::erase_if(node_names, [&](const std::string& name) {
    const auto process = find_node_process(directory, name);
    if (!process || process->wait_for_exit(deadline - Clock::now())) return true;
    const auto has_active_service = [&] {
      return read_service_state_time(directory, name) > fs::file_time_type::clock::now() - timeout;
    };
    if (signal_number == SIGTERM && has_active_service())
      fmt::print(stderr, "{} waits for a service; `kill {}` stops it at once\n", name, process->get_pid());
    while (signal_number == SIGTERM && has_active_service()) {
      if (process->wait_for_exit(kServiceCheckInterval)) return true;
    }
    return process->wait_for_exit({});
  });
  return node_names;
}

}  // namespace

Result<FileDescriptor> lock_cluster_directory(const fs::path& directory) {
  FileDescriptor file(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!file.is_valid() || TEMP_FAILURE_RETRY(::flock(file.get(), LOCK_EX)) != 0) {
    return make_errno_error(directory.native());
  }
  return file;
}

std::optional<ProcessHandle> find_node_process(const fs::path& directory, std::string_view node_name) {
  const Result<std::string> expected_identity =
      read_file(get_pid_file(directory, node_name), kMaximumProcFileSizeBytes);
  if (!expected_identity.ok()) return std::nullopt;
  Result<ProcessHandle> process = ProcessHandle::open(std::atoi(expected_identity->c_str()));
  if (!process.ok()) return std::nullopt;
  const Result<std::string> identity = read_process_identity(process->get_pid());
  if (!identity.ok() || *identity != *expected_identity || process->wait_for_exit({})) return std::nullopt;
  return *std::move(process);
}

Status launch_missing_nodes(const fs::path& directory) {
  LOCKSTEP_ASSIGN_OR_RETURN(const FileDescriptor lock, lock_cluster_directory(directory));
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<LocalNode> nodes, load_local_nodes(directory));
  const fs::path executable = fs::read_symlink("/proc/self/exe");
  uint64_t worker_core_count = 0;
  for (const LocalNode& node : nodes) worker_core_count += node.core_count;
  LOCKSTEP_RETURN_IF_ERROR(check_core_count(worker_core_count));
  // The workers take the last cores, because the kernel tends to use the first ones for its own work.
  const std::vector<uint32_t> cores = list_usable_cores();
  auto next_core = cores.end() - static_cast<ptrdiff_t>(worker_core_count);
  for (const LocalNode& node : nodes) {
    const auto first_core = std::exchange(next_core, next_core + node.core_count);
    if (find_node_process(directory, node.name)) continue;
    const bool is_control_node = node.kind != LocalNodeKind::kWorker;
    SubprocessOptions options{.arguments = node.arguments,
                              .log_file = get_log_file(directory, node.name),
                              .starts_session = is_control_node,
                              .nice_increment = is_control_node ? kControlNodeNiceIncrement : 0,
                              .cores = {first_core, next_core}};
    options.arguments.insert(options.arguments.begin(), executable);
    LOCKSTEP_ASSIGN_OR_RETURN(const ProcessHandle process, ProcessHandle::spawn(options));
    if (const Status status = write_pid_file(get_pid_file(directory, node.name), process.get_pid());
        !status.ok()) {
      process.send_signal(SIGKILL);
      return status;
    }
  }
  return {};
}

Status stop_nodes(const fs::path& directory) {
  LOCKSTEP_ASSIGN_OR_RETURN(const FileDescriptor lock, lock_cluster_directory(directory));
  // Coordinators stop first, so that they do not count the workers' exits as failures of running jobs.
  for (const std::string_view prefix : {"coordinator-", "worker-", "etcd-"}) {
    std::vector<std::string> names;
    std::error_code error;
    for (const auto& entry : fs::directory_iterator(directory / "run", error)) {
      if (entry.path().filename().native().starts_with(prefix)) names.push_back(entry.path().stem());
    }
    names = signal_and_wait(directory, std::move(names), SIGTERM, kTerminationTimeout);
    names = signal_and_wait(directory, std::move(names), SIGKILL, kKillTimeout);
    if (!names.empty())
      return make_error(ErrorCode::kDeadlineExceeded, "{} still runs after SIGKILL", names.front());
  }
  return {};
}

}  // namespace lockstep
