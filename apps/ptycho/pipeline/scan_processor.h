// Takes one series of a pipeline from its start message to its result file.
#pragma once

#include <atomic>

#include "ptycho/pipeline/pipeline_options.h"
#include "ptycho/pipeline/pipeline_state.h"
#include "ptycho/pipeline/position_recorder.h"
#include "ptycho/pipeline/solver_queue.h"

namespace lockstep::ptycho {

/// What the threads of a controller share.
struct ControllerContext {
  Client& client;
  const PipelineOptions options;  ///< With the paths that the files have on this worker.
  std::atomic<std::shared_ptr<const PipelineState>> state;
  std::atomic<std::shared_ptr<const Probe>> latest_probe;
  std::atomic<bool> has_started_scan;
  std::optional<PositionRecorder> live_positions;
  SolverQueue solver_queue{options.concurrent_scan_count};
  std::mutex hdf5_mutex;  ///< HDF5 is not thread-safe.
};

/// Records a failure of the scan in its ScanStatus, and returns an error only if it cannot. Every step can be
/// repeated, so a controller that replaces a failed one calls it for each unfinished scan.
Status process_scan(ControllerContext& context, const std::string& scan_name,
                    std::unique_ptr<SolverQueue::Entry> queue_entry);

}  // namespace lockstep::ptycho
