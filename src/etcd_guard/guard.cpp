#include "etcd_guard/guard.h"

#include <sys/stat.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>

#include "cluster/subprocess.h"
#include "common/file.h"
#include "common/log.h"
#include "etcd_guard/backup.h"
#include "etcd_guard/etcd_command.h"
#include "etcd_guard/installation_check.h"
#include "etcd_guard/member_comparison.h"
#include "etcd_guard/membership.h"
#include "etcd_guard/status_service.h"
#include "etcd_guard/write_ahead_log.h"

namespace lockstep::etcd_guard {
namespace {

namespace fs = std::filesystem;
using std::chrono::milliseconds;

constexpr const char* kBootstrapMarkerName = "bootstrap-requested";
constexpr const char* kReplacementMarkerName = "replacement-requested";
constexpr const char* kOwnerFileName = "member/owner";
constexpr size_t kMaximumOwnerFileSizeBytes = 256;
constexpr milliseconds kWaitingPollInterval{50};
constexpr milliseconds kStartingPollInterval{10};
constexpr milliseconds kServingPollInterval{250};
constexpr milliseconds kShutdownTimeout{500};
/// Exceeds kRequestTimeout, for which a write waits if a member has forwarded it to a failed Raft leader.
constexpr std::chrono::seconds kPeerRetryTimeout{5};

bool has_marker(const EtcdConfiguration& configuration, const char* name) {
  return ::access((configuration.data_directory / name).c_str(), F_OK) == 0;
}

Status create_marker(const EtcdConfiguration& configuration, const char* name) {
  LOCKSTEP_RETURN_IF_ERROR(create_private_directory(configuration.data_directory));
  return write_file_atomically(configuration.data_directory / name, "");
}

Status remove_marker(const EtcdConfiguration& configuration, const char* name) {
  const fs::path path = configuration.data_directory / name;
  if (::unlink(path.c_str()) == 0) return sync_directory(configuration.data_directory);
  return errno == ENOENT ? Status() : make_errno_error(path.native());
}

bool is_serving(const std::optional<MemberStatus>& status) {
  return status && status->state == MemberState::kServing;
}

Status make_stopped_member_error(const EtcdMember& member) {
  return make_error(ErrorCode::kFailedPrecondition, "start {} with `lockstep etcd run` first", member.name);
}

/// A guard still reports kServing while its etcd is paused or cut off, so each peer must also apply a write.
Status check_peers_serving(const EtcdConfiguration& configuration, const TlsContext& context) {
  for (const EtcdMember& member : configuration.members) {
    if (&member == &configuration.get_own_member()) continue;
    if (!is_serving(query_member_status(context, member))) return make_stopped_member_error(member);
    LOCKSTEP_RETURN_IF_ERROR(
        commit_empty_write(configuration, member).with_context(member.name + " does not apply writes"));
  }
  return {};
}

/// Repeats check_peers_serving while running peers fail to write, as they do during a Raft election.
Status wait_for_serving_peers(const EtcdConfiguration& configuration, const TlsContext& context) {
  const TimePoint deadline = Clock::now() + kPeerRetryTimeout;
  while (true) {
    Status status = check_peers_serving(configuration, context);
    if (status.ok() || status.code() == ErrorCode::kFailedPrecondition || Clock::now() >= deadline)
      return status;
    std::this_thread::sleep_for(kWaitingPollInterval);
  }
}

/// Returns the other member whose data is in the own member's directory, or nullptr.
const EtcdMember* find_foreign_owner(const EtcdConfiguration& configuration) {
  const Result<std::string> name =
      read_file(configuration.data_directory / kOwnerFileName, kMaximumOwnerFileSizeBytes);
  if (!name.ok() || *name == configuration.get_own_member().name) return nullptr;
  const auto owner = std::ranges::find(configuration.members, *name, &EtcdMember::name);
  return owner == configuration.members.end() ? nullptr : &*owner;
}

/// Renames the member's data to the first unused `replaced-member-N`, so that no saved copy is overwritten.
Status archive_member_data(const fs::path& data_directory) {
  std::error_code error;
  if (!fs::exists(data_directory / "member", error)) return {};
  fs::path archive;
  for (int number = 1; archive.empty() || fs::exists(archive, error); ++number)
    archive = data_directory / fmt::format("replaced-member-{}", number);
  fs::rename(data_directory / "member", archive, error);
  if (error) return make_error(ErrorCode::kInternal, "{}: {}", data_directory.string(), error.message());
  return sync_directory(data_directory);
}

class Guard {
 public:
  Guard(const EtcdConfiguration& configuration, EtcdProgram program, const TlsContext& context,
        LogPosition position, std::optional<TimePoint> synchronization_deadline)
      : configuration_(configuration),
        program_(std::move(program)),
        context_(context),
        status_{.is_bootstrapping = has_marker(configuration, kBootstrapMarkerName), .position = position},
        server_(context, status_),
        synchronization_deadline_(synchronization_deadline) {
    ::sigemptyset(&signals_);
    for (const int signal_number : {SIGTERM, SIGINT, SIGCHLD, SIGPIPE}) ::sigaddset(&signals_, signal_number);
    ::sigprocmask(SIG_BLOCK, &signals_, nullptr);
  }

