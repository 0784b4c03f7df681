// Performs the controller's operations on the cluster.
#pragma once

#include <mutex>

#include "ptycho/control/operations.h"
#include "ptycho/pipeline/pipeline_options.h"
#include "ptycho/pipeline/pipeline_state.h"

namespace lockstep::ptycho {

/// Thread-safe.
class ScanOperations {
 public:
  /// `options` has the paths that the files have on this worker. The references must stay valid.
  ScanOperations(Client& client, const PipelineOptions& options, uint64_t epoch)
      : client_(client),
        options_(options),
        labels_(options.reconstruction.labels),
        store_(client, options.name),
        epoch_(epoch) {}

  Outcome run_operation(const Operation& operation);

 private:
  Status run_step(const Operation& operation, Outcome& outcome);
  Status load_series(const SeriesId& series, std::vector<ScanStatus>& scans);
  Status create_stream(const ScanStatus& status);
  Status seal_frames(const ScanStatus& status, Outcome& outcome);
  Result<ScanDescription> read_job_description(const Operation& operation, Outcome& outcome);
  Status submit_job(const Operation& operation, Outcome& outcome);
  Status start_solver(const StoredScan& scan, const std::string& last_solved_name);
  Status deliver_result(const ScanStatus& status, ResultSummary& summary);
  std::filesystem::path select_result_path(const ScanStatus& status) const;
  Status clean_up(const ScanStatus& status);

  Client& client_;
  const PipelineOptions& options_;
  const std::vector<std::string>& labels_;
  const PipelineStore store_;
  const uint64_t epoch_;
  std::mutex hdf5_mutex_;  ///< HDF5 is not thread-safe.
};

}  // namespace lockstep::ptycho
