#include "ptycho/control/position_pairing.h"

namespace lockstep::ptycho {
namespace {

using Series = ArrivalMatching::Series;
using MatchedChain = ArrivalMatching::MatchedChain;
using Orphan = ArrivalMatching::Orphan;

/// A pause of this length between two series lets a late source catch up.
constexpr double kSuspicionSeconds = 60;
/// The time by which the first frame of a very short series may follow its last sample.
constexpr double kDetectorLatencySeconds = 0.25;
/// The messages of a short backlog arrive within this time.
constexpr double kBacklogSeconds = 0.2;
constexpr size_t kMaximumUnpairedSeriesCount = 64;
constexpr size_t kMaximumRecentSeriesCount = 32;
constexpr size_t kNearestAcquisitionCount = 3;
constexpr char kLastingOrphanWarning[] =
    "the positions were paired by their arrival times, but an earlier series of this length got none, so the "
    "source "
    "may still be a scan late (if it is not, `lockstep pipeline update` restarts the pairing)";

bool has_claimed(const Series& series, const Acquisition& acquisition) {
  return std::ranges::count(series.summary.stream_names, acquisition.stream_name) > 0;
}

bool has_other_claimant(const ArrivalMatching& matching, const Series& series, const Chain& chain) {
  return std::ranges::any_of(matching.get_series(), [&](const Series& other) {
    return &other != &series && std::ranges::any_of(chain.parts, [&](const Acquisition* part) {
      return has_claimed(other, *part);
    });
  });
}

/// The acquisitions of one series, at most one of each gateway.
struct Selection {
  std::vector<const Chain*> chains;
  Pairing pairing;
};

/// Accepts an acquisition without a series number only if the messages allow no second pairing.
class SeriesPairer {
 public:
  SeriesPairer(const ArrivalMatching& matching, const Series& series, bool has_timed_out)
      : matching_(matching),
        evidence_(matching.get_evidence()),
        series_(series),
        frames_(series.get_frames()),
        has_timed_out_(has_timed_out) {}

  std::optional<Pairing> decide_pairing() const {
    std::optional<Selection> selection = select_by_number();
    if (!selection) selection = select_by_time();
    if (!selection) return std::nullopt;
    Pairing& pairing = selection->pairing;
    if (!pairing.error.empty()) return make_failure(pairing.error, pairing.is_absent);
    Extent samples;
    for (const Chain* chain : selection->chains) {
      samples.merge_extent(chain->samples);
      for (const Acquisition* acquisition : chain->parts) {
        pairing.stream_names.push_back(acquisition->stream_name);
        if (acquisition->part.is_stored) pairing.sample_count += acquisition->part.rising_count;
      }
    }
    const bool is_short = samples.end_index < frames_.end_index;
    if (is_short && !has_timed_out_ && std::ranges::all_of(selection->chains, &Chain::may_continue))
      return std::nullopt;
    const uint64_t frame_count = std::max(series_.summary.announced_frame_count, frames_.end_index);
    // Without a start message, further samples may be those of lost frames.
    const bool may_lack_frames =
        series_.summary.lacks_limits || samples.end_index == series_.summary.assumed_frame_count;
    if ((samples.end_index > frame_count && !may_lack_frames) ||
        (is_short && std::ranges::any_of(selection->chains, &Chain::has_end_message))) {
      Pairing failure = make_failure(fmt::format(
          "the series has {} frames, but its acquisition has {} positions", frame_count, samples.end_index));
      // Another gateway may have the last message of a PUSH source.
      failure.is_short = is_short;
      return failure;
    }
    if (omits_claim(pairing.stream_names))
      return make_failure("a part of its positions may be those of another scan");
    return pairing;
  }

 private:
  bool is_claimed_by_other(const Chain& chain) const { return has_other_claimant(matching_, series_, chain); }

  /// Returns whether an earlier version has claimed by its arrival time a stream that is not in
  /// `stream_names`.
  bool omits_claim(const std::vector<std::string>& stream_names) const {
    return std::ranges::any_of(evidence_.acquisitions, [&](const Acquisition& acquisition) {
      return !acquisition.part.has_series && has_claimed(series_, acquisition) &&
             std::ranges::count(stream_names, acquisition.stream_name) == 0;
    });
  }

