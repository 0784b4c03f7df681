#include "ptycho/pipeline/acquisition_log.h"

#include <algorithm>
#include <cmath>

namespace lockstep::ptycho {
namespace {

/// Positions and frames use separate connections, so positions sent during a series can arrive after its end.
constexpr double kDeliverySkewSeconds = 0.5;
constexpr size_t kMaximumAcquisitionCount = 64;
/// The largest gap between a series and its acquisition. It covers buffering and the difference of clocks.
constexpr double kToleranceSeconds = 5;
/// A longer loss of messages may hide the end of one scan and the start of the next.
constexpr double kMaximumLossSeconds = 0.5;
/// No acquisition fits between two series that are this close.
constexpr double kMaximumAdjacentGapSeconds = 0.5;

bool follows_immediately(const SeriesExtent& earlier, const SeriesExtent& later) {
  return earlier.has_end_message && later.series_number == earlier.series_number + 1 &&
         std::abs(later.start_time - earlier.end_time) < kMaximumAdjacentGapSeconds;
}

}  // namespace

bool AcquisitionLog::Acquisition::begins_during(const SeriesExtent& series) const {
  return first_frame_index == 0 && first_data_time > series.start_time - kMaximumLossSeconds &&
         last_data_time > series.start_time;
}

bool AcquisitionLog::continues_last_acquisition(const PositionEvent& event, double time) const {
  if (acquisitions_.empty() || acquisitions_.back().has_ended) return false;
  const Acquisition& last = acquisitions_.back();
  return event.first_frame_index == last.translations.size() ||
         (event.first_frame_index > last.translations.size() &&
          time - last.last_data_time < kMaximumLossSeconds);
}

std::optional<AcquisitionId> AcquisitionLog::add_event(const PositionEvent& event, double time,
                                                       AcquisitionId new_id) {
  const std::lock_guard lock(mutex_);
  const bool has_data = event.kind == PositionEventKind::kData;
  if (!has_data || !continues_last_acquisition(event, time)) {
    if (!acquisitions_.empty()) acquisitions_.back().has_ended = true;
    if (!has_data) return std::nullopt;
    acquisitions_.push_back(
        {.id = new_id, .first_frame_index = event.first_frame_index, .first_data_time = time});
  }
  Acquisition& acquisition = acquisitions_.back();
  acquisition.last_data_time = time;
  acquisition.translations.resize(event.first_frame_index, {NAN, NAN});
  std::ranges::copy(event.translations, std::back_inserter(acquisition.translations));
  return acquisition.is_claimed ? std::nullopt : std::optional(acquisition.id);
}

std::optional<AcquisitionId> AcquisitionLog::evict_acquisition() {
  const std::lock_guard lock(mutex_);
  if (acquisitions_.size() <= kMaximumAcquisitionCount) return std::nullopt;
  const AcquisitionId id = acquisitions_.front().id;
  acquisitions_.pop_front();
  return id;
}

void AcquisitionLog::update_series(const SeriesExtent& series) {
  const std::lock_guard lock(mutex_);
  unpaired_series_[series.scan_name] = series;
}

void AcquisitionLog::remove_series(const std::string& scan_name) {
  const std::lock_guard lock(mutex_);
  unpaired_series_.erase(scan_name);
}

// Both ends must be closer, because the delayed positions of `series` can overlap the start of the next one.
const SeriesExtent* AcquisitionLog::find_closer_series(const Acquisition& acquisition,
                                                       const SeriesExtent& series, double now) const {
  const auto is_closer = [](double time, double other_time, double own_time) {
    return std::abs(time - other_time) < std::abs(time - own_time);
  };
  for (const auto& [scan_name, other] : unpaired_series_) {
    const double end_time = other.end_time > 0 ? other.end_time : now;
    if (scan_name != series.scan_name && acquisition.get_overlap_seconds(other.start_time, end_time) >= 0 &&
        is_closer(acquisition.first_data_time, other.start_time, series.start_time) &&
        is_closer(acquisition.last_data_time, end_time, series.end_time)) {
      return &other;
    }
  }
  return nullptr;
}

// Returns the range of acquisitions around `part` that only interruptions during `series` have separated.
// Without an end message, a later part may belong to a series whose start was lost in the same outage.
std::pair<AcquisitionLog::Iterator, AcquisitionLog::Iterator> AcquisitionLog::find_parts(
    Iterator part, const SeriesExtent& series) {
  const auto continues_previous = [&](Iterator later) {
    if (later == acquisitions_.begin() || later == acquisitions_.end()) return false;
    const Acquisition& earlier = *std::prev(later);
    return series.has_end_message && !earlier.is_claimed && !later->is_claimed &&
           later->first_frame_index >= earlier.translations.size() &&
           earlier.last_data_time >= series.start_time && later->first_data_time <= series.end_time;
  };
  Iterator end = std::next(part);
  while (continues_previous(part)) --part;
  while (continues_previous(end)) ++end;
  return {part, end};
}

// The times of a series that waited in a receiver's queue are too late, but its order is right.
AcquisitionLog::Iterator AcquisitionLog::find_by_order(const SeriesExtent& series) {
  if (!last_pair_ || !follows_immediately(last_pair_->first, series)) return acquisitions_.end();
  const Iterator next =
      std::ranges::find(acquisitions_, AcquisitionId{last_pair_->second.value + 1}, &Acquisition::id);
  const bool is_eligible = next != acquisitions_.end() && !next->is_claimed && next->first_frame_index == 0 &&
                           next->first_data_time < series.end_time;
  return is_eligible ? next : acquisitions_.end();
}

// Returns nothing while later events can change the result.
std::optional<AcquisitionLog::Iterator> AcquisitionLog::find_by_time(const SeriesExtent& series, double now) {
  Iterator best = acquisitions_.end();
  double best_overlap = -kToleranceSeconds;
  for (Iterator candidate = acquisitions_.begin(); candidate != acquisitions_.end(); ++candidate) {
    const double overlap = candidate->get_overlap_seconds(series.start_time, series.end_time);
    if (candidate->is_claimed || overlap <= best_overlap ||
        (overlap < -kDeliverySkewSeconds && !series.has_start_message))
      continue;
    // After a receiver's outage, the extent can also cover later series, whose acquisitions follow its own.
    if (best != acquisitions_.end() && best->begins_during(series) &&
        (!series.has_end_message || overlap < 2 * best_overlap || best_overlap > kMaximumLossSeconds)) {
      break;
    }
    const SeriesExtent* closer_series = find_closer_series(*candidate, series, now);
    if (closer_series != nullptr && closer_series->end_time > 0) continue;
    best = candidate;
    best_overlap = overlap;
  }
  // An acquisition that precedes the series is accepted only once no later one can be closer.
  if (now - series.end_time < -best_overlap) return std::nullopt;
  // The end of an open series decides whether it is closer.
  if (best != acquisitions_.end() && find_closer_series(*best, series, now) != nullptr) return std::nullopt;
  return best;
}

Result<std::optional<PositionClaim>> AcquisitionLog::claim_translations(const SeriesExtent& series,
                                                                        double now) {
  const std::lock_guard lock(mutex_);
  for (const auto& [scan_name, other] : unpaired_series_) {
    if (follows_immediately(other, series)) return std::nullopt;
  }
  std::optional<Iterator> best = find_by_order(series);
  if (best == acquisitions_.end()) best = find_by_time(series, now);
  if (!best) return std::nullopt;
  if (best == acquisitions_.end()) {
    unpaired_series_.erase(series.scan_name);
    return Status(ErrorCode::kNotFound, "the position source sent no positions during the scan");
  }

  const auto [begin, end] = find_parts(*best, series);
  const Acquisition& last = *std::prev(end);
  const bool is_complete =
      last.has_ended || now - std::max(series.end_time, last.last_data_time) > kToleranceSeconds;
  const bool has_all_frames = series.frame_count > 0 && last.translations.size() >= series.frame_count;
  if (!is_complete && !has_all_frames) return std::nullopt;
  unpaired_series_.erase(series.scan_name);
  last_pair_ = {series, last.id};
  PositionClaim claim;
  for (Iterator part = begin; part != end; ++part) {
    part->is_claimed = true;
    claim.acquisition_ids.push_back(part->id);
    claim.translations.insert(claim.translations.end(),
                              part->translations.begin() + std::ssize(claim.translations),
                              part->translations.end());
  }
  return claim;
}

}  // namespace lockstep::ptycho
