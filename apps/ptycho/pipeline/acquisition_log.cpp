#include "ptycho/pipeline/acquisition_log.h"

#include <algorithm>
#include <cmath>

namespace lockstep::ptycho {
namespace {

constexpr size_t kMaximumAcquisitionCount = 64;
/// The largest gap between a series and its acquisition. It covers buffering and the difference of clocks.
constexpr double kToleranceSeconds = 5;

}  // namespace

void AcquisitionLog::add_event(const PositionEvent& event, double time) {
  const std::lock_guard lock(mutex_);
  if (event.kind != PositionEventKind::kData) {
    if (!acquisitions_.empty()) acquisitions_.back().has_ended = true;
    return;
  }
  if (acquisitions_.empty() || acquisitions_.back().has_ended)
    acquisitions_.push_back({.first_data_time = time});
  if (acquisitions_.size() > kMaximumAcquisitionCount) acquisitions_.pop_front();
  Acquisition& acquisition = acquisitions_.back();
  const uint64_t end_index = event.first_frame_index + event.translations.size();
  if (acquisition.is_claimed || std::max(event.first_frame_index, end_index) > kMaximumScanFrameCount) return;
  acquisition.last_data_time = time;
  acquisition.translations.resize(std::max(acquisition.translations.size(), end_index), {NAN, NAN});
  std::ranges::copy(event.translations, acquisition.translations.data() + event.first_frame_index);
}

Result<std::optional<std::vector<Translation>>> AcquisitionLog::claim_translations(double start_time,
                                                                                   double end_time,
                                                                                   uint64_t frame_count,
                                                                                   double now) {
  const std::lock_guard lock(mutex_);
  Acquisition* best = nullptr;
  double best_overlap = -kToleranceSeconds;
  for (Acquisition& acquisition : acquisitions_) {
    const double overlap =
        std::min(end_time, acquisition.last_data_time) - std::max(start_time, acquisition.first_data_time);
    if (acquisition.is_claimed || overlap <= best_overlap) continue;
    best = &acquisition;
    best_overlap = overlap;
  }
  // An acquisition that precedes the series is accepted only once no later one can be closer.
  if (now - end_time < -best_overlap) return std::nullopt;
  if (best == nullptr)
    return Status(ErrorCode::kNotFound, "the position source sent no positions during the scan");
  const bool is_complete =
      best->has_ended || now - std::max(end_time, best->last_data_time) > kToleranceSeconds;
  if (!is_complete && best->translations.size() != frame_count) return std::nullopt;
  best->is_claimed = true;
  return std::move(best->translations);
}

}  // namespace lockstep::ptycho