  Pairing make_failure(std::string error, bool is_absent = false) const {
    std::multimap<double, std::string> names_by_distance;
    for (const Chain& chain : matching_.get_chains()) {
      if (is_claimed_by_other(chain)) continue;
      for (const Acquisition* part : chain.parts)
        names_by_distance.emplace(std::abs(chain.samples.last_time - frames_.last_time), part->stream_name);
    }
    Pairing pairing{.error = std::move(error), .withdraws_claim = omits_claim({}), .is_absent = is_absent};
    for (const auto& [distance, name] : names_by_distance) {
      if (pairing.stream_names.size() < kNearestAcquisitionCount) pairing.stream_names.push_back(name);
    }
    return pairing;
  }

  /// Returns nothing if no acquisition has the series' number.
  std::optional<Selection> select_by_number() const {
    const uint64_t number = series_.summary.number;
    std::map<GatewayId, std::vector<const Chain*>> chains_by_gateway;
    for (const Chain& chain : matching_.get_chains()) {
      if (!chain.names_series() || chain.get_last_part().series.number != number ||
          is_claimed_by_other(chain))
        continue;
      const double distance = series_.interval.get_distance_seconds(chain.samples);
      const auto is_nearer = [&](const Series& other) {
        return other.summary.number == number &&
               other.interval.get_distance_seconds(chain.samples) < distance &&
               (!other.summary.is_paired || other.interval.get_distance_seconds(chain.samples) == 0);
      };
      if (distance <= evidence_.idle_timeout_seconds &&
          std::ranges::none_of(matching_.get_series(), is_nearer))
        chains_by_gateway[chain.get_gateway_id()].push_back(&chain);
    }
    if (chains_by_gateway.empty()) return std::nullopt;
    Selection selection;
    for (auto& [id, chains] : chains_by_gateway) {
      if (chains.size() > 1)
        std::erase_if(chains, [&](const Chain* chain) {
          return !series_.interval.contains(chain->get_gateway_id(), chain->samples);
        });
      if (chains.size() == 1) selection.chains.push_back(chains[0]);
    }
    if (selection.chains.empty())
      selection.pairing.error = fmt::format("several acquisitions have series_id {}", number);
    return selection;
  }

  std::optional<Selection> select_by_time() const {
    Selection selection{.pairing = {.is_by_end_time = true}};
    Pairing& pairing = selection.pairing;
    const bool is_due =
        has_timed_out_ || evidence_.observed_until_time >= series_.interval.get_decision_time();
    bool is_complete = false;
    bool uses_arrival_times = false;
    for (const MatchedChain& chain : matching_.get_chains()) {
      const bool is_reported = matching_.get_coverage(chain.get_gateway_id()).unreachable_time >=
                               series_.interval.get_decision_time();
      uses_arrival_times |= !chain.names_series() && chain.samples.last_time > evidence_.history.restart_time;
      const Coincidence coincidence = matching_.get_coincidence(series_, chain);
      const bool is_concurrent = coincidence == Coincidence::kConcurrent;
      if (coincidence == Coincidence::kNone ||
          !(is_concurrent || (is_due && is_reported) || has_claimed(series_, *chain.parts[0])))
        continue;
      if (std::string rival = describe_rival(chain, coincidence); !rival.empty()) {
        pairing.error = std::move(rival);
        continue;
      }
      selection.chains.push_back(&chain);
      pairing.is_by_end_time &= !is_concurrent;
      is_complete |= is_concurrent && chain.samples.last_time <= evidence_.observed_until_time &&
                     chain.received_count >= frames_.end_index;
    }
    if (!is_due && !is_complete) return std::nullopt;
    add_complement(selection.chains);
    if (!selection.chains.empty()) {
      // The backlog of a gateway that returns later does not put a pairing in doubt.
      if (!pairing.is_by_end_time || !series_.summary.stream_names.empty()) pairing.error.clear();
      const auto covers_frames = [&](const Chain* chain) {
        const auto frames = series_.summary.frames_by_gateway.find(chain->get_gateway_id());
        return frames != series_.summary.frames_by_gateway.end() &&
               chain->samples.first_index <= frames->second.first_index;
      };
      if (pairing.is_by_end_time && std::ranges::none_of(selection.chains, covers_frames))
        pairing.error = "no gateway received both frames of the series and an acquisition that covers them";
      if (!check_orphans(selection)) return std::nullopt;
    } else if (pairing.error.empty()) {
      if (!uses_arrival_times && !has_timed_out_ && series_.summary.stream_names.empty()) return std::nullopt;
      pairing.is_absent = true;
      pairing.error = uses_arrival_times ? "no acquisition arrived together with the series"
                                         : "no positions arrived for the series";
    }
    return selection;
  }

