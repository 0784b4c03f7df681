#include "ptycho/control/position_pairing.h"

#include <cmath>

#include "ptycho/control/arrival_times.h"

namespace lockstep::ptycho {
namespace {

/// For this time, a series or an acquisition without a partner may mean that one source is a scan late.
constexpr double kSuspicionSeconds = 60;
constexpr size_t kMaximumUnpairedSeriesCount = 64;
constexpr size_t kMaximumSeriesEndCount = 8;
constexpr size_t kNearestAcquisitionCount = 3;
constexpr char kRestartError[] =
    "the gateway restarted during the acquisition, whose parts may be those of two scans";

Extent merge_frame_extents(const ScanStatus& scan) {
  Extent frames;
  for (const auto& [id, source] : scan.sources) frames.merge_extent(source.frames);
  return frames;
}

UnpairedSeries summarize_series(const ScanStatus& scan) {
  return {merge_frame_extents(scan).end_index, scan.announced_frame_count, scan.end_time};
}

struct Match {
  const Chain* chain = nullptr;
  std::string message;  ///< A warning, or without `chain` the error.
  bool is_by_end_time = false;
  bool is_absent = false;  ///< No acquisition fits, and none can arrive in time.
};

/// Searches the acquisitions of one gateway.
class ChainMatcher {
 public:
  ChainMatcher(const ScanStatus& scan, const PairingEvidence& evidence, GatewayId gateway_id,
               std::span<const Chain> chains)
      : scan_(scan),
        evidence_(evidence),
        gateway_id_(gateway_id),
        chains_(chains),
        series_(scan, gateway_id),
        coverage_(evidence.coverage_by_gateway.contains(gateway_id)
                      ? evidence.coverage_by_gateway.at(gateway_id)
                      : GatewayCoverage()) {}

  /// Returns nothing while later messages can change the result.
  std::optional<Match> find_match() const {
    if (Match match = match_by_number(); match.chain != nullptr || !match.message.empty()) return match;
    if (std::ranges::all_of(chains_, &Chain::names_series) || !has_frames(scan_, gateway_id_)) return Match();
    const auto concurrent = select_chains(
        [&](const Chain& chain) { return !chain.names_series() && series_.is_concurrent_with(chain); });
    if (concurrent.size() > 1) return Match{nullptr, "several acquisitions arrived during the series"};
    if (concurrent.size() == 1) {
      if (!evidence_.has_timed_out &&
          coverage_.first_unrouted_time <= concurrent[0]->samples.last_time + kBacklogSeconds)
        return {};
      if (fits_later_series(concurrent[0]->samples))
        return Match{nullptr, "the frames arrived late, and a later series fits the same acquisition"};
      if (concurrent[0]->spans_restart() &&
          concurrent[0]->get_last_part().data.first_time > series_.get_frames().last_time)
        return Match{nullptr, kRestartError};
      return check_earlier_input({concurrent[0]});
    }
    if (!evidence_.has_timed_out && evidence_.observed_until_time < series_.get_decision_time()) return {};
    return match_by_end_time();
  }

 private:
  template <typename Predicate>
  std::vector<const Chain*> select_chains(const Predicate& predicate) const {
    std::vector<const Chain*> selected;
    for (const Chain& chain : chains_) {
      if (predicate(chain)) selected.push_back(&chain);
    }
    return selected;
  }

  template <typename Predicate>
  bool has_other_scan(const Predicate& predicate) const {
    return std::ranges::any_of(evidence_.waiting_scans, [&](const ScanStatus* other) {
      return other->name != scan_.name && predicate(*other, SeriesInterval(*other, gateway_id_));
    });
  }

  /// A series whose last frames are delayed seems to last through the acquisition of the next one.
  bool fits_later_series(const Extent& samples) const {
    const double distance_limit = series_.get_end_distance_seconds(samples) + kBacklogSeconds;
    const auto is_nearer = [&](const SeriesEnd& end) {
      return end.scan_name != scan_.name && end.gateway_id == gateway_id_ &&
             end.time >= series_.get_frames().last_time &&
             std::abs(end.time - samples.last_time) <= distance_limit;
    };
    return std::ranges::any_of(evidence_.history.series_ends, is_nearer) ||
           has_other_scan([&](const ScanStatus&, const SeriesInterval& other) {
             // The last frames of the later series may follow its last sample.
             return other.get_frames().first_time > series_.get_frames().first_time &&
                    4 * other.get_frames().end_index >= 3 * samples.end_index &&
                    other.get_end_distance_seconds(samples) <= distance_limit;
           });
  }

