#include "etcd_guard/installation_check.h"

#include <csignal>
#include <map>
#include <sstream>
#include <thread>

#include "cluster/subprocess.h"
#include "common/file.h"
#include "etcd_guard/etcd_command.h"
#include "etcd_guard/membership.h"
#include "etcd_guard/status_service.h"
#include "etcd_guard/write_ahead_log.h"

namespace lockstep::etcd_guard {
namespace {

namespace fs = std::filesystem;

constexpr Duration kPollInterval = std::chrono::milliseconds(10);
constexpr Duration kPortReleaseTimeout = std::chrono::seconds(5);
constexpr Duration kTrialTimeout = std::chrono::seconds(60);
constexpr size_t kMaximumVersionOutputSizeBytes = 65'536;
constexpr const char* kInheritedVariables[] = {"PATH", "LD_LIBRARY_PATH", "TZ", "ETCD_UNSUPPORTED_ARCH"};

Status check_file_access(const fs::path& path) {
  if (::access(path.c_str(), R_OK | W_OK) != 0) return make_errno_error(path.native());
  std::error_code not_a_directory;
  for (const fs::directory_entry& entry : fs::directory_iterator(path, not_a_directory))
    LOCKSTEP_RETURN_IF_ERROR(check_file_access(entry.path()));
  return {};
}

Status wait_for_first_log_entry(const ProcessHandle& etcd, const fs::path& data_directory) {
  const TimePoint deadline = Clock::now() + kTrialTimeout;
  while (!etcd.wait_for_exit(kPollInterval) && Clock::now() < deadline) {
    const Result<LogPosition> position = read_log_position(data_directory);
    if (position.ok() && !position->is_empty()) return {};
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "etcd does not start with an empty data directory either; check its output above, its "
                    "version, the credentials and the free disk space");
}

/// The trial member is a cluster of its own on ephemeral loopback ports, so no client or peer reaches it.
Status run_trial_member(const EtcdProgram& program, const EtcdConfiguration& configuration) {
  const Endpoint endpoint{"127.0.0.1", 0};
  const EtcdConfiguration trial{.cluster_id = "trial",
                                .members = {{configuration.get_own_member().name, endpoint, endpoint}},
                                .listen_host = endpoint.host,
                                .credentials = configuration.credentials,
                                .data_directory = configuration.data_directory / "trial"};
  std::error_code ignored_error;
  fs::remove_all(trial.data_directory, ignored_error);
  const SubprocessOptions options{.arguments = make_etcd_command(program, trial, std::nullopt),
                                  .ends_with_parent = true};
  LOCKSTEP_ASSIGN_OR_RETURN(const ProcessHandle etcd, ProcessHandle::spawn(options));
  Status status = wait_for_first_log_entry(etcd, trial.data_directory);
  etcd.send_signal(SIGKILL);
  etcd.reap();
  fs::remove_all(trial.data_directory, ignored_error);
  return status;
}

Result<std::string> read_version_output(const fs::path& executable, const fs::path& output_file) {
  const SubprocessOptions options{.arguments = {executable, "--version"}, .log_file = output_file};
  LOCKSTEP_ASSIGN_OR_RETURN(const ProcessHandle etcd, ProcessHandle::spawn(options));
  etcd.reap();
  Result<std::string> output = read_file(output_file, kMaximumVersionOutputSizeBytes);
  ::unlink(output_file.c_str());
  return output;
}

/// Returns the major and minor number of the first version in `text`.
ReleaseSeries parse_release_series(const std::string& text) {
  ReleaseSeries series;
  char separator = 0;
  std::istringstream(text.substr(std::min(text.find_first_of("0123456789"), text.size()))) >> series.first >>
      separator >> series.second;
  return series;
}

}  // namespace

void clear_inherited_environment() {
  std::map<std::string, std::string> variables;
  for (const char* name : kInheritedVariables) {
    if (const char* value = std::getenv(name)) variables[name] = value;
  }
  ::clearenv();
  for (const auto& [name, value] : variables) ::setenv(name.c_str(), value.c_str(), 1);
}

Status wait_for_free_ports(const EtcdConfiguration& configuration) {
  const TimePoint deadline = Clock::now() + kPortReleaseTimeout;
  const EtcdMember& member = configuration.get_own_member();
  EventLoop loop;
  for (const uint16_t port : {member.client_endpoint.port, member.peer_endpoint.port}) {
    while (true) {
      const Status status = TcpListener::listen(loop, {configuration.listen_host, port}, nullptr).status();
      if (status.ok()) break;
      if (status.code() != ErrorCode::kAlreadyExists || Clock::now() >= deadline) return status;
      std::this_thread::sleep_for(kPollInterval);
    }
  }
  return {};
}

Status check_installation(const EtcdProgram& program, const EtcdConfiguration& configuration) {
  LOCKSTEP_RETURN_IF_ERROR(wait_for_free_ports(configuration));
  LOCKSTEP_RETURN_IF_ERROR(check_file_access(configuration.data_directory / "member"));
  return run_trial_member(program, configuration);
}

Result<EtcdProgram> find_etcd_program(const EtcdConfiguration& configuration) {
  LOCKSTEP_ASSIGN_OR_RETURN(const fs::path path, locate_executable("etcd"));
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string output,
                            read_version_output(path, configuration.data_directory / "version-output"));
  return EtcdProgram{path, parse_release_series(output)};
}

Status check_minimum_version(const EtcdProgram& program) {
  if (program.series >= ReleaseSeries(3, 4)) return {};
  return make_error(ErrorCode::kFailedPrecondition, "{} has version {}.{}, expected 3.4 or later",
                    program.path.string(), program.series.first, program.series.second);
}

Status check_version(const EtcdProgram& program, const EtcdConfiguration& configuration,
                     const EtcdMember& server) {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string server_version, query_member_version(configuration, server));
  if (program.series >= parse_release_series(server_version)) return {};
  return make_error(ErrorCode::kFailedPrecondition, "{} has version {}.{}, but {} runs the later version {}",
                    program.path.string(), program.series.first, program.series.second, server.name,
                    server_version);
}

}  // namespace lockstep::etcd_guard