  /// During a handover, two gateways divide the messages of a PUSH source. Adds the chain that has exactly
  /// the samples that one of `chains` lacks.
  void add_complement(std::vector<const Chain*>& chains) const {
    for (const Chain& other : matching_.get_chains()) {
      const auto is_completed = [&](const Chain* chain) {
        Extent samples = chain->samples;
        samples.merge_extent(other.samples);
        return chain->received_count + other.received_count == samples.end_index &&
               samples.end_index >= frames_.end_index && samples.first_index == 0;
      };
      if (!other.names_series() && std::ranges::any_of(chains, is_completed) &&
          std::ranges::count(chains, other.get_gateway_id(), &Chain::get_gateway_id) == 0 &&
          series_.interval.contains(other.get_gateway_id(), other.samples) &&
          series_.interval.get_distance_seconds(other.samples) == 0 && !is_claimed_by_other(other))
        chains.push_back(&other);
    }
  }

  /// Returns why the messages of the chain's gateway give the series or the chain a second partner, if they
  /// do.
  std::string describe_rival(const MatchedChain& chain, Coincidence coincidence) const {
    const GatewayId gateway_id = chain.get_gateway_id();
    const auto has_better_partner = [&](const MatchedChain& other) {
      return other.partner != nullptr && other.partner != &series_ &&
             matching_.get_coincidence(*other.partner, other) > coincidence;
    };
    const bool is_by_end_time = coincidence == Coincidence::kByEndTime;
    const double tolerance = series_.interval.get_tolerance_seconds();
    for (const MatchedChain& other : matching_.get_chains()) {
      // Its last samples may be delayed, or it may be a part of the same backlog.
      const Extent& samples = other.samples;
      const bool spans_end =
          is_by_end_time &&
          ((samples.first_time < frames_.last_time && samples.last_time > frames_.last_time) ||
           (!other.get_last_part().is_open() &&
            std::abs(samples.last_time - chain.samples.last_time) <= kBufferingSeconds));
      if (&other != &chain && other.get_gateway_id() == gateway_id &&
          (matching_.get_coincidence(series_, other) >= coincidence || spans_end) &&
          !has_better_partner(other))
        return "several acquisitions arrived together with the series";
    }
    const auto get_end_distance = [&](const Series& series) {
      return std::abs(series.get_frames().last_time - chain.samples.last_time);
    };
    for (const Series& other : matching_.get_series()) {
      const auto partner = other.partners.find(gateway_id);
      // The chain's last samples may be those of the other series.
      const bool may_own_end =
          other.partners.empty() && 4 * other.get_frames().end_index >= 3 * chain.samples.end_index &&
          get_end_distance(other) <=
              (is_by_end_time ? tolerance : std::min(tolerance, get_end_distance(series_)));
      if (&other != &series_ && (matching_.get_coincidence(other, chain) >= coincidence || may_own_end) &&
          (partner == other.partners.end() || partner->second == &chain ||
           !has_better_partner(*partner->second)))
        return "another series arrived together with the same acquisition";
    }
    if (is_claimed_by_other(chain)) return "another series has got the same acquisition";
    if (!is_by_end_time) return {};
    if (chain.may_be_tail) return "the samples may be the delayed end of the previous acquisition";
    if (chain.samples.last_time + (tolerance - kBufferingSeconds) <
        frames_.first_time - kDetectorLatencySeconds)
      return "the acquisition ended before the series began, so it may be that of the previous scan";
    for (const Series& later : std::span(&series_ + 1, &matching_.get_series().back() + 1)) {
      if (later.get_frames().last_time < chain.samples.last_time && !later.partners.contains(gateway_id) &&
          later.get_frames().first_time - tolerance < chain.samples.first_time &&
          chain.fits_length(later.get_length()))
        return "the last frames arrived late, and the acquisition may be that of a later series";
    }
    for (const Series* earlier = &series_; earlier != matching_.get_series().data();) {
      --earlier;
      const auto partner = earlier->partners.find(gateway_id);
      if ((partner != earlier->partners.end() &&
           matching_.get_coincidence(*earlier, *partner->second) != Coincidence::kNone) ||
          earlier->get_frames().last_time <=
              std::max(chain.connection_time, frames_.first_time - kSuspicionSeconds))
        break;
      if (!earlier->partners.empty() && chain.fits_length(earlier->get_length()))
        return "the acquisition may be a delayed copy of the previous one, which only another gateway has "
               "received";
    }
    return {};
  }

