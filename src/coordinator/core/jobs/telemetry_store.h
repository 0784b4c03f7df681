// Progress histories and previews for the dashboard, in the leader's memory.
#pragma once

#include "coordinator/core/cluster_view.h"
#include "scheduler/scheduling_types.h"

namespace lockstep::coordinator {

/// A larger Progress message is ignored.
inline constexpr size_t kMaximumProgressSizeBytes = 4096;

/// Keeps a bounded amount for each stage, and discards the stages that were updated least recently.
class TelemetryStore {
 public:
  /// Replaces the samples from the same completed_count on, which a restored attempt computes again.
  void add_progress(StageKey stage, const proto::Progress& progress);
  /// Ignores a preview whose size is inconsistent or beyond the limits.
  void set_preview(StageKey stage, const proto::Preview& preview);
  std::map<uint32_t, StageTelemetry> get_job_telemetry(JobId job_id) const;

 private:
  struct Entry {
    StageTelemetry telemetry;
    uint64_t last_update_index = 0;
  };

  StageTelemetry& get_for_update(StageKey stage);

  std::map<StageKey, Entry> entries_;
  uint64_t update_count_ = 0;
};

}  // namespace lockstep::coordinator