  Match match_by_number() const {
    auto chains = select_chains([&](const Chain& chain) {
      const double distance = series_.get_distance_seconds(chain.samples);
      return chain.names_series() && chain.get_last_part().series.number == scan_.series.number &&
             distance <= evidence_.idle_timeout_seconds &&
             !has_other_scan([&](const ScanStatus& other, const SeriesInterval& interval) {
               return other.series.number == scan_.series.number &&
                      interval.get_distance_seconds(chain.samples) < distance;
             });
    });
    if (chains.empty()) return {};
    if (chains.size() > 1)
      std::erase_if(chains, [&](const Chain* chain) { return !series_.contains(chain->samples); });
    if (chains.size() == 1) return {chains[0]};
    return {nullptr, fmt::format("several acquisitions have series_id {}", scan_.series.number)};
  }

  Match match_by_end_time() const {
    if (has_better_end_time(scan_, gateway_id_)) return {};
    const Extent& frames = series_.get_frames();
    const auto chains = select_chains(
        [&](const Chain& chain) { return !chain.names_series() && series_.overlaps_end(chain.samples); });
    // The times are comparable only if the last frame and the last sample have nearly the same index.
    const auto ends_with_series = [&](const Chain* chain) {
      return series_.ends_with(chain->samples) && chain->samples.first_index <= frames.first_index &&
             10 * (frames.end_index + 1) >= 9 * chain->samples.end_index &&
             10 * (chain->samples.end_index + 1) >= 9 * frames.end_index;
    };
    if (std::ranges::none_of(chains, ends_with_series)) return {.is_absent = true};
    if (chains.size() > 1) return {nullptr, "several acquisitions ended together with the series"};
    const auto ends_together = [&](const SeriesEnd& end) {
      return end.scan_name != scan_.name && end.gateway_id == gateway_id_ &&
             std::abs(end.time - chains[0]->samples.last_time) <= kBufferingSeconds;
    };
    if (std::ranges::any_of(evidence_.history.series_ends, ends_together) ||
        has_other_scan([&](const ScanStatus& other, const SeriesInterval& interval) {
          return interval.ends_with(chains[0]->samples) || have_close_ends(scan_, other);
        }))
      return {nullptr, "another series ended together with the same acquisition"};
    if (chains[0]->spans_restart()) return {nullptr, kRestartError};
    if (is_followed_by_backlog(*chains[0]))
      return {nullptr, "several delayed acquisitions arrived at once just after the series"};
    // A gateway knows of no competing series from before its takeover, and may not have reported a later
    // acquisition.
    if (coverage_.takeover_time > chains[0]->samples.last_time - kBufferingSeconds)
      return {.is_absent = true};
    if (coverage_.unreachable_time < series_.get_decision_time()) return {};
    return check_earlier_input({.chain = chains[0], .is_by_end_time = true});
  }

  /// The first acquisition of a backlog may have ended together with the series too.
  bool is_followed_by_backlog(const Chain& candidate) const {
    const auto later = select_chains([&](const Chain& chain) {
      return !chain.names_series() && chain.samples.last_time > candidate.samples.last_time &&
             chain.samples.last_time <= series_.get_decision_time();
    });
    return later.size() > 1 && later[1]->samples.last_time - later[0]->samples.last_time <= kBacklogSeconds;
  }

  Match check_earlier_input(Match match) const {
    if (!follows_unpaired_input(*match.chain)) return match;
    const std::string cause =
        "an earlier series or acquisition of this length has no partner, so one source may be a scan late";
    // A backlog arrives at once, so two streams that were on time and still run together are both live.
    if (!match.is_by_end_time && !begins_in_earlier_series(match.chain->samples) &&
        evidence_.history.source_timing == SourceTiming::kOnTime)
      return {match.chain, "the positions were paired by their arrival times, but " + cause};
    return {nullptr, cause + " (if none is, `lockstep pipeline update` restarts the pairing)"};
  }

  /// Lost messages can join the head of that series' acquisition with the tail of the next.
  bool begins_in_earlier_series(const Extent& samples) const {
    const auto overlaps = [&](double end_time) {
      return samples.first_time <= end_time && end_time <= series_.get_frames().first_time;
    };
    return std::ranges::any_of(evidence_.history.unpaired_series, overlaps, &UnpairedSeries::end_time) ||
           has_other_scan(
               [&](const auto&, const auto& other) { return overlaps(other.get_frames().last_time); });
  }

  /// Limits `last_paired_time`, which may be from a clock that is ahead, by this gateway's end time of the
  /// last paired series.
  double get_last_paired_time() const {
    const PairingHistory& history = evidence_.history;
    for (const SeriesEnd& end : history.series_ends) {
      if (end.gateway_id == gateway_id_ && end.scan_name == history.series_ends.front().scan_name)
        return std::min(history.last_paired_time, end.time + kBufferingSeconds);
    }
    return history.last_paired_time;
  }

