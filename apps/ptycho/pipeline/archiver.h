// Keeps a job running for each finished scan that lacks its archive file (docs/archive.md).
#pragma once

#include "ptycho/pipeline/pipeline_options.h"
#include "ptycho/pipeline/pipeline_state.h"

namespace lockstep::ptycho {

/// It follows the scans' statuses, so the controller's state machine knows nothing of it. Not thread-safe.
class Archiver {
 public:
  /// The references must stay valid.
  Archiver(Client& client, const PipelineOptions& options) : client_(client), options_(options) {}

  /// Waits briefly for a change of the scans, and starts or checks the jobs. Returns whether every finished
  /// scan is archived, or has a problem of which the pipeline's status warns.
  Result<bool> advance_jobs();

 private:
  struct PendingScan {
    ScanStatus status;
    JobId job_id;
    uint32_t failure_count = 0;
    TimePoint retry_time;
    uint64_t completed_count = 0;
    TimePoint progress_time;
    std::string problem;
    uint64_t page_out_count = 0;  ///< Of the cursor that preceded its first report.
  };

  Status read_changes();
  Status check_job(PendingScan& scan);
  Status start_job(PendingScan& scan);
  Status set_problem(PendingScan& scan, std::string problem);
  Status publish_record();

  Client& client_;
  const PipelineOptions& options_;
  std::optional<DatasetCursor> cursor_;
  std::map<std::string, PendingScan> pending_scans_;
  std::optional<ArchiverRecord> published_record_;
};

}  // namespace lockstep::ptycho