  /// Returns the times of the long pauses before and after the series.
  std::pair<double, double> find_run_limits() const {
    double first_time = frames_.first_time;
    double last_time = frames_.last_time;
    const std::vector<Series>& all_series = matching_.get_series();
    for (size_t index = 0; index < all_series.size(); ++index) {
      const Extent& earlier = all_series[all_series.size() - 1 - index].get_frames();
      if (earlier.last_time > first_time - kSuspicionSeconds)
        first_time = std::min(first_time, earlier.first_time);
      const Extent& later = all_series[index].get_frames();
      if (later.first_time < last_time + kSuspicionSeconds) last_time = std::max(last_time, later.last_time);
    }
    return {first_time - kSuspicionSeconds, last_time + kSuspicionSeconds};
  }

  /// Returns whether the lengths allow that `orphan` takes the place of the series or of its acquisition.
  bool fits_length(const Orphan& orphan, std::span<const Chain* const> chains) const {
    if (!orphan.is_acquisition)
      return std::ranges::any_of(chains, [&](const Chain* chain) { return chain->fits_length(orphan); });
    const uint64_t announced_count = series_.summary.announced_frame_count;
    return (orphan.end_index >= frames_.end_index || orphan.announced_frame_count == 0) &&
           (announced_count == 0 || orphan.end_index <= std::max(announced_count, frames_.end_index));
  }

  /// A series or an acquisition without a partner allows a second pairing, in which one source is a scan
  /// late.
  /// Returns false while the partner of one that has ended may still arrive.
  bool check_orphans(Selection& selection) const {
    Pairing& pairing = selection.pairing;
    const SourceTiming timing = evidence_.history.source_timing;
    const auto [first_time, last_time] = find_run_limits();
    const double tolerance = series_.interval.get_tolerance_seconds();
    // A program that sends the previous scan's samples is late after any pause, and at any speed.
    const bool may_repeat_samples = !evidence_.has_pandabox;
    std::vector<const Orphan*> earlier_orphans;
    std::vector<const Orphan*> later_orphans;
    for (const Orphan& orphan : matching_.get_orphans()) {
      if (!fits_length(orphan, selection.chains)) continue;
      if (orphan.start_time > frames_.first_time && orphan.end_time > frames_.last_time) {
        if (pairing.is_by_end_time && !has_timed_out_ && orphan.has_ended && !orphan.is_certain &&
            orphan.end_time <= series_.interval.get_decision_time())
          return false;
        if (orphan.is_certain && orphan.start_time < last_time) later_orphans.push_back(&orphan);
      } else if (orphan.end_time > first_time || (timing == SourceTiming::kMayBeLate && may_repeat_samples)) {
        earlier_orphans.push_back(&orphan);
      } else if (may_repeat_samples && !orphan.is_acquisition &&
                 orphan.end_time > evidence_.history.on_time_until) {
        pairing.warning = kLastingOrphanWarning;
      }
    }
    const double next_end_time =
        &series_ == &matching_.get_series().back() ? HUGE_VAL : (&series_ + 1)->get_frames().last_time;
    const std::string cause =
        " series or acquisition of this length has no partner, so one source may be a scan late";
    const double duration_seconds = frames_.last_time - frames_.first_time;
    const auto has_same_length = [&](const Orphan* orphan) {
      return orphan->is_isolated && 10 * (std::min(orphan->end_index, frames_.end_index) + 1) >=
                                        9 * std::max(orphan->end_index, frames_.end_index);
    };
    const auto has_same_duration = [&](const Orphan* orphan) {
      return std::abs(orphan->duration_seconds - duration_seconds) <= tolerance;
    };
    const auto may_be_delayed = [](const Extent& extent) {
      return extent.last_time - extent.first_time <= kBacklogSeconds ||
             extent.pause_seconds > kBacklogSeconds;
    };
    for (const Orphan* later : later_orphans) {
      const auto completes_shift = [&](const Orphan* earlier) {
        return earlier->is_acquisition != later->is_acquisition && has_same_length(earlier) &&
               has_same_length(later) && has_same_duration(earlier) && has_same_duration(later);
      };
      const bool is_next = later->start_time <= next_end_time + (later->is_acquisition ? tolerance : 0);
      // Beyond the tolerance, the orphan and its predecessor from the same source must both be backlogs.
      const bool may_be_backlog =
          has_same_length(later) &&
          later->duration_seconds <= std::max(kBacklogSeconds, duration_seconds / 4) &&
          may_be_delayed(later->is_acquisition ? selection.chains[0]->samples : frames_);
      if ((pairing.is_by_end_time && is_next &&
           (may_be_backlog || later->end_time <= frames_.last_time + tolerance)) ||
          std::ranges::any_of(earlier_orphans, completes_shift))
        pairing.error = "a later" + cause;
    }
    for (const Orphan* earlier : earlier_orphans) {
      pairing.warning = "the positions were paired by their arrival times, but an earlier" + cause;
      if (pairing.is_by_end_time ||
          (timing != SourceTiming::kOnTime && (may_repeat_samples || has_same_duration(earlier))))
        pairing.error =
            "an earlier" + cause + " (if none is, `lockstep pipeline update` restarts the pairing)";
    }
    return true;
  }

