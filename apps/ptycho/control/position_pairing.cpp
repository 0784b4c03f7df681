#include "ptycho/control/position_pairing.h"

#include <cmath>

namespace lockstep::ptycho {
namespace {

/// The difference between the arrivals of a frame and its sample that buffering in the sources explains.
constexpr double kBufferingSeconds = 1;
/// For this time, a series or an acquisition without a partner may mean that one source is a scan late.
constexpr double kSuspicionSeconds = 60;
/// The series of a backlog end within this time of each other.
constexpr double kBacklogSeconds = 0.1;
/// A gateway has read a backlog if its frame period is below this fraction of another gateway's.
constexpr double kBacklogPeriodRatio = 0.75;
constexpr size_t kMaximumUnpairedSeriesCount = 64;
constexpr size_t kMaximumSeriesEndCount = 8;
constexpr size_t kNearestAcquisitionCount = 3;

/// The parts that one gateway has of one acquisition.
struct Chain {
  std::vector<const Acquisition*> parts;
  Extent samples;

  const Part& get_last_part() const { return parts.back()->part; }
  bool names_series() const { return get_last_part().has_series; }
  bool may_continue() const {
    return get_last_part().is_open() || get_last_part().end == PartEnd::kInterrupted;
  }
  /// Returns whether the sample count allows that the acquisition belongs to `series`.
  bool fits_length(const UnpairedSeries& series) const {
    return (samples.end_index >= series.end_index || get_last_part().end != PartEnd::kEndMessage) &&
           (series.announced_frame_count == 0 ||
            samples.end_index <= std::max(series.announced_frame_count, series.end_index));
  }
  /// Extrapolates from the first batch when sample `index` would have arrived on its own.
  double estimate_arrival_time(uint64_t index) const {
    const auto first_index = static_cast<double>(samples.first_index + parts[0]->part.first_batch_size - 1);
    const double period_count = std::max(1.0, static_cast<double>(samples.end_index - 1) - first_index);
    return samples.first_time + (static_cast<double>(index) - first_index) *
                                    (samples.last_time - samples.first_time) / period_count;
  }
  bool spans_restart() const {
    return std::ranges::adjacent_find(parts, [](const Acquisition* earlier, const Acquisition* later) {
             return earlier->part.end_sequence_number < later->part.id.first_sequence_number;
           }) != parts.end();
  }
};

std::map<GatewayId, std::vector<Chain>> join_parts(std::span<const Acquisition> acquisitions) {
  std::map<GatewayId, std::vector<Chain>> chains_by_gateway;
  for (const Acquisition& acquisition : acquisitions) {
    std::vector<Chain>& chains = chains_by_gateway[acquisition.gateway_id];
    const Part& part = acquisition.part;
    if (chains.empty() || !chains.back().may_continue() ||
        chains.back().get_last_part().series != part.series ||
        part.data.first_index < chains.back().samples.end_index) {
      chains.emplace_back();
    }
    chains.back().parts.push_back(&acquisition);
    chains.back().samples.merge_extent(part.data);
  }
  return chains_by_gateway;
}

Extent merge_frame_extents(const ScanStatus& scan) {
  Extent frames;
  for (const auto& [id, source] : scan.sources) frames.merge_extent(source.frames);
  return frames;
}

UnpairedSeries summarize_series(const ScanStatus& scan) {
  return {merge_frame_extents(scan).end_index, scan.announced_frame_count, scan.end_time};
}

bool has_frames(const ScanStatus& scan, GatewayId gateway_id) {
  const auto source = scan.sources.find(gateway_id);
  return source != scan.sources.end() && !source->second.frames.is_empty();
}

double get_frame_period_seconds(const Extent& frames) {
  const uint64_t period_count = std::max<uint64_t>(2, frames.end_index - frames.first_index) - 1;
  return (frames.last_time - frames.first_time) / static_cast<double>(period_count);
}

/// Returns whether another gateway of the first socket knows better when the series ended.
bool has_better_end_time(const ScanStatus& scan, GatewayId gateway_id) {
  const ScanSource& own = scan.sources.at(gateway_id);
  return std::ranges::any_of(scan.sources, [&](const auto& entry) {
    const ScanSource& peer = entry.second;
    // The gateways of a PUSH socket get alternate frames.
    if (peer.socket_index != 0 || peer.frames.is_empty() || peer.frames.end_index + 1 < own.frames.end_index)
      return false;
    const double period_seconds = get_frame_period_seconds(peer.frames);
    const bool has_lost_frames =
        own.has_start && peer.has_start && peer.frames.end_index > own.frames.end_index;
    const bool is_delayed = own.frames.last_time > peer.frames.last_time + kBufferingSeconds + period_seconds;
    const bool has_read_backlog = peer.frames.last_time - peer.frames.first_time > kBufferingSeconds &&
                                  get_frame_period_seconds(own.frames) < kBacklogPeriodRatio * period_seconds;
    return has_lost_frames || is_delayed || has_read_backlog;
  });
}

/// The arrival times of a series, on the clock of one gateway if that has frames of it.
class SeriesInterval {
 public:
  SeriesInterval(const ScanStatus& scan, GatewayId gateway_id) {
    for (const auto& [id, source] : scan.sources) {
      if (!has_frames(scan, gateway_id) || id == gateway_id || source.socket_index != 0)
        frames_.merge_extent(source.frames);
    }
    // A sample can precede its frame by the exposure time.
    tolerance_ = kBufferingSeconds + get_frame_period_seconds(frames_);
  }

