// The threads that execute a rank's collectives.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "collectives/time_meter.h"
#include "collectives/transport/node_links.h"
#include "collectives/transport/peer_table.h"

namespace lockstep::collectives {

/// The caller's thread executes all tasks while it waits for one. A background thread, which starts when it
/// is first needed, executes those that are incomplete while the caller computes.
class ProgressEngine {
 public:
  /// Gives the caller's thread exclusive use of the executor, the messenger and the poller.
  class CallerScope {
   public:
    explicit CallerScope(ProgressEngine& engine) : engine_(engine) { engine_.enter_caller(); }
    CallerScope(const CallerScope&) = delete;
    CallerScope& operator=(const CallerScope&) = delete;
    ~CallerScope() { engine_.leave_caller(); }

   private:
    ProgressEngine& engine_;
  };

  ProgressEngine(const Topology& topology, NodeMemory& memory, Poller& poller, Executor& executor,
                 PeerTable& peers, NodeLinks& node_links, const CommunicatorOptions& options);
  ~ProgressEngine();

  /// Needs a CallerScope. Executes tasks until `is_done()` or an error of the executor. Returns false if the
  /// node made no progress for `timeout`. Calls `before_sleep`, unless it is empty, before each sleep.
  bool run_until(const std::function<bool()>& is_done, Duration timeout,
                 const std::function<void()>& before_sleep = {});

  /// Needs a CallerScope. Executes tasks until all of them wait.
  void run_ready_tasks();

  /// Needs a CallerScope.
  void set_background_progress(bool is_enabled) { has_background_progress_ = is_enabled; }

  /// Needs a CallerScope.
  CollectiveTime get_time() { return meter_.get_time(); }

  /// Returns an awaitable that completes once a thread executes tasks, so that `start` returns at once.
  auto defer_task() {
    return executor_.wait_until([this, pass_count = pass_count_] { return pass_count_ != pass_count; });
  }

 private:
  /// Queued node messages always leave in the background: their receivers may be needed for the caller's
  /// wait.
  bool has_background_task() const {
    return (has_background_progress_ && executor_.has_waiting_task()) ||
           (node_links_.has_queued_messages() && executor_.status().ok());
  }
  bool has_socket_transfers() const { return node_links_.is_active() || peers_.has_socket_transfers(); }
  void enter_caller();
  void leave_caller();
  std::optional<uint32_t> find_disconnected_rank() const;
  bool make_progress();
  bool spin_until_progress(const std::function<bool()>& is_done);
  bool sleep_until_progress(const std::function<bool()>& is_done, Duration timeout,
                            const std::function<void()>& before_sleep);
  void run_background_thread();

  const Topology& topology_;
  NodeMemory& memory_;
  Poller& poller_;
  Executor& executor_;
  PeerTable& peers_;
  NodeLinks& node_links_;
  uint64_t preferred_core_index_;  ///< Consecutive for the ranks of an attempt, from a random start.
  bool has_dedicated_core_;
  uint64_t pass_count_ = 0;
  TimeMeter meter_;

  std::mutex mutex_;
  std::condition_variable background_condition_;
  std::atomic<bool> is_caller_entering_ = false;
  bool has_background_progress_ = true;
  bool is_stopping_ = false;
  std::thread background_thread_;
};

}  // namespace lockstep::collectives
