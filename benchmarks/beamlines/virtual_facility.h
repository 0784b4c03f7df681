// Replays the trace of `bench beamlines` against the Scheduler in virtual time.
#pragma once

#include <map>

#include "beamlines/program/facility_plan.h"
#include "scheduler/scheduling_types.h"

namespace lockstep::ptycho {

struct VirtualOptions {
  FacilityOptions facility;
  SchedulerOptions scheduler;
  bool reports_progress = true;  ///< Otherwise no gang restarts with more ranks.
};

struct VirtualScan {
  size_t beamline_index = 0;
  double latency_seconds = 0;
  double idle_seconds = 0;  ///< Its latency on an idle cluster.
};

struct VirtualResult {
  std::vector<VirtualScan> scans;
  /// Of the slots' time during the trace: "kept", "idle", "launch", and what scans, gangs and tasks have
  /// lost.
  std::map<std::string, double> shares;
  uint64_t scan_restart_count = 0;
  uint64_t other_preemption_count = 0;
  std::vector<double> pass_seconds;  ///< The CPU time of each call of the scheduler.
  double end_seconds = 0;            ///< Of the last job.
};

/// A gang's speed is proportional to its ranks, a launch takes a constant time, and nothing fails.
VirtualResult replay_facility(const VirtualOptions& options);

}  // namespace lockstep::ptycho
