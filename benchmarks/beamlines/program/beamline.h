// One user's detector and pipeline.
#pragma once

#include "beamlines/program/compute_jobs.h"
#include "ptycho/detector/detector_socket.h"
#include "ptycho/pipeline/pipeline_job.h"

namespace lockstep::ptycho {

struct MeasuredScan {
  double end_time = 0;         ///< As scheduled.
  double latency_seconds = 0;  ///< From then until the pipeline had read the image.
  uint64_t lost_frame_count = 0;
  uint64_t image_hash = 0;
  double frame_cpu_seconds = 0;
  JobInfo job;
};

/// Its methods may run in any thread, one at a time, except reprocess_scans.
class Beamline {
 public:
  /// Acts as the user `name`. Returns when the frames are generated and the pipeline's gateways are
  /// connected.
  static Result<std::unique_ptr<Beamline>> start(const std::filesystem::path& cluster_file,
                                                 const std::string& name, const BeamlinePlan& plan,
                                                 const FacilityOptions& options,
                                                 const std::filesystem::path& temporary_directory);
  /// Cancels the pipeline, and deletes its scans from the cluster.
  ~Beamline();

  /// Sends the next series, and returns at its end.
  Status send_scan(double start_time, double duration_seconds);
  /// Waits for the image and the archive file of each scan that was sent since the last call. Returns an
  /// error if one is wrong.
  Result<std::vector<MeasuredScan>> collect_scans();
  /// Solves the first `scan_count` scans again, with the priority of `pipeline reprocess`. Returns the jobs.
  Result<std::vector<JobId>> reprocess_scans(uint64_t scan_count,
                                             const std::filesystem::path& output_directory);

 private:
  struct SentSeries {
    double end_time = 0;
    SendReport report;
  };

  Result<MeasuredScan> collect_scan(size_t scan_index);

  std::unique_ptr<Client> client_;
  std::unique_ptr<ScanSimulator> simulator_;
  DetectorSeries series_;
  std::unique_ptr<DetectorSocket> detector_;
  PipelineOptions pipeline_;
  JobId job_id_;
  std::vector<SentSeries> sent_series_;
  size_t collected_count_ = 0;
};

}  // namespace lockstep::ptycho