  /// Returns kCancelled after SIGTERM or SIGINT. With a `synchronization_deadline`, it returns success once
  /// the member is synchronized.
  Status run(bool forces_new_cluster) {
    const EtcdMember& member = configuration_.get_own_member();
    LOCKSTEP_RETURN_IF_ERROR(
        server_.start_listening({configuration_.listen_host, member.guard_endpoint.port}));
    while (true) {
      joined_cluster_.reset();
      if (!forces_new_cluster) LOCKSTEP_RETURN_IF_ERROR(wait_for_permission());
      SubprocessOptions options{make_etcd_command(program_, configuration_, joined_cluster_)};
      options.ends_with_parent = true;
      needs_recovery_request_ = std::exchange(forces_new_cluster, false);
      if (needs_recovery_request_) {
        LOCKSTEP_RETURN_IF_ERROR(commit_all_entries(configuration_.data_directory));
        options.arguments.emplace_back("--force-new-cluster");
      }
      set_state(MemberState::kStarting);
      LOCKSTEP_ASSIGN_OR_RETURN(const ProcessHandle etcd, ProcessHandle::spawn(options));
      const Status status = supervise(etcd);
      etcd.send_signal(SIGTERM);
      if (!etcd.wait_for_exit(kShutdownTimeout)) etcd.send_signal(SIGKILL);
      const int wait_status = etcd.reap();
      if (!status.ok() || is_synchronized_) return status;
      LOCKSTEP_RETURN_IF_ERROR(handle_exit(wait_status));
      set_state(MemberState::kWaiting);
    }
  }

 private:
  void set_state(MemberState state) {
    status_.state = state;
    server_.set_status(status_);
  }

  Status wait_for_signal(milliseconds timeout) {
    if (synchronization_deadline_ && Clock::now() >= *synchronization_deadline_) {
      return make_error(ErrorCode::kDeadlineExceeded, "{} has not become equal to another member",
                        configuration_.get_own_member().name);
    }
    const timespec duration{.tv_nsec = std::chrono::nanoseconds(timeout).count()};
    const int signal_number = ::sigtimedwait(&signals_, nullptr, &duration);
    if (signal_number != SIGTERM && signal_number != SIGINT) return {};
    return make_error(ErrorCode::kCancelled, "received signal {}", signal_number);
  }

  Status wait_for_permission() {
    std::string logged_reason;
    while (true) {
      const Status status = request_permission();
      if (status.ok()) return {};
      if (std::exchange(logged_reason, status.message()) != status.message()) {
        log_info("waiting to start etcd: reason={:?}", status.message());
      }
      LOCKSTEP_RETURN_IF_ERROR(wait_for_signal(kWaitingPollInterval));
    }
  }

