#include "collectives/timeline_recorder.h"

#include <ctime>

namespace lockstep {
namespace {

/// Lags Clock::now() by at most one timer tick, and costs a fraction of it.
TimePoint read_coarse_clock() {
  timespec time{};
  clock_gettime(CLOCK_MONOTONIC_COARSE, &time);
  return TimePoint(std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec));
}

}  // namespace

std::optional<TimePoint> TimelineRecorder::get_start_time() const {
  if (!sink_ || (is_full() && read_coarse_clock() < flush_time_)) return std::nullopt;
  return Clock::now();
}

void TimelineRecorder::record_span(std::string_view name, SpanKind kind, uint64_t sequence_number,
                                   TimePoint start_time, TimePoint end_time) {
  if (!sink_) return;
  if (is_full()) {
    if (end_time < flush_time_) return;
    flush_spans(start_time);
  }
  batch_.spans.push_back(
      {get_name_index(name), kind, sequence_number, start_time, std::max(start_time, end_time)});
  if (end_time >= flush_time_) flush_spans(end_time);
}

void TimelineRecorder::flush_spans(TimePoint now) {
  if (batch_.spans.empty()) return;
  if (is_full()) {
    const TimePoint full_time = batch_.spans.back().end_time;
    batch_.spans.push_back(
        {get_name_index(kOmittedName), SpanKind::kRequest, 0, full_time, std::max(full_time, now)});
  }
  sink_(batch_);
  batch_.spans.clear();
  batch_.name_indices.clear();
  flush_time_ = now + kBatchInterval;
}

uint32_t TimelineRecorder::get_name_index(std::string_view name) {
  name = name.substr(0, kMaximumNameSizeBytes);
  auto& indices = batch_.name_indices;
  if (const auto entry = indices.find(name); entry != indices.end()) return entry->second;
  return indices.emplace(name, indices.size()).first->second;
}

}  // namespace lockstep
