#include "ptycho/positions/acquisition_log.h"

#include <algorithm>
#include <cmath>

namespace lockstep::ptycho {
namespace {

/// A longer loss of messages may hide the end of one scan and the start of the next.
constexpr double kMaximumLossSeconds = 0.5;
/// The usual time from a receiver's report until the controller reads it. More may be an error of its clock.
constexpr double kReportDelaySeconds = 0.5;
constexpr size_t kMaximumCandidateCount = 3;

/// Returns the parts of the unpaired acquisitions that end nearest to `series`, the nearest first.
std::vector<AcquisitionId> list_candidates(const PairingHistory& history, const LiveSeries& series) {
  std::multimap<double, const Acquisition*> by_distance;
  for (const Acquisition& acquisition : history.acquisitions) {
    const double distance =
        std::abs(acquisition.get_last_time().latest - series.timing.last_frame_time.latest);
    if (!acquisition.is_paired) by_distance.emplace(distance, &acquisition);
    if (by_distance.size() > kMaximumCandidateCount) by_distance.erase(std::prev(by_distance.end()));
  }
  std::vector<AcquisitionId> ids;
  for (const auto& [distance, acquisition] : by_distance)
    std::ranges::copy(acquisition->ids, std::back_inserter(ids));
  return ids;
}

/// The times say nothing about the samples before the first frame that arrived, or after the last.
void erase_unconfirmed_translations(const SeriesTiming& timing, std::vector<Translation>& translations) {
  for (size_t index = 0; index < translations.size(); ++index) {
    if (index < timing.first_frame_index || index > timing.last_frame_index) translations[index] = {NAN, NAN};
  }
}

}  // namespace

bool AcquisitionLog::continues_last_part(const PositionEvent& event, TimeRange time) const {
  if (follows_start_or_end_ || is_interrupted_) return false;
  const Acquisition& last = history_.acquisitions.back();
  if (event.first_frame_index <= last.get_last_index() || event.series_number != last.series_number)
    return false;
  // While the reader is paused, a publisher can drop exactly the messages of one scan.
  const bool may_follow_loss = event.first_frame_index > last.get_last_index() + 1 ||
                               time.latest - time.earliest > kArrivalToleranceSeconds;
  return !may_follow_loss || time.latest - last.get_last_time().latest < kMaximumLossSeconds;
}

std::optional<AcquisitionId> AcquisitionLog::add_event(const PositionEvent& event, TimeRange time,
                                                       AcquisitionId new_id) {
  const std::lock_guard lock(mutex_);
  std::deque<Acquisition>& acquisitions = history_.acquisitions;
  if (event.kind == PositionEventKind::kData) {
    if (!continues_last_part(event, time)) {
      if (acquisitions.size() == kCapacity) acquisitions.pop_front();
      acquisitions.push_back({.ids = {new_id},
                              .series_number = event.series_number,
                              .may_continue_previous = !follows_start_or_end_});
    }
    acquisitions.back().append_batch(event, time);
    follows_start_or_end_ = is_interrupted_ = false;
  } else if (!event.end_status.ok() || event.first_frame_index > 0) {
    is_interrupted_ = true;  // A PandABox repeats its header if a client reconnects during a capture.
    return std::nullopt;
  } else {
    if (std::exchange(follows_start_or_end_, true) || is_interrupted_ ||
        event.kind != PositionEventKind::kEnd) {
      return std::nullopt;
    }
    acquisitions.back().has_end_message = true;
  }
  return acquisitions.back().is_paired ? std::nullopt : std::optional(acquisitions.back().ids.back());
}

void AcquisitionLog::add_source_error() {
  const std::lock_guard lock(mutex_);
  history_.has_source_error = true;
}

void AcquisitionLog::add_interruption() {
  const std::lock_guard lock(mutex_);
  is_interrupted_ = true;
}

void AcquisitionLog::update_series(const std::string& scan_name, uint64_t series_number,
                                   uint32_t receiver_index, const SeriesTiming& timing, double report_time,
                                   double now) {
  const std::lock_guard lock(mutex_);
  LiveSeries& series = history_.series[scan_name];
  if (series.state != SeriesState::kOpen) return;
  auto& receivers = receiver_timings_[scan_name];
  ReceiverTiming& updated =
      receivers.try_emplace(receiver_index, ReceiverTiming{timing, HUGE_VAL}).first->second;
  updated = {timing, std::min(updated.minimum_report_delay, now - report_time)};
  series = {.number = series_number};
  for (auto [index, receiver] : receivers) {
    const double delay = receiver.minimum_report_delay;
    if (delay < 0 || delay > kReportDelaySeconds) receiver.timing.add_clock_error(delay);
    series.timing.merge_timing(receiver.timing);
  }
}

SeriesTiming AcquisitionLog::end_series(const std::string& scan_name) {
  const std::lock_guard lock(mutex_);
  receiver_timings_.erase(scan_name);
  LiveSeries& series = history_.series[scan_name];
  series.state = SeriesState::kEnded;
  return series.timing;
}

void AcquisitionLog::restore_series(const std::string& scan_name, const LiveSeries& series) {
  const std::lock_guard lock(mutex_);
  history_.series[scan_name] = series;
  if (series.state != SeriesState::kEnded) retire_series(scan_name, series.state);
}

void AcquisitionLog::abandon_series(const std::string& scan_name) {
  const std::lock_guard lock(mutex_);
  receiver_timings_.erase(scan_name);
  retire_series(scan_name, SeriesState::kUnpaired);
}

// Frees the name, which a later series gets if the user deletes the scan.
void AcquisitionLog::retire_series(const std::string& scan_name, SeriesState state) {
  const auto entry = history_.series.extract(scan_name);
  if (!entry || !entry.mapped().timing.has_frames()) return;
  if (history_.decided_series.size() == kCapacity) history_.decided_series.pop_front();
  history_.decided_series.emplace_back(entry.mapped()).state = state;
}

// Joins the parts around each interruption that lies within one series.
void AcquisitionLog::join_parts() {
  std::deque<Acquisition>& acquisitions = history_.acquisitions;
  for (size_t index = 1; index < acquisitions.size(); ++index) {
    Acquisition& earlier = acquisitions[index - 1];
    const Acquisition& later = acquisitions[index];
    const auto spans_interruption = [&](const auto& entry) {
      const SeriesTiming& timing = entry.second.timing;
      if (later.series_number) return is_named_by(entry.second, earlier) && is_named_by(entry.second, later);
      return timing.first_frame_time.latest < earlier.get_last_time().earliest &&
             later.get_first_time().latest < timing.last_frame_time.earliest + kArrivalToleranceSeconds;
    };
    if (later.may_continue_previous && !earlier.is_paired && !later.is_paired &&
        later.series_number == earlier.series_number &&
        later.batches.front().first_index > earlier.get_last_index() &&
        std::ranges::any_of(history_.series, spans_interruption)) {
      earlier.append_part(later);
      acquisitions.erase(acquisitions.begin() + static_cast<ptrdiff_t>(index--));
    }
  }
}

std::optional<PositionClaim> AcquisitionLog::claim_translations(const std::string& scan_name,
                                                                uint64_t frame_count, double now) {
  const std::lock_guard lock(mutex_);
  join_parts();
  LiveSeries& series = history_.series[scan_name];
  series.frame_count = frame_count;
  if (series.claim_time == 0) series.claim_time = now;
  const std::optional<Result<size_t>> index = find_acquisition(history_, series, now);
  if (!index) return std::nullopt;
  PositionClaim claim{.status = index->status()};
  if (claim.status.ok()) {
    Acquisition& acquisition = history_.acquisitions[**index];
    claim.translations = acquisition.get_translations_by_index();
    if (!acquisition.series_number) erase_unconfirmed_translations(series.timing, claim.translations);
    claim.acquisition_ids = acquisition.ids;
    acquisition.is_paired = true;
    acquisition.translations = std::vector<Translation>();
  } else {
    claim.acquisition_ids = list_candidates(history_, series);
  }
  retire_series(scan_name, claim.status.ok() ? SeriesState::kPaired : SeriesState::kUnpaired);
  return claim;
}

}  // namespace lockstep::ptycho
