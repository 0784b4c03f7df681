#pragma once

#include <set>

#include "common/active_clock.h"
#include "net/event_loop.h"
#include "process/forked_process.h"
#include "process/process_group_guard.h"
#include "process/process_inspection.h"

namespace lockstep {

/// A process that is suspended for this long, while its supervisor runs, has failed.
inline constexpr Duration kSuspensionTimeout = std::chrono::seconds(2);

class ProcessSupervisor;

struct ProcessExit {
  int exit_status = 0;
  int signal_number = 0;  ///< Nonzero if a signal ended the process.
  Duration user_time{};   ///< With that of the children for which it has waited, like `system_time`.
  Duration system_time{};

  bool is_success() const { return exit_status == 0 && signal_number == 0; }
  /// Returns "exited with status 1" or "was killed by signal 9 (SIGKILL)".
  std::string to_string() const;
};

/// Owns the descendants of some children, including those that have left their process group. Such a process
/// is killed once it is an orphan and its scope is destroyed.
class ProcessScope {
 public:
  explicit ProcessScope(ProcessSupervisor& supervisor);
  ProcessScope(const ProcessScope&) = delete;
  ~ProcessScope();

  /// Makes the processes of `image` and their descendants members of this scope.
  void mark_image(ProcessImage& image) const { image.scope_id = scope_id_; }
  uint64_t get_scope_id() const { return scope_id_; }
  /// Whether a process of this scope has outlived its parent.
  bool has_orphans() const;

 private:
  ProcessSupervisor& supervisor_;
  uint64_t scope_id_;
};

/// A supervised process and its process group. The group is killed when the process exits, when this object
/// is destroyed, and when the supervisor's process dies. A callback may destroy this object.
class ChildProcess {
 public:
  struct Options {
    /// How often the process and its descendants are inspected. A SIGSTOP of the process itself is seen at
    /// once.
    Duration inspection_interval{};
    std::function<void(ProcessExit)> on_exit;
    /// Called at most once, when `pid`, the process or a descendant, has reached kSuspensionTimeout.
    std::function<void(pid_t pid)> on_suspended;
  };

  ChildProcess(const ChildProcess&) = delete;
  ~ChildProcess();

  pid_t pid() const { return pid_; }
  void kill_group() { guard_.kill_group(); }

 private:
  friend class ProcessSupervisor;

  ChildProcess(ProcessSupervisor& supervisor, pid_t pid, ProcessGroupGuard guard, Options options);
  void inspect_process(Duration active_time);

  ProcessSupervisor& supervisor_;
  pid_t pid_;
  ProcessGroupGuard guard_;
  Options options_;
  bool is_reaped_ = false;
  Duration next_inspection_time_;
  std::optional<SuspendedProcess> suspended_process_;
  Duration suspension_start_time_{};
};

/// Reaps all children of this process, which it makes a subreaper. A child's process ID stays reserved until
/// the supervisor has reported its exit. There is one supervisor in a process, and it outlives its scopes and
/// children.
class ProcessSupervisor {
 public:
  /// Blocks SIGCHLD, so it must be called on the main thread before any other thread starts.
  static Result<std::unique_ptr<ProcessSupervisor>> create(EventLoop& loop);

  /// `pid` leads a process group, and is a child or becomes one when its parent exits.
  Result<std::unique_ptr<ChildProcess>> supervise_process(pid_t pid, ChildProcess::Options options);
  /// Detects suspended processes. Call it at least twice a second.
  void handle_tick(TimePoint now);
  /// Whether a child exists that has not been reaped.
  bool has_children() const;

 private:
  friend class ChildProcess;
  friend class ProcessScope;

  /// An orphan belongs to one of these scopes. The range is wide only if it has replaced its environment.
  struct ScopeRange {
    uint64_t first_id = 0;
    uint64_t last_id = 0;
  };

  ProcessSupervisor(EventLoop& loop, FileDescriptor signal_file);
  void reap_children();
  void kill_unowned_orphans();

  FileDescriptor signal_file_;
  DescriptorWatcher signal_watcher_;
  ActiveClock clock_;
  std::map<pid_t, ChildProcess*> children_;
  std::map<pid_t, ScopeRange> orphans_;
  std::set<uint64_t> scope_ids_;
  uint64_t last_scope_id_ = 0;
};

}  // namespace lockstep
