#pragma once

#include <pthread.h>

#include <new>

#include "lockstep/status.h"

namespace lockstep {

/// A base for objects that need a thread of their process. A forked child has no such thread and shares the
/// object's sockets, so there the object refuses calls, and `delete` does not destroy it.
template <typename Derived>
class ProcessBound {
 public:
  void operator delete(ProcessBound* object, std::destroying_delete_t) {
    if (object->is_inherited()) return;
    auto* derived = static_cast<Derived*>(object);
    derived->~Derived();
    ::operator delete(derived);
  }

 protected:
  Status check_process() const {
    if (!is_inherited()) return {};
    return {
        ErrorCode::kFailedPrecondition,
        "a forked process cannot use its parent's connection to the cluster; connect again after the fork"};
  }

 private:
  /// Unlike getpid, this needs no system call.
  static uint64_t get_fork_count() {
    static uint64_t fork_count = 0;
    [[maybe_unused]] static const int registration = pthread_atfork(nullptr, nullptr, [] { ++fork_count; });
    return fork_count;
  }

  bool is_inherited() const { return fork_count_ != get_fork_count(); }

  uint64_t fork_count_ = get_fork_count();
};

}  // namespace lockstep