  const Extent& get_frames() const { return frames_; }
  /// After this time, no further acquisition or series can compete for the pairing.
  double get_decision_time() const { return frames_.last_time + 2 * tolerance_; }
  double get_distance_seconds(const Extent& samples) const {
    return std::max({0.0, samples.first_time - frames_.last_time, frames_.first_time - samples.last_time});
  }
  bool contains(const Extent& samples) const {
    return samples.first_time >= frames_.first_time - tolerance_ &&
           samples.last_time <= frames_.last_time + tolerance_;
  }
  bool is_concurrent_with(const Chain& chain) const {
    return contains(chain.samples) && chain.samples.last_time - chain.samples.first_time > tolerance_ &&
           frames_.last_time - frames_.first_time > tolerance_ &&
           std::abs(chain.estimate_arrival_time(frames_.first_index) - frames_.first_time) <= tolerance_;
  }
  double get_end_distance_seconds(const Extent& samples) const {
    return std::abs(samples.last_time - frames_.last_time);
  }
  bool ends_with(const Extent& samples) const {
    return contains(samples) && samples.last_time >= frames_.last_time - tolerance_;
  }
  /// Returns whether messages of `other` arrived when the series ended, or were overdue then.
  bool overlaps_end(const Extent& other) const {
    return get_end_distance_seconds(other) <= tolerance_ ||
           (other.first_time < frames_.last_time - kBacklogSeconds && other.last_time > frames_.last_time);
  }

 private:
  Extent frames_;
  double tolerance_ = 0;
};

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
        series_(scan, gateway_id) {}

  /// Returns nothing while later messages can change the result.
  std::optional<Match> find_match() const {
    if (Match match = match_by_number(); match.chain != nullptr || !match.message.empty()) return match;
    if (std::ranges::all_of(chains_, &Chain::names_series) || !has_frames(scan_, gateway_id_)) return Match();
    const auto concurrent = select_chains(
        [&](const Chain& chain) { return !chain.names_series() && series_.is_concurrent_with(chain); });
    if (concurrent.size() > 1) return Match{nullptr, "several acquisitions arrived during the series"};
    if (concurrent.size() == 1) {
      if (fits_later_series(concurrent[0]->samples))
        return Match{nullptr, "the frames arrived late, and a later series fits the same acquisition"};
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
          return interval.ends_with(chains[0]->samples) ||
                 (has_frames(other, gateway_id_) && other.has_end_message &&
                  series_.overlaps_end(interval.get_frames()));
        }))
      return {nullptr, "another series ended together with the same acquisition"};
    if (chains[0]->spans_restart())
      return {nullptr, "the gateway restarted during the acquisition, whose parts may be those of two scans"};
    return check_earlier_input({.chain = chains[0], .is_by_end_time = true});
  }

  Match check_earlier_input(Match match) const {
    if (!follows_unpaired_input(*match.chain)) return match;
    const std::string cause =
        "an earlier series or acquisition of this length has no partner, so one source may be a scan late";
    // A backlog arrives at once, so two streams that were on time and still run together are both live.
    if (!match.is_by_end_time && evidence_.history.source_timing == SourceTiming::kOnTime)
      return {match.chain, "the positions were paired by their arrival times, but " + cause};
    return {nullptr, cause + " (if none is, `lockstep pipeline update` restarts the pairing)"};
  }

  bool follows_unpaired_input(const Chain& candidate) const {
    const Extent& frames = series_.get_frames();
    const auto is_recent = [&](double time) {
      return time > 0 && time > frames.first_time - kSuspicionSeconds && time <= frames.last_time;
    };
    const auto is_unpaired_chain = [&](const Chain& chain) {
      // A gateway that was cut off reports its copies of acquisitions whose series are already paired.
      return chain.samples.first_time > evidence_.history.last_paired_time &&
             is_recent(chain.samples.last_time) && chain.fits_length(summarize_series(scan_)) &&
             !series_.is_concurrent_with(chain) && !series_.ends_with(chain.samples) &&
             !has_other_scan(
                 [&](const auto&, const auto& interval) { return interval.contains(chain.samples); });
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
};

/// Returns whether a gateway has the whole series but no samples from that time. Those of another subscriber
/// may then be its delayed copy of an earlier acquisition.
bool has_gateway_without_samples(const ScanStatus& scan, std::span<const Acquisition> acquisitions) {
  return std::ranges::any_of(scan.sources, [&](const auto& entry) {
    const ScanSource& source = entry.second;
    const SeriesInterval series(scan, entry.first);
    return source.socket_index == 0 && source.has_start && source.has_ended &&
           std::ranges::none_of(acquisitions, [&](const Acquisition& acquisition) {
             return acquisition.gateway_id == entry.first && series.contains(acquisition.part.data);
           });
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
