#include "runtime/progress_reporter.h"

namespace lockstep {
namespace {

constexpr Duration kReportInterval = std::chrono::milliseconds(50);
constexpr Duration kWorkReportInterval = std::chrono::milliseconds(500);
constexpr size_t kMaximumPreviewPixelCount = size_t{1} << 20;

}  // namespace

void ProgressReporter::report_progress(const Progress& progress) {
  const TimePoint now = Clock::now();
  const bool is_complete = progress.total_count > 0 && progress.completed_count == progress.total_count;
  if (now < next_report_time_ && !is_complete) return;
  next_report_time_ = now + kReportInterval;
  proto::ProcessMessage message;
  message.mutable_progress()->set_completed_count(progress.completed_count);
  message.mutable_progress()->set_total_count(progress.total_count);
  message.mutable_progress()->mutable_metrics()->insert(progress.metrics.begin(), progress.metrics.end());
  // Progress is advisory, and the next request reports a broken socket.
  static_cast<void>(channel_.send_message(message));
}

void ProgressReporter::report_work(double work_amount, Duration busy_duration) {
  const TimePoint now = Clock::now();
  if (!work_start_time_) work_start_time_ = now - busy_duration;
  unreported_work_.set_work_amount(unreported_work_.work_amount() + work_amount);
  unreported_work_.set_busy_seconds(unreported_work_.busy_seconds() + to_seconds(busy_duration));
  if (now - *work_start_time_ < kWorkReportInterval) return;
  unreported_work_.set_elapsed_seconds(to_seconds(now - *work_start_time_));
  work_start_time_ = now;
  proto::ProcessMessage message;
  message.mutable_work()->Swap(&unreported_work_);
  static_cast<void>(channel_.send_message(message));
}

Status ProgressReporter::publish_preview(std::string_view name, uint32_t height, uint32_t width,
                                         std::span<const uint8_t> pixels) {
  if (pixels.size() != size_t{height} * width || pixels.empty() ||
      pixels.size() > kMaximumPreviewPixelCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "preview '{}' has {} pixels; expected {} x {}, from 1 to {}", name, pixels.size(),
                      height, width, kMaximumPreviewPixelCount);
  }
  proto::ProcessMessage message;
  proto::Preview& preview = *message.mutable_preview();
  preview.set_name(std::string(name));
  preview.set_height(height);
  preview.set_width(width);
  preview.set_pixels(pixels.data(), pixels.size());
  return channel_.send_message(message);
}

}  // namespace lockstep
