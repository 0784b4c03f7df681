// The seeded trace of `bench beamlines`: every scan and every job of the other users.
#pragma once

#include <filesystem>
#include <vector>

#include "ptycho/simulation/simulator.h"

namespace lockstep::ptycho {

struct FacilityOptions {
  uint64_t seed = 1;
  double duration_seconds = 600;
  uint32_t worker_count = 5;  ///< This and `slots_per_worker` size a temporary cluster.
  uint32_t slots_per_worker = 2;
  double scan_load = 0.5;        ///< The share of the slots that the scans need.
  double background_load = 0.7;  ///< The share that the other users demand.
  double guaranteed_share = 0.75;
  bool has_accounts = true;
  bool has_fixed_ranks = false;         ///< Each scan has the ranks of its share of the guaranteed slots.
  bool has_priorities = false;          ///< Gives beamlines with smaller scans a higher priority.
  double fault_interval_seconds = 120;  ///< 0 injects none.
  std::string sender_host = "127.0.0.1";
  std::vector<std::string> gateway_labels;
  std::filesystem::path archive_directory;
};

struct BeamlinePlan {
  SimulationOptions simulation;  ///< Of each of its scans.
  double scan_seconds = 0;
  double slot_seconds = 0;  ///< The work of one scan.
  uint32_t rank_count = 0;  ///< 0 lets the scheduler select it.
  uint32_t guaranteed_slot_count = 0;
  int32_t priority = 1;
  std::vector<double> start_seconds;
};

struct ComputeJobPlan {
  double submit_seconds = 0;
  uint32_t user_index = 0;
  uint32_t rank_count = 0;  ///< 0 for a job of tasks.
  /// The CPU time of each task, or one entry for all ranks.
  std::vector<double> process_seconds;
  double checkpoint_seconds = 0;  ///< 0: the gang saves no checkpoint.
};

struct FacilityPlan {
  static constexpr uint32_t kUserCount = 10;  ///< Of the compute jobs.

  std::vector<BeamlinePlan> beamlines;       ///< The smallest first.
  std::vector<ComputeJobPlan> compute_jobs;  ///< In the order of their submission.
};

/// Returns the goal for the slowest 1% of a beamline's scans.
inline double compute_latency_goal(double idle_seconds) { return 1.5 * idle_seconds + 2; }

/// Each slot stands for one core.
FacilityPlan make_facility_plan(const FacilityOptions& options, uint32_t slot_count);

}  // namespace lockstep::ptycho
