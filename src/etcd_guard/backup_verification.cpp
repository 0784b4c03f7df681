#include "etcd_guard/backup_verification.h"

#include <csignal>
#include <fstream>

#include "cluster/credentials.h"
#include "cluster/subprocess.h"
#include "common/file.h"
#include "etcd_guard/installation_check.h"
#include "etcd_guard/membership.h"
#include "etcd_guard/record_verification.h"
#include "etcd_guard/write_ahead_log.h"
#include "net/tcp.h"

namespace lockstep::etcd_guard {
namespace {

namespace fs = std::filesystem;

constexpr char kTrialHost[] = "127.0.0.1";
constexpr Duration kPollInterval = std::chrono::milliseconds(10);
constexpr Duration kStartTimeout = std::chrono::minutes(5);

/// The copy has the identity of a member, and its log names the peers. It gets a new certificate authority,
/// so that it cannot exchange messages with them or with a coordinator.
Result<EtcdConfiguration> make_trial_configuration(const std::string& member_name,
                                                   const fs::path& directory) {
  LOCKSTEP_RETURN_IF_ERROR(create_authority(directory / "authority", "trial"));
  LOCKSTEP_RETURN_IF_ERROR(issue_credentials(directory / "authority", {"etcd", PeerRole::kCoordinator},
                                             {kTrialHost}, directory / "credentials"));
  EventLoop loop;
  LOCKSTEP_ASSIGN_OR_RETURN(const auto listener, TcpListener::listen(loop, {kTrialHost, 0}, nullptr));
  return EtcdConfiguration{.cluster_id = "trial",
                           .members = {{member_name, {kTrialHost, listener->get_port()}, {kTrialHost, 0}}},
                           .listen_host = kTrialHost,
                           .credentials = get_credential_paths(directory / "credentials"),
                           .data_directory = directory};
}

/// Returns the line with which etcd has explained its exit. A stack trace can follow that of a panic.
std::string read_exit_message(const fs::path& log_file) {
  std::ifstream log(log_file);
  std::string message;
  for (std::string line; !message.starts_with("panic") && std::getline(log, line);) message = line;
  return message;
}

Status wait_for_first_write(const ProcessHandle& etcd, const EtcdConfiguration& trial,
                            const fs::path& log_file) {
  const TimePoint deadline = Clock::now() + kStartTimeout;
  while (!etcd.wait_for_exit(kPollInterval)) {
    Status status = commit_empty_write(trial, trial.get_own_member());
    if (status.ok() || Clock::now() >= deadline) return status;
  }
  return make_error(ErrorCode::kDataLoss, "etcd does not start with it: {}", read_exit_message(log_file));
}

Status run_trial_restore(const EtcdConfiguration& configuration, const fs::path& directory) {
  LOCKSTEP_RETURN_IF_ERROR(verify_log(directory));
  LOCKSTEP_RETURN_IF_ERROR(commit_all_entries(directory));
  LOCKSTEP_ASSIGN_OR_RETURN(const EtcdConfiguration trial,
                            make_trial_configuration(configuration.get_own_member().name, directory));
  LOCKSTEP_ASSIGN_OR_RETURN(const EtcdProgram program, find_etcd_program(trial));
  const fs::path log_file = directory / "etcd.log";
  SubprocessOptions options{.arguments = make_etcd_command(program, trial, std::nullopt),
                            .log_file = log_file};
  options.arguments.emplace_back("--force-new-cluster");
  options.ends_with_parent = true;
  LOCKSTEP_ASSIGN_OR_RETURN(const ProcessHandle etcd, ProcessHandle::spawn(options));
  Status status = wait_for_first_write(etcd, trial, log_file);
  if (status.ok()) status = verify_records(trial, trial.get_own_member());
  etcd.send_signal(SIGKILL);
  etcd.reap();
  return status;
}

}  // namespace

Status verify_backup(const EtcdConfiguration& configuration, const fs::path& member_directory,
                     const fs::path& trial_directory) {
  fs::remove_all(trial_directory);
  LOCKSTEP_RETURN_IF_ERROR(create_private_directory(trial_directory));
  fs::copy(member_directory, trial_directory / "member", fs::copy_options::recursive);
  Status status = run_trial_restore(configuration, trial_directory);
  fs::remove_all(trial_directory);
  return status;
}

}  // namespace lockstep::etcd_guard
