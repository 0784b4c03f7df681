#include "coordinator/core/jobs/telemetry_store.h"

#include <algorithm>

namespace lockstep::coordinator {
namespace {

constexpr size_t kMaximumStageCount = 64;
constexpr size_t kMaximumSampleCount = 256;
constexpr size_t kMaximumPreviewCount = 6;
constexpr size_t kMaximumPreviewPixelCount = size_t{1} << 20;
constexpr size_t kMaximumPreviewNameSizeBytes = 256;

// Keeps every second sample.
void decimate_history(std::vector<proto::Progress>& history) {
  for (size_t index = 1; index < history.size() / 2; ++index) history[index] = std::move(history[2 * index]);
  history.resize(history.size() / 2);
}

}  // namespace

void TelemetryStore::add_progress(StageKey stage, const proto::Progress& progress) {
  std::vector<proto::Progress>& history = get_for_update(stage).history;
  while (!history.empty() && history.back().completed_count() >= progress.completed_count())
    history.pop_back();
  // Replacing a sample that is close to its predecessor keeps the spacing of a long history about uniform.
  if (history.size() >= 2) {
    const uint64_t spacing = history.back().completed_count() - history[history.size() - 2].completed_count();
    if (spacing < progress.completed_count() / kMaximumSampleCount) history.pop_back();
  }
  if (history.size() == kMaximumSampleCount) decimate_history(history);
  history.push_back(progress);
}

void TelemetryStore::set_preview(StageKey stage, const proto::Preview& preview) {
  const size_t pixel_count = size_t{preview.height()} * preview.width();
  if (pixel_count == 0 || pixel_count != preview.pixels().size() || pixel_count > kMaximumPreviewPixelCount ||
      preview.name().size() > kMaximumPreviewNameSizeBytes) {
    return;
  }
  auto& previews = get_for_update(stage).previews;
  if (previews.size() == kMaximumPreviewCount && !previews.contains(preview.name())) return;
  previews[preview.name()] = {update_count_, std::make_shared<const proto::Preview>(preview)};
}

std::map<uint32_t, StageTelemetry> TelemetryStore::get_job_telemetry(JobId job_id) const {
  std::map<uint32_t, StageTelemetry> stages;
  for (auto entry = entries_.lower_bound({job_id, 0});
       entry != entries_.end() && entry->first.job_id == job_id; ++entry) {
    stages.emplace(entry->first.stage_index, entry->second.telemetry);
  }
  return stages;
}

StageTelemetry& TelemetryStore::get_for_update(StageKey stage) {
  if (entries_.size() == kMaximumStageCount && !entries_.contains(stage)) {
    entries_.erase(std::ranges::min_element(
        entries_, {}, [](const auto& entry) { return entry.second.last_update_index; }));
  }
  Entry& entry = entries_[stage];
  entry.last_update_index = ++update_count_;
  return entry.telemetry;
}

}  // namespace lockstep::coordinator
