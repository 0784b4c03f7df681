#include "process/process_supervisor.h"

#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>

#include "common/signal_file.h"
#include "utilities/system_compatibility.h"

namespace lockstep {
namespace {

constexpr Duration kMaximumTickInterval = std::chrono::milliseconds(600);

Duration to_duration(timeval time) {
  return std::chrono::seconds(time.tv_sec) + std::chrono::microseconds(time.tv_usec);
}

}  // namespace

std::string ProcessExit::to_string() const {
  if (signal_number == 0) return fmt::format("exited with status {}", exit_status);
  const char* const name = sigabbrev_np(signal_number);
  return fmt::format("was killed by signal {} (SIG{})", signal_number, name != nullptr ? name : "RT");
}

ProcessScope::ProcessScope(ProcessSupervisor& supervisor)
    : supervisor_(supervisor), scope_id_(++supervisor.last_scope_id_) {
  supervisor_.scope_ids_.insert(scope_id_);
}

ProcessScope::~ProcessScope() {
  supervisor_.scope_ids_.erase(scope_id_);
  supervisor_.kill_unowned_orphans();
}

bool ProcessScope::has_orphans() const {
  supervisor_.kill_unowned_orphans();
  return std::ranges::any_of(supervisor_.orphans_, [this](const auto& orphan) {
    return orphan.second.first_id <= scope_id_ && scope_id_ <= orphan.second.last_id;
  });
}

ChildProcess::ChildProcess(ProcessSupervisor& supervisor, pid_t pid, ProcessGroupGuard guard, Options options)
    : supervisor_(supervisor),
      pid_(pid),
      guard_(std::move(guard)),
      options_(std::move(options)),
      next_inspection_time_(supervisor.clock_.get_active_time() + options_.inspection_interval) {
  supervisor_.children_[pid_] = this;
  supervisor_.orphans_.erase(pid_);
}

ChildProcess::~ChildProcess() {
  // The guard kills the process. It belongs to no scope until it is reaped.
  if (is_reaped_) return;
  supervisor_.children_.erase(pid_);
  supervisor_.orphans_[pid_] = {};
}

void ChildProcess::inspect_process(Duration active_time) {
  if (!options_.on_suspended || (!suspended_process_ && active_time < next_inspection_time_)) return;
  next_inspection_time_ = active_time + options_.inspection_interval;
  const std::optional<SuspendedProcess> sample = find_suspended_process(pid_);
  if (std::exchange(suspended_process_, sample) != sample) suspension_start_time_ = active_time;
  if (sample && active_time - suspension_start_time_ >= kSuspensionTimeout) {
    std::exchange(options_.on_suspended, nullptr)(sample->pid);
  }
}

Result<std::unique_ptr<ProcessSupervisor>> ProcessSupervisor::create(EventLoop& loop) {
  if (prctl(PR_SET_CHILD_SUBREAPER, 1) != 0) return make_errno_error("become a subreaper");
  std::signal(SIGCHLD, SIG_DFL);  // An inherited SIG_IGN would discard exit statuses.
  LOCKSTEP_ASSIGN_OR_RETURN(FileDescriptor signal_file, create_signal_file({SIGCHLD}));
  return std::unique_ptr<ProcessSupervisor>(new ProcessSupervisor(loop, std::move(signal_file)));
}

ProcessSupervisor::ProcessSupervisor(EventLoop& loop, FileDescriptor signal_file)
    : signal_file_(std::move(signal_file)),
      signal_watcher_(loop, signal_file_.get()),
      clock_(Clock::now(), kMaximumTickInterval) {
  signal_watcher_.watch_readable([this] { reap_children(); });
}

Result<std::unique_ptr<ChildProcess>> ProcessSupervisor::supervise_process(pid_t pid,
                                                                           ChildProcess::Options options) {
  if (pid <= 0 || getpgid(pid) != pid || children_.contains(pid)) {
    return make_error(ErrorCode::kInternal, "process {} has exited or does not lead a new process group",
                      pid);
  }
  LOCKSTEP_ASSIGN_OR_RETURN(ProcessGroupGuard guard, ProcessGroupGuard::create(pid));
  return std::unique_ptr<ChildProcess>(new ChildProcess(*this, pid, std::move(guard), std::move(options)));
}

void ProcessSupervisor::handle_tick(TimePoint now) {
  clock_.advance_to(now);
  // A callback may destroy any child, so the loop keeps a process ID instead of an iterator.
  for (auto entry = children_.begin(); entry != children_.end();) {
    const pid_t pid = entry->first;
    entry->second->inspect_process(clock_.get_active_time());
    entry = children_.upper_bound(pid);
  }
}

bool ProcessSupervisor::has_children() const {
  siginfo_t event{};
  return waitid(P_ALL, 0, &event, WEXITED | WNOHANG | WNOWAIT) == 0;
}

void ProcessSupervisor::reap_children() {
  signalfd_siginfo signal{};
  if (read(signal_file_.get(), &signal, sizeof(signal)) < 0) return;
  // Only the system call has the parameter for the resource usage (waitid(2), "C library/kernel
  // differences").
  rusage usage{};
  for (siginfo_t event{};
       syscall(SYS_waitid, P_ALL, 0, &event, WEXITED | WSTOPPED | WNOHANG, &usage) == 0 && event.si_pid != 0;
       event = {}) {
    const bool has_exited = event.si_code != CLD_STOPPED && event.si_code != CLD_TRAPPED;
    if (has_exited) orphans_.erase(event.si_pid);
    const auto entry = children_.find(event.si_pid);
    if (entry == children_.end()) continue;
    ChildProcess& child = *entry->second;
    child.next_inspection_time_ = {};
    if (!has_exited) continue;
    children_.erase(entry);
    child.is_reaped_ = true;
    child.kill_group();
    ProcessExit exit = event.si_code == CLD_EXITED ? ProcessExit{.exit_status = event.si_status}
                                                   : ProcessExit{.signal_number = event.si_status};
    exit.user_time = to_duration(usage.ru_utime);
    exit.system_time = to_duration(usage.ru_stime);
    std::exchange(child.options_.on_exit, nullptr)(exit);
  }
  kill_unowned_orphans();
}

void ProcessSupervisor::kill_unowned_orphans() {
  for (const pid_t pid : list_main_thread_children(getpid())) {
    if (children_.contains(pid)) continue;
    const auto [orphan, is_new] = orphans_.try_emplace(pid, ScopeRange{1, last_scope_id_});
    ScopeRange& scopes = orphan->second;
    if (const uint64_t scope_id = is_new ? find_scope_id(pid) : 0) scopes = {scope_id, scope_id};
    const auto owner = scope_ids_.lower_bound(scopes.first_id);
    if (owner == scope_ids_.end() || *owner > scopes.last_id) kill(pid, SIGKILL);
  }
}

}  // namespace lockstep