  Status request_permission() {
    std::vector<std::optional<MemberStatus>> statuses;
    for (const EtcdMember& member : configuration_.members) {
      statuses.push_back(&member == &configuration_.get_own_member() ? status_
                                                                     : query_member_status(context_, member));
    }
    Status status = check_start_without_quorum(statuses, configuration_.member_index);
    for (size_t index = 0; index < statuses.size() && !status.ok(); ++index) {
      const EtcdMember& server = configuration_.members[index];
      if (is_serving(statuses[index]) && commit_empty_write(configuration_, server).ok()) {
        // A new member copies one of the others, which would then outvote the third.
        if (status_.position.is_empty() && std::ranges::count_if(statuses, is_serving) > 1)
          LOCKSTEP_RETURN_IF_ERROR(prepare_replacement_source(configuration_));
        const bool needs_replacement =
            status_.position.is_empty() || has_marker(configuration_, kReplacementMarkerName);
        status = needs_replacement ? replace_member(server) : Status();
      } else if (status_.position.is_empty() && statuses[index] &&
                 statuses[index]->state != MemberState::kWaiting) {
        joined_cluster_ = find_interrupted_join(configuration_, server);
        if (joined_cluster_) return archive_member_data(configuration_.data_directory);
      }
    }
    return status;
  }

  Status replace_member(const EtcdMember& server) {
    LOCKSTEP_RETURN_IF_ERROR(check_version(program_, configuration_, server));
    log_warning("replacing etcd member: member={} peer={}", configuration_.get_own_member().name,
                server.name);
    LOCKSTEP_RETURN_IF_ERROR(archive_member_data(configuration_.data_directory));
    status_.position = {};
    server_.set_status(status_);
    LOCKSTEP_ASSIGN_OR_RETURN(joined_cluster_, replace_own_member(configuration_, server));
    return remove_marker(configuration_, kReplacementMarkerName);
  }

  /// Returns success when etcd has exited, a requested replacement can begin, or the synchronization is
  /// complete.
  Status supervise(const ProcessHandle& etcd) {
    bool is_ready = false;
    std::jthread comparison_thread;
    while (!etcd.wait_for_exit({})) {
      has_stopped_for_replacement_ = has_marker(configuration_, kReplacementMarkerName) &&
                                     check_peers_serving(configuration_, context_).ok();
      if (has_stopped_for_replacement_) break;
      if (!is_serving(status_) && commit_empty_write(configuration_, configuration_.get_own_member()).ok()) {
        LOCKSTEP_RETURN_IF_ERROR(remove_marker(configuration_, kBootstrapMarkerName));
        if (!has_marker(configuration_, kOwnerFileName)) {
          LOCKSTEP_RETURN_IF_ERROR(write_file_atomically(configuration_.data_directory / kOwnerFileName,
                                                         configuration_.get_own_member().name));
        }
        status_.is_bootstrapping = false;
        set_state(MemberState::kServing);
        if (configuration_.members.size() > 1)
          comparison_thread =
              std::jthread([this](const std::stop_token& token) { replace_if_corrupt(token); });
      }
      is_synchronized_ =
          synchronization_deadline_ && is_serving(status_) && find_equal_peer(configuration_).ok();
      if (is_synchronized_) break;
      if (is_serving(status_) && !is_ready && complete_recovery_request()) {
        is_ready = true;
        log_info("etcd member is serving: member={}", configuration_.get_own_member().name);
      }
      LOCKSTEP_RETURN_IF_ERROR(
          wait_for_signal(is_serving(status_) ? kServingPollInterval : kStartingPollInterval));
    }
    return {};
  }

