// Decides when the frames of a scan can be sealed.
#pragma once

#include "ptycho/pipeline/pipeline_options.h"
#include "ptycho/pipeline/pipeline_state.h"

namespace lockstep::ptycho {

class DrainMonitor {
 public:
  DrainMonitor(const StoredScan& scan, const PipelineOptions& options) : scan_(scan), options_(options) {}

  /// Returns whether all receivers are drained, and no connection is suspected to hold a frame or the
  /// suspect has timed out.
  Result<bool> check_drained(const PipelineState& state);
  /// Describes the suspected stall that the last call found. Empty if there was none.
  std::string describe_stall() const;

 private:
  const StoredScan& scan_;
  const PipelineOptions& options_;
  SocketTails examined_tails_;
  TimePoint examination_time_;
  std::optional<SuspectedStall> stall_;
};

}  // namespace lockstep::ptycho
