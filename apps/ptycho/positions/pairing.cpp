#include "ptycho/positions/pairing.h"

#include <algorithm>
#include <cmath>

namespace lockstep::ptycho {
namespace {

/// The wait for further evidence. Also the longest delay that a source can add to all its messages alike.
constexpr double kEvidenceWaitSeconds = 5;
/// By this time after a message, the receivers have reported the frames that can belong to it.
constexpr double kReportWaitSeconds = kArrivalToleranceSeconds + 1.5;
/// TCP keepalive closes a connection that has stalled for longer.
constexpr double kMaximumStallSeconds = 60;

/// Nothing means that the answer is not known yet.
using Verdict = std::optional<Status>;

template <typename... Arguments>
Status make_pairing_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return make_error(ErrorCode::kFailedPrecondition, format, std::forward<Arguments>(arguments)...);
}

double get_gap_seconds(const LiveSeries& series, const Acquisition& acquisition) {
  return std::max(acquisition.get_first_time().latest - series.timing.last_frame_time.latest,
                  series.timing.first_frame_time.latest - acquisition.get_last_time().latest);
}

bool is_candidate(const LiveSeries& series, const Acquisition& acquisition) {
  return !acquisition.series_number && compare_times(series.timing, acquisition) != TimeEvidence::kDisjoint;
}

/// The samples after it are from the next scan if exactly one scan's messages were lost.
bool has_silent_interval(const Acquisition& acquisition) {
  const auto are_distant = [](const Acquisition::Batch& earlier, const Acquisition::Batch& later) {
    return later.time.latest - earlier.time.latest > kArrivalToleranceSeconds;
  };
  return std::ranges::adjacent_find(acquisition.batches, are_distant) != acquisition.batches.end();
}

/// A source that was armed late or has missed a trigger numbers its samples differently from the detector.
Status check_counts(const LiveSeries& series, const Acquisition& acquisition) {
  const uint64_t position_count = acquisition.get_last_index() + 1;
  const uint64_t sent_count = series.timing.last_frame_index + 1;
  if (series.frame_count > 0 && position_count > series.frame_count) {
    return make_pairing_error("there are {} positions for {} frames; see --samples-per-frame", position_count,
                              series.frame_count);
  }
  // Cancellation can interrupt the last sample.
  const uint64_t minimum_count = sent_count < series.frame_count ? sent_count - 1 : sent_count;
  if (!acquisition.has_end_message || position_count >= minimum_count) return {};
  return make_pairing_error("the acquisition ended with {} positions for {} frames", position_count,
                            sent_count);
}

class Pairing {
 public:
  Pairing(const PairingHistory& history, const LiveSeries& series, double now)
      : acquisitions_(history.acquisitions),
        series_(series),
        now_(now),
        is_source_silent_(history.acquisitions.empty() && !history.has_source_error) {
    for (const LiveSeries& other : history.decided_series) all_series_.push_back(&other);
    for (const auto& [name, other] : history.series) {
      if (other.timing.has_frames()) all_series_.push_back(&other);
    }
  }

  Verdict select_acquisition(size_t& index) const {
    if (!series_.timing.has_frames())
      return make_pairing_error("a failure has lost the frames' arrival times");
    // A source that has sent nothing yet may still send positions with this series' number.
    if (is_source_silent_ && now_ < get_end_time() + kMaximumStallSeconds) return std::nullopt;
    const auto names_series = [&](const Acquisition& acquisition) {
      return is_named_by(series_, acquisition);
    };
    const bool has_numbers = std::ranges::any_of(acquisitions_, names_series) ||
                             (!acquisitions_.empty() && acquisitions_.back().series_number);
    return has_numbers ? select_by_number(index) : select_by_time(index);
  }

 private:
  double get_end_time() const { return series_.timing.last_frame_time.latest; }

  bool precedes_series(const LiveSeries& other) const {
    return other.timing.first_frame_time.latest < series_.timing.first_frame_time.latest;
  }

