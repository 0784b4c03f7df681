#include "process/scope_watchdog.h"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <cstring>
#include <set>

#include "common/file.h"
#include "process/forked_process.h"
#include "process/process_inspection.h"

namespace lockstep {
namespace {

constexpr char kProcessName[] = "scope-watchdog";
constexpr size_t kMaximumCommandLineSizeBytes = size_t{1} << 20;
/// The end of the lease is a separate wait. If the whole machine was paused, the owner can renew during it.
constexpr Duration kFinalWaitDuration = std::chrono::milliseconds(400);
/// The children of a killed process become children of the owner, and are killed in the next pass.
constexpr Duration kKillInterval = std::chrono::milliseconds(100);

struct ScopeUpdate {
  uint64_t scope_id = 0;  ///< 0 only renews the lease.
  uint64_t is_selected = 0;
  uint64_t cancels_cleanup = 0;
};

/// Gives up the owner's descriptors, and its command line, by which an operator may select it for a signal.
void detach_from_owner(int socket) {
  std::vector<int> descriptors;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd"))
    descriptors.push_back(std::stoi(entry.path().filename()));
  for (const int descriptor : descriptors) {
    if (descriptor != socket) close(descriptor);
  }
  const Result<std::string> command_line = read_file("/proc/self/cmdline", kMaximumCommandLineSizeBytes);
  if (command_line.ok()) std::strncpy(program_invocation_name, kProcessName, command_line->size() - 1);
  prctl(PR_SET_NAME, kProcessName);
  prctl(PR_SET_DUMPABLE, 0);  // This memory has copies of the owner's keys.
}

bool wait_until_readable(int socket, Duration timeout) {
  pollfd entry{.fd = socket, .events = POLLIN};
  return poll(&entry, 1, static_cast<int>(timeout / std::chrono::milliseconds(1))) != 0;
}

/// The owner reaps nothing while it is stopped, so the IDs of its children are not reused.
void kill_children(pid_t owner_pid, const std::set<uint64_t>& scope_ids) {
  for (const pid_t pid : list_main_thread_children(owner_pid)) {
    if (!scope_ids.contains(find_scope_id(pid))) continue;
    kill(-pid, SIGKILL);
    kill(pid, SIGKILL);
  }
}

void run_watchdog(int socket, pid_t owner_pid, Duration lease_duration,
                  const std::function<void()>& clean_up) {
  detach_from_owner(socket);
  std::set<uint64_t> scope_ids;
  for (ScopeUpdate update; recv(socket, &update, sizeof(update), 0) == sizeof(update);) {
    if (update.cancels_cleanup != 0) return;
    if (update.is_selected != 0) {
      scope_ids.insert(update.scope_id);
    } else {
      scope_ids.erase(update.scope_id);
    }
    if (scope_ids.empty() || wait_until_readable(socket, lease_duration - kFinalWaitDuration)) continue;
    for (Duration timeout = kFinalWaitDuration; !wait_until_readable(socket, timeout);
         timeout = kKillInterval)
      kill_children(owner_pid, scope_ids);
  }
  clean_up();
}

}  // namespace

ScopeWatchdog::Registration::Registration(ScopeWatchdog& watchdog, uint64_t scope_id,
                                          std::function<void()> on_expired)
    : watchdog_(watchdog), scope_id_(scope_id) {
  watchdog_.send_update(scope_id_, /*is_selected=*/true);
  watchdog_.expiry_callbacks_[scope_id_] = std::move(on_expired);
}

ScopeWatchdog::Registration::~Registration() {
  watchdog_.expiry_callbacks_.erase(scope_id_);
  watchdog_.send_update(scope_id_, /*is_selected=*/false);
}

Result<ScopeWatchdog> ScopeWatchdog::create(Duration lease_duration, const std::function<void()>& clean_up) {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0)
    return make_errno_error("create socket pair");
  const FileDescriptor watchdog_end(ends[0]);
  ScopeWatchdog watchdog;
  watchdog.socket_.reset(ends[1]);
  watchdog.lease_duration_ = lease_duration;

  // The watchdog is no descendant and has its own session, so a signal to the owner's group does not stop it.
  const pid_t owner_pid = getpid();
  const pid_t pid = fork();
  if (pid == 0) {
    const pid_t watchdog_pid = setsid() < 0 ? -1 : fork();
    if (watchdog_pid == 0) run_watchdog(watchdog_end.get(), owner_pid, lease_duration, clean_up);
    _exit(watchdog_pid >= 0 ? EXIT_SUCCESS : EXIT_FAILURE);
  }
  if (int wait_status = 0; pid < 0 || waitpid(pid, &wait_status, 0) != pid || wait_status != 0)
    return make_error(ErrorCode::kResourceExhausted, "cannot create the watchdog process");
  return watchdog;
}

void ScopeWatchdog::cancel_cleanup() {
  const ScopeUpdate update{.cancels_cleanup = 1};
  send(socket_.get(), &update, sizeof(update), MSG_DONTWAIT | MSG_NOSIGNAL);
}

void ScopeWatchdog::renew_lease() {
  if (!expiry_callbacks_.empty()) send_update(0, /*is_selected=*/false);
  if (!std::exchange(has_expired_, false)) return;
  for (const auto& [scope_id, on_expired] : expiry_callbacks_) on_expired();
}

void ScopeWatchdog::send_update(uint64_t scope_id, bool is_selected) {
  const TimePoint previous_time = std::exchange(renewal_time_, Clock::now());
  const ScopeUpdate update{scope_id, is_selected ? 1U : 0U};
  // It fails only if the watchdog is stopped or has been killed.
  send(socket_.get(), &update, sizeof(update), MSG_DONTWAIT | MSG_NOSIGNAL);
  has_expired_ |= !expiry_callbacks_.empty() && Clock::now() - previous_time >= lease_duration_;
}

}  // namespace lockstep
