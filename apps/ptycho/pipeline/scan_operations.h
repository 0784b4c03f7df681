// Performs the controller's operations on the cluster.
#pragma once

#include "ptycho/control/operations.h"
#include "ptycho/pipeline/options_history.h"
#include "ptycho/pipeline/pipeline_state.h"
#include "ptycho/pipeline/previous_scan.h"
#include "ptycho/pipeline/scan_result_file.h"

namespace lockstep::ptycho {

/// Thread-safe.
class ScanOperations {
 public:
  /// `options` has the paths that the files have on this worker. The references must stay valid.
  ScanOperations(Client& client, const PipelineOptions& options, JobId job_id, uint64_t epoch)
      : client_(client),
        options_(options),
        labels_(options.reconstruction.labels),
        store_(client, options.name),
        epoch_(epoch),
        options_history_(client, options, job_id),
        previous_scan_(client, options.name, labels_) {}

  Outcome run_operation(const Operation& operation);
  const OptionsHistory& get_options_history() const { return options_history_; }

 private:
  Status run_step(const Operation& operation, Outcome& outcome);
  Status create_stream(const ScanStatus& status);
  Status seal_frames(const ScanStatus& status, Outcome& outcome);
  Result<ScanDescription> read_job_description(const ScanStatus& status, const PipelineOptions& options,
                                               Outcome& outcome);
  Status submit_job(const Operation& operation, Outcome& outcome);
  Status start_solver(const ScanStatus& status, const std::string& last_solved_name, Outcome& outcome);
  Status deliver_result(const ScanStatus& status, ResultSummary& summary);
  Status write_files(const ScanStatus& status, std::shared_ptr<const ScanResult> result,
                     ResultSummary& summary);
  Status rewrite_result(const ScanStatus& status, ResultSummary& summary);
  Status record_series(const ScanStatus& status);
  Status clean_up(const ScanStatus& status, Outcome& outcome);

  Client& client_;
  const PipelineOptions& options_;
  const std::vector<std::string>& labels_;
  const PipelineStore store_;
  const uint64_t epoch_;
  OptionsHistory options_history_;
  PreviousScan previous_scan_;
  ResultFiles result_files_{"lockstep pipeline " + options_.name};
  FileSystemWatchdog position_files_;
};

}  // namespace lockstep::ptycho