  bool may_grow(const Acquisition& acquisition) const {
    const bool has_all_frames =
        series_.frame_count > 0 && acquisition.get_last_index() + 1 >= series_.frame_count;
    const double last_time = acquisition.get_last_time().latest;
    return &acquisition == &acquisitions_.back() && !acquisition.has_end_message && !has_all_frames &&
           now_ < std::clamp(last_time, get_end_time(), get_end_time() + kMaximumStallSeconds) +
                      kEvidenceWaitSeconds;
  }

  Verdict select_by_number(size_t& index) const {
    size_t match_count = 0;
    for (size_t candidate = 0; candidate < acquisitions_.size(); ++candidate) {
      if (acquisitions_[candidate].is_paired || !is_named_by(series_, acquisitions_[candidate])) continue;
      index = candidate;
      ++match_count;
    }
    if (match_count == 0) {
      const Acquisition& last = acquisitions_.back();
      const bool is_skipped =
          last.series_number > series_.number && last.get_first_time().earliest > get_end_time();
      if (!is_skipped && now_ < get_end_time() + kMaximumStallSeconds) return std::nullopt;
      return make_pairing_error("the position source sent no positions with series_id {}", series_.number);
    }
    const Acquisition& acquisition = acquisitions_[index];
    // A detector repeats its numbers after a restart, so the other use of this one may not be known yet.
    const bool is_distant = compare_times(series_.timing, acquisition) < TimeEvidence::kCoincident;
    const double last_time = std::max(get_end_time(), acquisition.get_first_time().latest);
    if (may_grow(acquisition) || (is_distant && now_ < last_time + kReportWaitSeconds)) return std::nullopt;
    const auto is_rival = [&](const LiveSeries* other) {
      return other != &series_ && other->state != SeriesState::kPaired && is_named_by(*other, acquisition);
    };
    if (match_count > 1 || std::ranges::any_of(all_series_, is_rival)) {
      return make_pairing_error("series_id {} was used twice within {} s", series_.number,
                                kMaximumStallSeconds);
    }
    return check_counts(series_, acquisition);
  }

  Verdict select_by_time(size_t& index) const {
    TimeEvidence evidence = TimeEvidence::kDisjoint;
    size_t candidate_count = 0;
    for (size_t candidate = 0; candidate < acquisitions_.size(); ++candidate) {
      if (!is_candidate(series_, acquisitions_[candidate])) continue;
      if (may_grow(acquisitions_[candidate])) return std::nullopt;
      if (check_counts(series_, acquisitions_[candidate]).ok()) ++candidate_count;
      const TimeEvidence candidate_evidence = compare_times(series_.timing, acquisitions_[candidate]);
      if (candidate_evidence > evidence) std::tie(evidence, index) = std::pair(candidate_evidence, candidate);
    }
    const bool is_concurrent = evidence == TimeEvidence::kConcurrent;
    const bool may_have_unreported_rival = now_ < series_.claim_time + kReportWaitSeconds;
    if (!is_concurrent && (may_have_unreported_rival || now_ < get_end_time() + kEvidenceWaitSeconds))
      return std::nullopt;
    if (evidence == TimeEvidence::kDisjoint) {
      return make_pairing_error("the position source sent no positions that match the times of the frames");
    }
    const Acquisition& acquisition = acquisitions_[index];
    if (has_silent_interval(acquisition) && may_have_unreported_rival) return std::nullopt;
    LOCKSTEP_RETURN_IF_ERROR(check_counts(series_, acquisition));
    if (evidence == TimeEvidence::kInconclusive) {
      return make_pairing_error(
          "the arrival times do not confirm that the frames and the positions are from one scan, because "
          "messages were lost or delayed or the workers' clocks differ");
    }
    const auto is_rival = [&](const LiveSeries* other) {
      return other != &series_ && is_candidate(*other, acquisition);
    };
    if (acquisition.is_paired || std::ranges::any_of(all_series_, is_rival) || candidate_count > 1) {
      return make_pairing_error("the arrival times do not distinguish this scan's positions from another's");
    }
    if (Verdict verdict = check_other_series(acquisition, is_concurrent); !verdict || !verdict->ok())
      return verdict;
    return check_other_acquisitions(index, is_concurrent);
  }

  /// Until then, the source may always be one scan late or early.
  bool has_paired_series() const {
    return std::ranges::count(all_series_, SeriesState::kPaired, &LiveSeries::state) > 0;
  }