  bool follows_unpaired_input(const Chain& candidate) const {
    const Extent& frames = series_.get_frames();
    const auto is_recent = [&](double time) {
      return time > 0 && time > frames.first_time - kSuspicionSeconds && time <= frames.last_time;
    };
    const auto is_unpaired_chain = [&](const Chain& chain) {
      // A gateway that was cut off reports its copies of acquisitions whose series are already paired.
      return chain.samples.first_time > get_last_paired_time() && is_recent(chain.samples.last_time) &&
             chain.fits_length(summarize_series(scan_)) && !series_.is_concurrent_with(chain) &&
             !series_.ends_with(chain.samples) && !has_other_scan([&](const auto&, const auto& interval) {
               return interval.contains(chain.samples);
             });
    };
    const auto is_unpaired_series = [&](const ScanStatus& other, const SeriesInterval& interval) {
      if (!other.position_stream_names.empty()) return false;  // An earlier version has claimed them.
      const auto fits_series = [&](const Acquisition& entry) { return interval.contains(entry.part.data); };
      if (!has_frames(other, gateway_id_) && std::ranges::any_of(evidence_.acquisitions, fits_series))
        return false;
      return is_recent(interval.get_frames().last_time) && candidate.fits_length(summarize_series(other)) &&
             std::ranges::none_of(chains_,
                                  [&](const Chain& chain) { return interval.contains(chain.samples); });
    };
    const auto may_own_candidate = [&](const UnpairedSeries& series) {
      // A later series may have failed first, and its time then hides those of the earlier failures.
      return candidate.fits_length(series) && (evidence_.history.source_timing == SourceTiming::kMayBeLate ||
                                               is_recent(std::min(series.end_time, frames.last_time)));
    };
    return std::ranges::any_of(evidence_.history.unpaired_series, may_own_candidate) ||
           std::ranges::any_of(chains_, is_unpaired_chain) || has_other_scan(is_unpaired_series);
  }

