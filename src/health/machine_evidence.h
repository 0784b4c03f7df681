// Compares the processor and disk measurements of workers that were tested at the same time.
#pragma once

#include <map>

#include "health/finding.h"
#include "health/timeouts.h"
#include "proto/health.pb.h"

namespace lockstep {

/// Simultaneous measurements arrive with the next heartbeat of each worker.
inline constexpr Duration kMachineEvaluationDelay = kHeartbeatInterval;

class MachineEvidence {
 public:
  MachineEvidence();

  void record_report(WorkerId worker_id, const proto::MachineReport& report, Duration now);
  /// Evaluates each measurement once, when those of the worker's peers have had time to arrive.
  std::vector<Finding> find_defects(Duration now);

 private:
  struct Sample {
    double value = 0;
    Duration time{};
    bool is_evaluated = false;
    uint32_t consecutive_slow_count = 0;
  };

  /// A quantity of which more is better.
  struct Metric {
    proto::WorkerDefect defect = proto::WORKER_DEFECT_NONE;
    const char* description = "";
    double (*get_value)(const proto::MachineReport&) = nullptr;  ///< Returns 0 if it was not measured.
    double slow_factor = 0;       ///< A slow value is below the median by more than this factor.
    double sufficient_value = 0;  ///< No value above this one is slow.
    double minimum_median = 0;    ///< A lower median shows an overload, under which the values are random.
    uint32_t required_slow_count = 1;
    std::map<WorkerId, Sample> samples;
  };

  static void evaluate_metric(Metric& metric, Duration now, std::vector<Finding>& findings);

  std::vector<Metric> metrics_;
};

}  // namespace lockstep
