// Runs the trace of `bench beamlines` on a cluster.
#pragma once

#include "beamlines/program/beamline.h"
#include "beamlines/program/facility_faults.h"

namespace lockstep::ptycho {

struct BeamlineMeasurement {
  MeasuredScan idle_scan;  ///< The fastest on the idle cluster.
  std::vector<MeasuredScan> scans;
};

struct FacilityMeasurement {
  FacilityPlan plan;
  uint32_t slot_count = 0;
  double start_time = 0;
  std::vector<BeamlineMeasurement> beamlines;
  size_t reprocessed_beamline_index = 0;
  std::vector<JobInfo> reprocessing_jobs;
  std::vector<JobInfo> compute_jobs;
  std::vector<KeptWork> compute_work;
  std::vector<FacilityFault> faults;
};

/// Starts a temporary cluster if `cluster_file` is empty. Otherwise it must be an administrator's. Returns
/// when every job has ended.
Result<FacilityMeasurement> run_facility(const std::filesystem::path& cluster_file, FacilityOptions options);

}  // namespace lockstep::ptycho
