// The event loop, timers and descriptor readiness.
//
// Rules for all of src/net: an object is used only on the thread that runs its loop (or while the loop is
// not running), and is destroyed before the loop. No callback runs inside the call that registers it, or
// after its object is destroyed. An object may be destroyed inside its own callback.
#pragma once

#include <functional>
#include <memory>

#include "lockstep/types.h"

namespace asio {
class io_context;
}

namespace lockstep {

using Callback = std::function<void()>;

/// Runs callbacks on one thread. It starts a thread of its own only to resolve host names.
class EventLoop {
 public:
  EventLoop();
  ~EventLoop();

  /// Runs callbacks until stop() is called. It can be called again afterwards.
  void run();
  /// Runs callbacks until `is_done` holds, and returns false after `timeout` or stop().
  bool run_until(const std::function<bool()>& is_done, Duration timeout);
  /// Thread-safe. Ends the current call of run(), or else the next one.
  void stop();
  /// Thread-safe. Posted callbacks run in order.
  void post(Callback callback);

  asio::io_context& get_context() { return *context_; }

 private:
  std::unique_ptr<asio::io_context> context_;
};

/// Destruction cancels the timer. Movable.
class Timer {
 public:
  explicit Timer(EventLoop& loop);
  Timer(Timer&&) noexcept = default;
  Timer& operator=(Timer&&) noexcept = default;

  /// Calls `callback` once after `delay`. Replaces the pending callback.
  void start(Duration delay, Callback callback);
  /// Calls `callback` every `interval`. Intervals that were missed during a pause are skipped.
  void start_periodic(Duration interval, Callback callback);
  void cancel();
  bool is_pending() const;

 private:
  struct State;
  std::shared_ptr<State> state_;
};

/// Reports the level-triggered readiness of a socket, pipe, pidfd, signalfd or eventfd, and makes it
/// non-blocking. A descriptor has at most one watcher, which is destroyed before the descriptor is closed.
/// Errors and hang-ups count as readiness, and readiness can be spurious. Movable.
class DescriptorWatcher {
 public:
  DescriptorWatcher(EventLoop& loop, int descriptor);
  DescriptorWatcher(DescriptorWatcher&&) noexcept = default;
  DescriptorWatcher& operator=(DescriptorWatcher&&) noexcept = default;

  /// Calls `callback` in each loop turn in which the descriptor is readable. nullptr stops watching.
  void watch_readable(Callback callback);
  /// Calls `callback` in each loop turn in which the descriptor is writable. nullptr stops watching.
  void watch_writable(Callback callback);

 private:
  struct State;
  std::shared_ptr<State> state_;
};

/// An asynchronous operation. Destruction cancels it, and its callback is then not called.
class Operation {
 public:
  virtual ~Operation() = default;
};
using PendingOperation = std::unique_ptr<Operation>;

}  // namespace lockstep
