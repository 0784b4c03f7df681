#pragma once

#include "lockstep/job_info.h"
#include "runtime/worker_channel.h"

namespace lockstep {

/// Sends progress and work reports, at a limited rate, and previews to the worker.
class ProgressReporter {
 public:
  explicit ProgressReporter(WorkerChannel& channel) : channel_(channel) {}

  void report_progress(const Progress& progress);
  void report_work(double work_amount, Duration busy_duration);
  Status publish_preview(std::string_view name, uint32_t height, uint32_t width,
                         std::span<const uint8_t> pixels);

 private:
  WorkerChannel& channel_;
  TimePoint next_report_time_;
  proto::WorkReport unreported_work_;
  std::optional<TimePoint> work_start_time_;
};

}  // namespace lockstep
