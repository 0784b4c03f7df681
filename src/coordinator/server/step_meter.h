// Measures how long the leader's only thread is unable to answer (docs/architecture.md).
#pragma once

#include "common/cpu_time.h"
#include "common/log.h"
#include "proto/client.pb.h"

namespace lockstep::coordinator {

class StepMeter {
 public:
  /// Counts the CPU time of `step`, which other load on the machine does not increase.
  template <typename Function>
  void run_step(std::string_view name, const Function& step) {
    const double start_seconds = get_thread_cpu_seconds();
    step();
    const Duration duration = from_seconds(get_thread_cpu_seconds() - start_seconds);
    longest_step_duration_ = std::max(longest_step_duration_, duration);
    if (duration <= kSlowStepDuration) return;
    ++slow_step_count_;
    log_warning("slow step: name={:?} cpu_seconds={:.3f}", name, to_seconds(duration));
  }

  void add_metrics(proto::ClusterInfo& info) const {
    (*info.mutable_metrics())["lockstep_leader_longest_step_seconds"] = to_seconds(longest_step_duration_);
    (*info.mutable_metrics())["lockstep_leader_slow_steps_total"] = static_cast<double>(slow_step_count_);
  }

 private:
  static constexpr Duration kSlowStepDuration = std::chrono::milliseconds(100);

  Duration longest_step_duration_{};
  uint64_t slow_step_count_ = 0;
};

}  // namespace lockstep::coordinator
