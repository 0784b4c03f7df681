// The coroutine type in which collectives are written.
#pragma once

#include <coroutine>
#include <exception>
#include <utility>

namespace lockstep::collectives {

/// A coroutine that starts when it is called, so tasks that are created before any is awaited run
/// concurrently. It has no result: after an error the Executor resumes no task, and their owners destroy
/// them.
class [[nodiscard]] Task {
 public:
  struct promise_type {  // NOLINT(readability-identifier-naming): the language requires this name.
    struct FinalAwaiter : std::suspend_always {
      static std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> handle) noexcept {
        return handle.promise().continuation;
      }
    };

    Task get_return_object() { return Task(std::coroutine_handle<promise_type>::from_promise(*this)); }
    std::suspend_never initial_suspend() noexcept { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() { std::terminate(); }

    std::coroutine_handle<> continuation = std::noop_coroutine();
  };

  /// Creates a task that is done.
  Task() = default;
  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  Task& operator=(Task&& other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Task() {
    if (handle_) handle_.destroy();
  }

  bool is_done() const { return !handle_ || handle_.done(); }

  auto operator co_await() const {
    struct Awaiter {
      bool await_ready() const { return !handle || handle.done(); }
      void await_suspend(std::coroutine_handle<> caller) const { handle.promise().continuation = caller; }
      void await_resume() const {}

      std::coroutine_handle<promise_type> handle;
    };
    return Awaiter{handle_};
  }

 private:
  explicit Task(std::coroutine_handle<promise_type> handle) : handle_(handle) {}

  std::coroutine_handle<promise_type> handle_;
};

}  // namespace lockstep::collectives
