#include "ptycho/positions/acquisition.h"

#include <algorithm>
#include <cmath>

namespace lockstep::ptycho {
namespace {

bool overlaps(TimeRange first, TimeRange second) {
  return first.earliest <= second.latest + kArrivalToleranceSeconds &&
         second.earliest <= first.latest + kArrivalToleranceSeconds;
}

/// A source sends a batch once it has the batch's last sample.
TimeRange get_sample_time(const Acquisition& acquisition, uint64_t index) {
  const auto& batches = acquisition.batches;
  const auto own = std::ranges::lower_bound(batches, index, {}, &Acquisition::Batch::last_index);
  const auto next = std::ranges::upper_bound(batches, index, {}, &Acquisition::Batch::last_index);
  return {next == batches.begin() ? -HUGE_VAL : std::prev(next)->time.earliest,
          (own == batches.end() ? batches.back() : *own).time.latest};
}

/// No message bounds the samples of the first batch from below, so this extrapolates at half the mean rate.
bool starts_too_late(const Acquisition& acquisition, const SeriesTiming& series) {
  const Acquisition::Batch& first = acquisition.batches.front();
  const double duration = acquisition.get_last_time().latest - first.time.earliest;
  if (acquisition.batches.size() < 2 || duration < kArrivalToleranceSeconds ||
      series.first_frame_index >= first.last_index) {
    return false;
  }
  const double extrapolation = 2 * duration *
                               static_cast<double>(first.last_index - series.first_frame_index) /
                               static_cast<double>(acquisition.get_last_index() - first.last_index);
  return series.first_frame_time.latest + kArrivalToleranceSeconds < first.time.earliest - extrapolation;
}

/// Such a batch can belong to the next scan, if the messages between the two were lost.
bool has_late_batch(const Acquisition& acquisition, const SeriesTiming& series) {
  const auto next = std::ranges::upper_bound(acquisition.batches, series.last_frame_index, {},
                                             &Acquisition::Batch::first_index);
  return next == acquisition.batches.begin() ||
         std::prev(next)->time.latest > series.last_frame_time.latest + kArrivalToleranceSeconds;
}

/// A backlog can begin with batches of the previous scan, if the messages after them were lost.
bool has_early_batch(const Acquisition& acquisition, const SeriesTiming& series) {
  const TimeRange time = acquisition.get_first_time();
  return time.earliest + kArrivalToleranceSeconds < std::min(time.latest, series.first_frame_time.latest);
}

}  // namespace

void Acquisition::append_batch(const PositionEvent& event, TimeRange time) {
  if (!batches.empty()) time.earliest = std::max(time.earliest, get_last_time().earliest);
  batches.push_back({event.first_frame_index, event.first_frame_index + event.translations.size() - 1, time});
  std::ranges::copy(event.translations, std::back_inserter(translations));
}

void Acquisition::append_part(const Acquisition& part) {
  std::ranges::copy(part.ids, std::back_inserter(ids));
  std::ranges::copy(part.translations, std::back_inserter(translations));
  for (Batch batch : part.batches) {
    batch.time.earliest = std::max(batch.time.earliest, get_last_time().earliest);
    batches.push_back(batch);
  }
  has_end_message = part.has_end_message;
}

std::vector<Translation> Acquisition::get_translations_by_index() const {
  std::vector<Translation> result(get_last_index() + 1, {NAN, NAN});
  auto source = translations.begin();
  for (const Batch& batch : batches) {
    const auto count = static_cast<ptrdiff_t>(batch.last_index - batch.first_index + 1);
    source = std::ranges::copy_n(source, count, &result[batch.first_index]).in;
  }
  return result;
}

TimeEvidence compare_times(const SeriesTiming& series, const Acquisition& acquisition) {
  const TimeRange first_time = acquisition.get_first_time();
  const TimeRange last_time = acquisition.get_last_time();
  if (!series.has_frames() || !overlaps({series.first_frame_time.earliest, series.last_frame_time.latest},
                                        {first_time.earliest, last_time.latest})) {
    return TimeEvidence::kDisjoint;
  }
  const TimeRange end_time = series.last_frame_time;
  const bool first_agrees =
      overlaps(series.first_frame_time, get_sample_time(acquisition, series.first_frame_index));
  const bool is_consistent = first_agrees && !starts_too_late(acquisition, series) &&
                             !has_early_batch(acquisition, series) && !has_late_batch(acquisition, series);
  // The last frames may be late, because a detector can be faster than its link.
  if (std::min(end_time.earliest, last_time.earliest) -
          std::max(series.first_frame_time.latest, first_time.latest) >
      kArrivalToleranceSeconds) {
    return is_consistent ? TimeEvidence::kConcurrent : TimeEvidence::kInconclusive;
  }
  if (!overlaps(end_time, get_sample_time(acquisition, series.last_frame_index)))
    return TimeEvidence::kDisjoint;
  const uint64_t last_index = acquisition.get_last_index();
  // A detector may drop its last frames, but a short series must not match the previous scan's positions.
  const bool end_together = last_index >= series.last_frame_index &&
                            last_index - series.last_frame_index <= 1 + last_index / 10 &&
                            std::max(end_time.latest - last_time.earliest,
                                     last_time.latest - end_time.earliest) < kArrivalToleranceSeconds;
  return is_consistent && end_together ? TimeEvidence::kCoincident : TimeEvidence::kInconclusive;
}

}  // namespace lockstep::ptycho