  const ScanStatus& scan_;
  const PairingEvidence& evidence_;
  const GatewayId gateway_id_;
  const std::span<const Chain> chains_;
  const SeriesInterval series_;
  const GatewayCoverage coverage_;
};

/// Returns whether a gateway has the whole series but no samples from that time. Those of another gateway
/// may then be its delayed copy of an earlier acquisition.
bool has_gateway_without_samples(const ScanStatus& scan, std::span<const Acquisition> acquisitions) {
  const Extent frames = merge_frame_extents(scan);
  return std::ranges::any_of(scan.sources, [&](const auto& entry) {
    const ScanSource& source = entry.second;
    const SeriesInterval series(scan, entry.first);
    // The gateways of a PUSH socket get alternate messages, so only one of them has the start message.
    const bool spans_series = !source.frames.is_empty() &&
                              source.frames.first_index <= frames.first_index + 1 &&
                              source.frames.end_index + 1 >= frames.end_index;
    return source.socket_index == 0 && (spans_series || (source.has_start && source.has_ended)) &&
           std::ranges::none_of(acquisitions, [&](const Acquisition& acquisition) {
             return acquisition.gateway_id == entry.first && series.contains(acquisition.part.data);
           });
  });
}

/// Returns whether a gateway without frames of the series has an acquisition that also ends with it, and that
/// is no copy of `samples`.
bool has_competing_acquisition(const ScanStatus& scan, const Extent& samples,
                               std::span<const Acquisition> acquisitions) {
  return std::ranges::any_of(acquisitions, [&](const Acquisition& other) {
    return !has_frames(scan, other.gateway_id) &&
           SeriesInterval(scan, other.gateway_id).ends_with(other.part.data) &&
           std::abs(other.part.data.last_time - samples.last_time) > kBacklogSeconds;
  });
}

Pairing make_failure(std::string error, const Extent& frames, std::span<const Acquisition> acquisitions) {
  std::multimap<double, std::string> names_by_distance;
  for (const Acquisition& acquisition : acquisitions)
    names_by_distance.emplace(std::abs(acquisition.part.data.last_time - frames.last_time),
                              acquisition.stream_name);
  Pairing pairing{.error = std::move(error)};
  for (const auto& [distance, name] : names_by_distance) {
    if (pairing.stream_names.size() < kNearestAcquisitionCount) pairing.stream_names.push_back(name);
  }
  return pairing;
}

}  // namespace

std::optional<Pairing> pair_positions(const ScanStatus& scan, const PairingEvidence& evidence) {
  const Extent frames = merge_frame_extents(scan);
  for (const Acquisition& claimed : evidence.claimed_acquisitions) {
    if (may_belong_to(claimed, scan)) continue;
    return Pairing{
        .error = "the acquisition continued after the series, perhaps with samples of the next scan",
        .stream_names = scan.position_stream_names,
        .withdraws_claim = true};
  }
  Pairing pairing;
  Extent samples;
  bool has_ended = false;
  bool has_end_message = false;
  bool is_by_end_time = true;
  bool is_absent = false;
  std::string error;
  for (const auto& [gateway_id, chains] : join_parts(evidence.acquisitions)) {
    const std::optional<Match> match = ChainMatcher(scan, evidence, gateway_id, chains).find_match();
    if (!match) return std::nullopt;
    if (!match->message.empty()) (match->chain == nullptr ? error : pairing.warning) = match->message;
    is_absent |= match->is_absent;
    if (match->chain == nullptr) continue;
    if (match->is_by_end_time && has_gateway_without_samples(scan, evidence.acquisitions)) {
      error = "only one of the gateways that received the series received an acquisition with it";
      continue;
    }
    if (match->is_by_end_time &&
        has_competing_acquisition(scan, match->chain->samples, evidence.acquisitions)) {
      error = "another gateway received a second acquisition that ended together with the series";
      continue;
    }
    for (const Acquisition* part : match->chain->parts) pairing.stream_names.push_back(part->stream_name);
    samples.merge_extent(match->chain->samples);
    has_end_message |= match->chain->get_last_part().end == PartEnd::kEndMessage;
    is_by_end_time &= match->is_by_end_time;
    has_ended |= !match->chain->may_continue();
  }
  if (samples.is_empty()) {
    if (error.empty() && is_absent) error = "no acquisition arrived together with the series";
    if (error.empty() && !evidence.has_timed_out) return std::nullopt;
    return make_failure(error.empty() ? "no positions arrived for the series" : error, frames,
                        evidence.acquisitions);
  }
  if (is_by_end_time && !error.empty())
    return make_failure("for one of the gateways, " + error, frames, evidence.acquisitions);
  const bool is_short = samples.end_index < frames.end_index;
  if (is_short && !has_ended && !evidence.has_timed_out) return std::nullopt;
  const uint64_t frame_count = std::max(scan.announced_frame_count, frames.end_index);
  if (samples.end_index > frame_count || (is_short && has_end_message)) {
    return make_failure(fmt::format("the series has {} frames, but its acquisition has {} positions",
                                    frame_count, samples.end_index),
                        frames, evidence.acquisitions);
  }
  return pairing;
}

bool may_belong_to(const Acquisition& acquisition, const ScanStatus& scan) {
  return acquisition.part.has_series ||
         SeriesInterval(scan, acquisition.gateway_id).contains(acquisition.part.data);
}

void record_series_ends(const ScanStatus& scan, PairingHistory& history) {
  std::vector<SeriesEnd>& ends = history.series_ends;
  std::erase_if(ends, [&](const SeriesEnd& end) { return end.scan_name == scan.name; });
  for (const auto& [id, source] : scan.sources) {
    if (source.socket_index == 0 && !source.frames.is_empty())
      ends.push_back({scan.name, id, source.frames.last_time});
  }
  std::ranges::sort(ends, std::greater(),
                    [](const SeriesEnd& end) { return std::tie(end.time, end.scan_name, end.gateway_id); });
  ends.resize(std::min(ends.size(), kMaximumSeriesEndCount));
}

PairingHistory extend_history(const ScanStatus& scan, const PairingEvidence& evidence,
                              const Pairing& pairing) {
  PairingHistory history = evidence.history;
  if (pairing.error.empty()) {
    history.source_timing = SourceTiming::kOnTime;
    record_series_ends(scan, history);
    if (pairing.warning.empty()) history.last_paired_time = std::max(history.last_paired_time, scan.end_time);
    return history;
  }
  // A later version that finds no further positions still has those of the earlier ones.
  if (!scan.position_stream_names.empty()) return history;
  const auto arrived_with_series = [&](const Acquisition& acquisition) {
    return SeriesInterval(scan, acquisition.gateway_id).contains(acquisition.part.data);
  };
  if (history.source_timing == SourceTiming::kUnknown &&
      std::ranges::none_of(evidence.acquisitions, arrived_with_series)) {
    history.source_timing = SourceTiming::kMayBeLate;
  }
  std::vector<UnpairedSeries>& entries = history.unpaired_series;
  const UnpairedSeries series = summarize_series(scan);
  const auto entry = std::ranges::find_if(entries, [&](const UnpairedSeries& other) {
    return other.end_index == series.end_index && other.announced_frame_count == series.announced_frame_count;
  });
  if (entry == entries.end()) {
    entries.push_back(series);
  } else {
    entry->end_time = std::max(entry->end_time, series.end_time);
  }
  if (entries.size() > kMaximumUnpairedSeriesCount)
    entries.erase(std::ranges::min_element(entries, {}, &UnpairedSeries::end_time));
  return history;
}

}  // namespace lockstep::ptycho