  /// Fails if `acquisition` can be that of another series, and only a delay has aligned it with `series_`.
  Verdict check_other_series(const Acquisition& acquisition, bool is_concurrent) const {
    const bool is_latency_known = has_paired_series();
    // The batches before a gap can be those of an earlier series.
    const bool has_gap = acquisition.translations.size() <= acquisition.get_last_index();
    is_concurrent &= !has_gap;
    if (is_concurrent && is_latency_known) return Status();
    const double delay_limit_seconds = is_concurrent ? kEvidenceWaitSeconds : kMaximumStallSeconds;
    for (const LiveSeries* other : all_series_) {
      const double end_time = other->timing.last_frame_time.latest;
      const bool is_earlier = precedes_series(*other);
      const bool is_near =
          is_earlier ? get_end_time() - end_time < delay_limit_seconds
                     : !is_concurrent && get_gap_seconds(*other, acquisition) < kEvidenceWaitSeconds;
      if (other == &series_ || other->state == SeriesState::kPaired || !is_near) continue;
      if (!has_gap && !check_counts(*other, acquisition).ok()) continue;
      const auto fits_other = [&](const Acquisition& candidate) { return is_candidate(*other, candidate); };
      if ((is_latency_known || !is_earlier) && std::ranges::any_of(acquisitions_, fits_other)) continue;
      const bool is_final = is_earlier
                                ? other->state == SeriesState::kUnpaired
                                : other->state != SeriesState::kOpen && now_ > end_time + kReportWaitSeconds;
      if (!is_final) return std::nullopt;
      return make_pairing_error(
          "the positions that arrived with this series may be those of series {}; if this repeats, wait {} s "
          "before the next scan",
          other->number, delay_limit_seconds);
    }
    return Status();
  }

  /// Fails if another acquisition can be that of `series_`, and only a delay has separated the two.
  Verdict check_other_acquisitions(size_t selected_index, bool is_concurrent) const {
    const bool may_be_backlog = !series_.timing.follows_idle_socket;
    if (is_concurrent && !may_be_backlog) return Status();
    const bool is_latency_known = has_paired_series() && !may_be_backlog;
    for (size_t index = 0; index < acquisitions_.size(); ++index) {
      const Acquisition& other = acquisitions_[index];
      const bool is_earlier = index < selected_index;
      const double gap_seconds = get_gap_seconds(series_, other);
      const bool is_near = is_earlier ? gap_seconds < kMaximumStallSeconds
                                      : !is_concurrent && gap_seconds < kEvidenceWaitSeconds;
      if (index == selected_index || other.is_paired || !is_near || !check_counts(series_, other).ok())
        continue;
      const auto is_owner = [&](const LiveSeries* series) {
        return series != &series_ && is_candidate(*series, other);
      };
      if (std::ranges::count_if(all_series_, is_owner) == 1) {
        if (is_latency_known || !is_earlier) continue;
        const LiveSeries& owner = **std::ranges::find_if(all_series_, is_owner);
        if (owner.state < SeriesState::kPaired && precedes_series(owner)) return std::nullopt;
      }
      if (now_ < other.get_last_time().latest + kReportWaitSeconds) return std::nullopt;
      return make_pairing_error(
          "a second acquisition, which no series has taken, may also be that of this series; if this "
          "repeats, "
          "leave a longer gap before the next scan");
    }
    return Status();
  }

  const std::deque<Acquisition>& acquisitions_;
  const LiveSeries& series_;
  const double now_;
  const bool is_source_silent_;
  std::vector<const LiveSeries*> all_series_;
};

}  // namespace

bool is_named_by(const LiveSeries& series, const Acquisition& acquisition) {
  return acquisition.series_number == series.number &&
         get_gap_seconds(series, acquisition) < kMaximumStallSeconds;
}

std::optional<Result<size_t>> find_acquisition(const PairingHistory& history, const LiveSeries& series,
                                               double now) {
  size_t index = 0;
  const Verdict verdict = Pairing(history, series, now).select_acquisition(index);
  if (!verdict) return std::nullopt;
  return verdict->ok() ? Result<size_t>(index) : Result<size_t>(*verdict);
}

}  // namespace lockstep::ptycho
