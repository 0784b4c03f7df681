// Takes CPU time from the cores of local workers, as the host of a virtual machine does
// (journal/decisions/pinned-benchmark.md).
#pragma once

#include <atomic>
#include <future>

#include "lockstep/client.h"
#include "scan/speed_trace.h"

namespace lockstep::ptycho {

struct ReplayedWorker {
  uint32_t worker_id = 0;
  size_t row_index = 0;
  double requested_speed = 0;  ///< The row's mean over the replay.
  double granted_speed = 0;    ///< The measured fraction of the time that the worker's core had left.
};

/// Runs a real-time thread on each worker's core, which needs CAP_SYS_NICE or RLIMIT_RTPRIO.
class SpeedReplay {
 public:
  /// Each of `workers` must have one core to itself. A row repeats after its end. `trace` must outlive the
  /// result.
  static Result<std::unique_ptr<SpeedReplay>> start(const SpeedTrace& trace,
                                                    std::span<const WorkerInfo> workers,
                                                    const AttemptInfo& attempt, uint64_t seed);
  ~SpeedReplay() { is_stopped_ = true; }

  Result<std::vector<ReplayedWorker>> stop();

 private:
  std::atomic<bool> is_stopped_ = false;
  std::vector<std::future<Result<ReplayedWorker>>> threads_;
};

}  // namespace lockstep::ptycho
