#pragma once

#include <algorithm>
#include <vector>

#include "collectives/task.h"
#include "lockstep/status.h"
#include "lockstep/types.h"

namespace lockstep::collectives {

/// A rank that cannot be reached has usually failed, which the workers report with its cause in this time.
inline constexpr Duration kFailureReportDelay = std::chrono::seconds(3);

/// Resumes the tasks of one rank when the conditions that they wait for hold, until the first error.
class Executor {
 public:
  /// Returns an awaitable that completes once `condition()` is true. `condition` has no side effects, and
  /// captures only trivially copyable values, because g++ 12 destroys other captures twice in a `co_await`.
  template <typename Condition>
  auto wait_until(Condition condition) {
    static_assert(std::is_trivially_destructible_v<Condition>);
    struct Awaiter {
      bool await_ready() const { return executor->status_.ok() && condition(); }
      void await_suspend(std::coroutine_handle<> handle) const {
        executor->waiters_.push_back(
            {[](const void* state) -> bool { return (*static_cast<const Condition*>(state))(); }, &condition,
             handle});
      }
      void await_resume() const {}

      Executor* executor;
      Condition condition;
    };
    return Awaiter{this, condition};
  }

  /// Records `error` unless there is an earlier one. A task that awaits the result is never resumed.
  std::suspend_always report_error(Status error) {
    if (status_.ok()) status_ = std::move(error);
    return {};
  }

  const Status& status() const { return status_; }

  bool has_waiting_task() const { return status_.ok() && !waiters_.empty(); }
  bool has_ready_task() const { return status_.ok() && std::ranges::any_of(waiters_, &Waiter::is_ready); }

  /// Returns whether any task was resumed.
  bool resume_ready_tasks() {
    bool has_resumed = false;
    for (size_t index = 0; status_.ok() && index < waiters_.size();) {
      if (!waiters_[index].is_ready()) {
        ++index;
        continue;
      }
      const std::coroutine_handle<> handle = waiters_[index].handle;
      waiters_.erase(waiters_.begin() + static_cast<ptrdiff_t>(index));
      handle.resume();
      has_resumed = true;
    }
    return has_resumed;
  }

 private:
  struct Waiter {
    bool is_ready() const { return evaluate(condition); }

    bool (*evaluate)(const void*);
    const void* condition;
    std::coroutine_handle<> handle;
  };

  std::vector<Waiter> waiters_;  ///< Dangling once `status_` is an error.
  Status status_;
};

}  // namespace lockstep::collectives