  /// Runs on its own thread.
  void replace_if_corrupt(const std::stop_token& stop_token) const {
    if (!wait_for_corruption(configuration_, stop_token)) return;
    log_warning("etcd member is corrupt: member={}", configuration_.get_own_member().name);
    if (const Status status = create_marker(configuration_, kReplacementMarkerName); !status.ok())
      log_warning("replacement request failed: reason={:?}", status.message());
  }

  /// Returns whether no request is outstanding. During a NOSPACE alarm, it fails until `etcd reclaim` has
  /// run.
  bool complete_recovery_request() {
    if (!needs_recovery_request_) return true;
    const Status status = request_recovery(configuration_);
    if (!status.ok()) log_warning("recovery request failed: reason={:?}", status.message());
    needs_recovery_request_ = !status.ok();
    return status.ok();
  }

  /// Returns success if the guard starts etcd again, and clears the log position if the data is unusable.
  Status handle_exit(int wait_status) {
    if (std::exchange(has_stopped_for_replacement_, false)) {
      // If another member has stopped at the same time, the quorum needs this member's data once more.
      LOCKSTEP_ASSIGN_OR_RETURN(status_.position, read_log_position(configuration_.data_directory));
      return {};
    }
    if (WIFSIGNALED(wait_status)) {
      return make_error(ErrorCode::kUnavailable, "etcd was killed by signal {}", WTERMSIG(wait_status));
    }
    // With an old or corrupt disk, etcd panics or exits before it serves. A new member that does so has
    // another defect, which a further replacement would not remove.
    if (configuration_.members.size() == 1 || is_serving(status_) || joined_cluster_ ||
        status_.is_bootstrapping) {
      return make_error(ErrorCode::kInternal, "etcd exited with status {}", WEXITSTATUS(wait_status));
    }
    if (const Status status = check_installation(program_, configuration_); !status.ok()) {
      return make_error(status.code(), "etcd exited with status {}, and the member's data is kept: {}",
                        WEXITSTATUS(wait_status), status.message());
    }
    // The cause of the first failure, such as a port in use, may have ended before the check.
    if (std::exchange(has_failed_to_start_, true)) {
      status_.position = {};
    } else {
      LOCKSTEP_ASSIGN_OR_RETURN(status_.position, read_log_position(configuration_.data_directory));
    }
    return {};
  }

