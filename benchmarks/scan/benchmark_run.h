// Sends a workload through a pipeline on a cluster that runs other users' jobs.
#pragma once

#include "load/background_load.h"
#include "ptycho/pipeline/live_scan.h"
#include "scan/preview_lag.h"
#include "scan/run_conditions.h"
#include "scan/senders.h"
#include "scan/speed_replay.h"

namespace lockstep::ptycho {

struct RunOptions {
  std::filesystem::path cluster_file;     ///< If it is empty, the run starts a temporary cluster.
  std::vector<std::string> sender_hosts;  ///< If it is empty, the run starts local senders.
  uint32_t concurrent_scan_count = PipelineOptions().concurrent_scan_count;
  std::optional<double> occupancy;
  std::vector<std::string> background_labels;
  std::vector<std::string> gateway_labels;
  /// When the solver reaches this round, a worker of its gang is killed and its data is deleted.
  std::optional<uint32_t> kill_round;
  bool has_external_fault = false;  ///< The operator injects a fault during the run.
  /// How long a scan that is provisional or has failed after an external fault may take to recover.
  Duration recovery_timeout = kNextVersionTimeout;
  double start_time = 0;  ///< The earliest start of the schedule, in seconds since the Unix epoch.
  std::filesystem::path speed_trace_file;
  std::filesystem::path output_path;  ///< If it is not empty, each scan's result file replaces this one.

  double get_occupancy(const Workload& workload) const {
    return occupancy.value_or(workload.cores_per_worker > 0 ? 0 : load::BackgroundLoadOptions().occupancy);
  }
};

struct ScanMeasurement {
  Status error;  ///< Why the scan has no image. Only the times, `sent` and `stored` are valid then.
  double scheduled_start_time = 0;
  double scheduled_end_time = 0;
  SentScan sent;
  ScanStatus stored;
  std::optional<ScanResult> result;  ///< Its times start at scheduled_end_time.
  std::optional<double> scan_to_file_seconds;
  std::vector<AttemptMeasurement> attempts;
  std::vector<TimedPreview> previews;  ///< Of the live schedule.
  std::optional<uint32_t> killed_worker_id;
  std::vector<ReplayedWorker> replayed_workers;  ///< With a speed trace.
  uint64_t stored_checksum = 0;  ///< Without a result: as in pregenerate_frames, of the stored frames.
};

struct RunMeasurement {
  std::vector<ScanMeasurement> scans;
  size_t socket_count = 0;
  size_t worker_count = 0;
  uint64_t slot_count = 0;
  size_t host_count = 0;  ///< Of the workers.
  std::optional<load::OccupancyReport> occupancy;
  uint64_t peak_memory_bytes =
      0;  ///< Of all processes and the kernel of this host, without reclaimable caches.
};

/// Returns the content of a positions file.
std::string format_position_table(const ScanSimulator& simulator);
/// Also cancels the pipeline's job `job_id`, and those of its scans.
Status delete_pipeline_and_scans(Client& client, const std::string& name, JobId job_id);

/// Call it while the process has one thread.
Result<RunMeasurement> run_workload(const Workload& workload, const Simulators& simulators,
                                    RunOptions options);

}  // namespace lockstep::ptycho
