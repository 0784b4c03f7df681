#pragma once

#include <charconv>

#include "common/file.h"

namespace lockstep {

/// Returns for how long the calling thread has waited for a CPU: the second field of schedstat (the kernel's
/// Documentation/scheduler/sched-stats.rst), or 0 without that file.
inline Duration read_run_queue_time() {
  constexpr size_t kMaximumSizeBytes = 256;
  // A file stream would fault in its locale's code in every rank, before the rank's first instruction.
  const Result<std::string> text = read_file("/proc/thread-self/schedstat", kMaximumSizeBytes);
  if (!text.ok()) return {};
  int64_t nanoseconds = 0;
  std::from_chars(text->data() + (text->find(' ') + 1), text->data() + text->size(), nanoseconds);
  return std::chrono::nanoseconds(nanoseconds);
}

}  // namespace lockstep