  const ArrivalMatching& matching_;
  const PairingEvidence& evidence_;
  const Series& series_;
  const Extent& frames_;
  const bool has_timed_out_;
};

/// Keeps the orphans up to the end of `frames` in the history, for as long as they can concern a later
/// series.
void record_orphans(const ArrivalMatching& matching, const Extent& frames, PairingHistory& history) {
  std::vector<UnpairedSeries> entries;
  for (const Orphan& orphan : matching.get_orphans()) {
    const bool is_recent = orphan.end_time > frames.first_time - kSuspicionSeconds;
    const bool stays_in_record =
        orphan.start_time > 0 && (orphan.is_acquisition ? orphan.end_time > history.last_paired_time
                                                        : orphan.start_time > frames.first_time);
    const bool outlasts_pause = history.source_timing == SourceTiming::kMayBeLate ||
                                (!orphan.is_acquisition && !matching.get_evidence().has_pandabox &&
                                 orphan.end_time > history.on_time_until);
    if (stays_in_record || (!is_recent && !outlasts_pause)) continue;
    const auto get_key = [](const UnpairedSeries& entry) {
      return std::tuple(entry.end_index, entry.announced_frame_count, entry.is_acquisition, entry.is_isolated,
                        std::round(entry.duration_seconds));
    };
    const auto position = std::ranges::find(entries, get_key(orphan), get_key);
    UnpairedSeries& entry = position == entries.end()
                                ? entries.emplace_back(static_cast<const UnpairedSeries&>(orphan))
                                : *position;
    entry.end_time = std::max({entry.end_time, orphan.end_time, is_recent ? frames.last_time : 0});
  }
  if (entries.size() > kMaximumUnpairedSeriesCount)
    entries.erase(entries.begin(), entries.end() - kMaximumUnpairedSeriesCount);
  history.unpaired_series = std::move(entries);
}

}  // namespace

std::optional<Pairing> pair_positions(const ArrivalMatching& matching, const Series& series,
                                      bool has_timed_out) {
  return SeriesPairer(matching, series, has_timed_out).decide_pairing();
}

SourceTiming infer_source_timing(const ArrivalMatching& matching, const Series& series,
                                 const Pairing& pairing) {
  if (pairing.error.empty() && (pairing.warning.empty() || pairing.warning == kLastingOrphanWarning))
    return SourceTiming::kOnTime;
  const SourceTiming timing = matching.get_evidence().history.source_timing;
  const auto arrived_with_series = [&](const Chain& chain) {
    return series.interval.contains(chain.get_gateway_id(), chain.samples);
  };
  const bool has_no_positions = pairing.is_absent && series.summary.stream_names.empty() &&
                                std::ranges::none_of(matching.get_chains(), arrived_with_series);
  return timing == SourceTiming::kUnknown && has_no_positions ? SourceTiming::kMayBeLate : timing;
}

std::vector<Acquisition> list_candidate_acquisitions(const ArrivalMatching& matching, const Series& series) {
  std::vector<Acquisition> acquisitions;
  for (const MatchedChain& chain : matching.get_chains()) {
    const bool may_belong =
        chain.names_series()       ? chain.get_last_part().series.number == series.summary.number
        : chain.partner != nullptr ? chain.partner == &series
                                   : series.interval.contains(chain.get_gateway_id(), chain.samples);
    for (const Acquisition* part : chain.parts) {
      if (has_claimed(series, *part) || (may_belong && !has_other_claimant(matching, series, chain)))
        acquisitions.push_back(*part);
    }
  }
  return acquisitions;
}

bool retire_oldest_series(const ArrivalMatching& matching, const std::set<GatewayId>& reading_gateway_ids,
                          const std::set<std::string>& uploading_names, ControllerRecord& record) {
  constexpr size_t kSuccessorCount = 2;
  PairingHistory& history = record.pairing_history;
  const std::vector<Series>& all_series = matching.get_series();
  const auto is_paired = [](const Series& series) { return series.summary.is_paired; };
  const auto oldest = std::ranges::find_if(all_series, is_paired);
  if (static_cast<size_t>(all_series.end() - oldest) <= kSuccessorCount) return false;
  const Extent& frames = oldest->get_frames();
  const double observed_until_time = matching.get_evidence().observed_until_time;
  const bool is_old = observed_until_time > frames.last_time + kSuspicionSeconds;
  const auto may_deliver_copy = [&](GatewayId id) {
    return matching.get_coverage(id).unreachable_time < HUGE_VAL ||
           (!is_old && !oldest->partners.empty() && !oldest->partners.contains(id));
  };
  const bool may_change = !uploading_names.empty() ||
                          std::ranges::any_of(reading_gateway_ids, may_deliver_copy) ||
                          (oldest->summary.lacks_positions && !is_old) ||
                          (oldest->summary.has_warning && !matching.get_orphans().empty()) ||
                          observed_until_time < oldest[kSuccessorCount].interval.get_decision_time() ||
                          !std::all_of(all_series.begin(), oldest + kSuccessorCount + 1, is_paired);
  if (may_change && history.recent_series.size() <= kMaximumRecentSeriesCount) return false;
  // A gateway that has returned is delivering its backlog.
  const auto is_uploading = [&](const Series& series) {
    return uploading_names.contains(series.summary.scan_name);
  };
  if (observed_until_time < oldest->interval.get_decision_time() ||
      std::any_of(oldest, oldest + kSuccessorCount + 1, is_uploading))
    return false;

  // A gateway that was cut off may still report its copy of the acquisition.
  history.last_paired_time = std::max(
      history.last_paired_time, std::min(frames.last_time + kBufferingSeconds,
                                         std::max(frames.last_time, oldest[1].get_frames().first_time)));
  record_orphans(matching, frames, history);
  std::set<std::string> stream_names(oldest->summary.stream_names.begin(),
                                     oldest->summary.stream_names.end());
  for (const auto& [id, chain] : oldest->partners) {
    for (const Acquisition* part : chain->parts) stream_names.insert(part->stream_name);
  }
  // The status of an incomplete scan has these. They would displace the backlog of a gateway that is
  // unreachable, or whose report has expired.
  const auto is_unreachable = [&](GatewayId id) {
    return matching.get_coverage(id).unreachable_time < HUGE_VAL;
  };
  if (oldest->summary.is_incomplete() && (std::ranges::any_of(reading_gateway_ids, is_unreachable) ||
                                          (oldest->summary.frames_by_gateway.size() == 1 &&
                                           record.acquisitions.size() > kMaximumRecentSeriesCount))) {
    for (const Acquisition& entry : list_candidate_acquisitions(matching, *oldest)) {
      const double end_time =
          entry.part.data.last_time + matching.get_coverage(entry.gateway_id).clock_lag_seconds;
      if (entry.part.has_series || end_time <= history.last_paired_time)
        stream_names.insert(entry.stream_name);
    }
  }
  std::erase(history.recent_series, oldest->summary);
  std::erase_if(record.acquisitions,
                [&](const Acquisition& entry) { return stream_names.contains(entry.stream_name); });
  return true;
}

void restart_pairing(ControllerRecord& record) {
  PairingHistory& history = record.pairing_history;
  history.source_timing = SourceTiming::kUnknown;
  history.unpaired_series.clear();
  double time = history.last_paired_time;
  for (const Acquisition& acquisition : record.acquisitions) time = std::max(time, acquisition.part.end_time);
  for (const SeriesSummary& series : history.recent_series) {
    time = std::max(time, series.further_frames.last_time);
    for (const auto& [id, frames] : series.frames_by_gateway) time = std::max(time, frames.last_time);
  }
  // The common clock is an estimate.
  history.restart_time = history.last_paired_time = time + kBufferingSeconds;
}

}  // namespace lockstep::ptycho
