// Wakes threads that wait for a change of shared state.
#pragma once

#include <condition_variable>

#include "lockstep/types.h"

namespace lockstep::ptycho {

class ChangeSignal {
 public:
  void notify_waiters() {
    const std::lock_guard lock(mutex_);
    ++change_count_;
    changed_.notify_all();
  }

  /// Returns after a notification since the last call with the same `seen_count`, or after `timeout`.
  void wait_for_change(uint64_t& seen_count, Duration timeout) {
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, timeout, [&] { return change_count_ != seen_count; });
    seen_count = change_count_;
  }

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  uint64_t change_count_ = 0;
};

}  // namespace lockstep::ptycho