  const EtcdConfiguration& configuration_;
  EtcdProgram program_;
  TlsContext context_;
  MemberStatus status_;
  StatusServer server_;
  const std::optional<TimePoint> synchronization_deadline_;
  bool is_synchronized_ = false;
  sigset_t signals_;
  std::optional<std::string> joined_cluster_;
  bool has_failed_to_start_ = false;
  bool has_stopped_for_replacement_ = false;
  bool needs_recovery_request_ = false;
};

Status run_guard(const EtcdConfiguration& configuration, bool forces_new_cluster,
                 std::optional<TimePoint> synchronization_deadline) {
  clear_inherited_environment();
  LOCKSTEP_ASSIGN_OR_RETURN(const TlsContext context, TlsContext::load(configuration.credentials));
  LOCKSTEP_RETURN_IF_ERROR(wait_for_free_ports(configuration));
  LOCKSTEP_RETURN_IF_ERROR(create_private_directory(configuration.data_directory));
  LOCKSTEP_RETURN_IF_ERROR(remove_marker(configuration, kReplacementMarkerName));
  LOCKSTEP_ASSIGN_OR_RETURN(LogPosition position, read_log_position(configuration.data_directory));
  if (const EtcdMember* owner = find_foreign_owner(configuration)) {
    Status error =
        make_error(ErrorCode::kFailedPrecondition, "{} holds the data of {}, not of {}",
                   configuration.data_directory.string(), owner->name, configuration.get_own_member().name);
    if (forces_new_cluster) return error;
    log_warning("etcd data is unusable: reason={:?}", error.message());
    position = {};
  }
  if (forces_new_cluster) LOCKSTEP_RETURN_IF_ERROR(check_no_nested_backup(configuration));
  const bool needs_own_data = forces_new_cluster || (configuration.members.size() == 1 &&
                                                     !has_marker(configuration, kBootstrapMarkerName));
  if (needs_own_data && position.is_empty()) {
    return make_error(ErrorCode::kDataLoss,
                      "{} holds no etcd data; restore it, or run `lockstep etcd bootstrap` for a new cluster",
                      configuration.data_directory.string());
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const EtcdProgram program, find_etcd_program(configuration));
  // Any other member is compared with the version of its running peers.
  if (configuration.members.size() == 1 || has_marker(configuration, kBootstrapMarkerName))
    LOCKSTEP_RETURN_IF_ERROR(check_minimum_version(program));
  return Guard(configuration, program, context, position, synchronization_deadline).run(forces_new_cluster);
}

}  // namespace

Status bootstrap_member(const EtcdConfiguration& configuration) {
  LOCKSTEP_ASSIGN_OR_RETURN(const LogPosition position, read_log_position(configuration.data_directory));
  if (position.is_empty()) return create_marker(configuration, kBootstrapMarkerName);
  return make_error(ErrorCode::kAlreadyExists, "{} already holds a member's data",
                    configuration.data_directory.string());
}

Status run_member(const EtcdConfiguration& configuration, bool forces_new_cluster) {
  const Status status = run_guard(configuration, forces_new_cluster, std::nullopt);
  return status.code() == ErrorCode::kCancelled ? Status() : status;
}

Status synchronize_member(const EtcdConfiguration& configuration, Duration timeout) {
  struct stat attributes {};
  const fs::path& directory = configuration.data_directory;
  if (::stat(directory.c_str(), &attributes) != 0) return make_errno_error(directory.native());
  // etcd would create files that the owner cannot open.
  if (attributes.st_uid != ::geteuid()) {
    return make_error(ErrorCode::kPermissionDenied, "run the command as the owner of {}, user ID {}",
                      directory.string(), attributes.st_uid);
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const TlsContext context, TlsContext::load(configuration.credentials));
  LOCKSTEP_RETURN_IF_ERROR(wait_for_serving_peers(configuration, context));
  sigset_t signal_mask;
  ::sigprocmask(SIG_BLOCK, nullptr, &signal_mask);
  Status status = run_guard(configuration, /*forces_new_cluster=*/false, Clock::now() + timeout);
  ::sigprocmask(SIG_SETMASK, &signal_mask, nullptr);
  return status;
}

Status request_replacement(const EtcdConfiguration& configuration, Duration timeout) {
  if (configuration.members.size() == 1) {
    return make_error(ErrorCode::kFailedPrecondition, "the only member of a cluster cannot be replaced");
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const TlsContext context, TlsContext::load(configuration.credentials));
  const EtcdMember& own_member = configuration.get_own_member();
  const Status status = query_member_status(context, own_member) ? check_peers_serving(configuration, context)
                                                                 : make_stopped_member_error(own_member);
  LOCKSTEP_RETURN_IF_ERROR(status.with_context("cannot replace " + own_member.name));
  LOCKSTEP_RETURN_IF_ERROR(compare_peers(configuration).with_context("cannot replace " + own_member.name));
  LOCKSTEP_RETURN_IF_ERROR(create_marker(configuration, kReplacementMarkerName));
  for (const TimePoint deadline = Clock::now() + timeout; Clock::now() < deadline;) {
    if (!has_marker(configuration, kReplacementMarkerName) &&
        is_serving(query_member_status(context, own_member))) {
      return {};
    }
    std::this_thread::sleep_for(kWaitingPollInterval);
  }
  return make_error(ErrorCode::kDeadlineExceeded, "{} is not serving after {:g} s; see its log",
                    own_member.name, to_seconds(timeout));
}

}  // namespace lockstep::etcd_guard
