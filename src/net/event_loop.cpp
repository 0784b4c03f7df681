#include "net/event_loop.h"

#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <asio/post.hpp>
#include <asio/steady_timer.hpp>

#include "lockstep/status.h"

namespace lockstep {

EventLoop::EventLoop() : context_(std::make_unique<asio::io_context>()) {
  // Keeps run() from returning when nothing is pending.
  context_->get_executor().on_work_started();
}

EventLoop::~EventLoop() = default;

void EventLoop::run() {
  context_->run();
  context_->restart();
}

bool EventLoop::run_until(const std::function<bool()>& is_done, Duration timeout) {
  const TimePoint deadline = Clock::now() + timeout;
  while (!is_done()) {
    if (context_->run_one_until(deadline) == 0) {
      context_->restart();
      return is_done();
    }
  }
  return true;
}

void EventLoop::stop() { context_->stop(); }

void EventLoop::post(Callback callback) { asio::post(*context_, std::move(callback)); }

// Handlers hold a State weakly and its callback strongly, so that the callback may destroy the owner.
struct Timer::State : std::enable_shared_from_this<State> {
  explicit State(EventLoop& loop) : timer(loop.get_context()) {}

  void schedule(Duration delay, bool is_periodic) {
    timer.expires_after(delay);
    timer.async_wait([weak_state = weak_from_this(), expected_generation = ++generation, delay,
                      is_periodic](const asio::error_code&) {
      auto state = weak_state.lock();
      if (!state || state->generation != expected_generation) return;
      const std::shared_ptr<Callback> due_callback = state->callback;
      if (is_periodic) {
        state->schedule(delay, true);
      } else {
        state->callback.reset();
      }
      state.reset();
      (*due_callback)();
    });
  }

  asio::steady_timer timer;
  std::shared_ptr<Callback> callback;
  uint64_t generation = 0;  // Asio cannot cancel a handler that is already queued.
};

Timer::Timer(EventLoop& loop) : state_(std::make_shared<State>(loop)) {}

void Timer::start(Duration delay, Callback callback) {
  state_->callback = std::make_shared<Callback>(std::move(callback));
  state_->schedule(delay, false);
}

void Timer::start_periodic(Duration interval, Callback callback) {
  state_->callback = std::make_shared<Callback>(std::move(callback));
  state_->schedule(interval, true);
}

void Timer::cancel() {
  ++state_->generation;
  state_->timer.cancel();
  state_->callback.reset();
}

bool Timer::is_pending() const { return state_->callback != nullptr; }

struct DescriptorWatcher::State : std::enable_shared_from_this<State> {
  struct Direction {
    asio::posix::descriptor_base::wait_type wait_type;
    std::shared_ptr<Callback> callback;
    bool is_waiting = false;
  };

  State(EventLoop& loop, int native_descriptor) : descriptor(loop.get_context()) {
    asio::error_code error;
    descriptor.assign(native_descriptor, error);
    if (!error) descriptor.non_blocking(true, error);
    if (error) abort_on_failed_check(__FILE__, __LINE__, "cannot watch a descriptor: " + error.message());
  }
  ~State() { descriptor.release(); }

  void set_callback(Direction& direction, Callback callback) {
    direction.callback = callback ? std::make_shared<Callback>(std::move(callback)) : nullptr;
    start_wait(direction);
  }

  void start_wait(Direction& direction) {
    if (direction.is_waiting || !direction.callback) return;
    direction.is_waiting = true;
    descriptor.async_wait(direction.wait_type,
                          [this, weak_state = weak_from_this(), &direction](const asio::error_code&) {
                            if (weak_state.expired()) return;
                            direction.is_waiting = false;
                            if (const auto callback = direction.callback) (*callback)();
                            if (!weak_state.expired()) start_wait(direction);
                          });
  }

  asio::posix::stream_descriptor descriptor;
  Direction readable{asio::posix::descriptor_base::wait_read};
  Direction writable{asio::posix::descriptor_base::wait_write};
};

DescriptorWatcher::DescriptorWatcher(EventLoop& loop, int descriptor)
    : state_(std::make_shared<State>(loop, descriptor)) {}

void DescriptorWatcher::watch_readable(Callback callback) {
  state_->set_callback(state_->readable, std::move(callback));
}

void DescriptorWatcher::watch_writable(Callback callback) {
  state_->set_callback(state_->writable, std::move(callback));
}

}  // namespace lockstep
