#pragma once

#include "net/event_loop.h"
#include "net/lifetime.h"

namespace lockstep {

/// Runs callbacks in order after the current one has returned, unless this object is destroyed first.
class DeferredCalls {
 public:
  explicit DeferredCalls(EventLoop& loop) : loop_(loop) {}

  void post(Callback callback) {
    loop_.post([observer = lifetime_.observe(), callback = std::move(callback)] {
      if (!observer.expired()) callback();
    });
  }

 private:
  EventLoop& loop_;
  Lifetime lifetime_;
};

}  // namespace lockstep
