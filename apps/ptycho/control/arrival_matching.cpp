#include "ptycho/control/arrival_matching.h"

namespace lockstep::ptycho {

SeriesSummary summarize_series(const ScanStatus& scan) {
  const bool has_all_positions =
      scan.result.is_delivered && !scan.result.frame_counts.rejected_by_reason.contains("no_position");
  const bool has_start =
      std::ranges::any_of(scan.sources, [](const auto& entry) { return entry.second.has_start; });
  SeriesSummary summary{
      .scan_name = scan.name,
      .number = scan.series.number,
      .announced_frame_count = scan.announced_frame_count,
      .has_ended = scan.seal_time > 0,
      .lacks_limits = !has_start && !scan.has_end_message,
      .assumed_frame_count = has_start ? 0 : scan.previous_frame_count,
      .is_paired = scan.is_paired,
      .stream_names = scan.position_stream_names,
      .sample_count = scan.claimed_sample_count,
      .has_warning = !scan.pairing_warning.empty(),
      .lacks_positions = scan.position_stream_names.empty() ? scan.lacks_acquisition : !has_all_positions};
  for (const auto& [id, source] : scan.sources) {
    if (source.frames.is_empty()) continue;
    (source.socket_index == 0 ? summary.frames_by_gateway[id] : summary.further_frames)
        .merge_extent(source.frames);
  }
  return summary;
}

ArrivalMatching::ArrivalMatching(const PairingEvidence& evidence) : evidence_(evidence) {
  for (const ScanStatus* scan : evidence.waiting_scans) add_series(summarize_series(*scan));
  for (const SeriesSummary& summary : evidence.history.recent_series) {
    if (summary.scan_name.empty() || find_series(summary.scan_name) == nullptr) add_series(summary);
  }
  std::ranges::stable_sort(series_, {}, [](const Series& series) {
    return std::pair(series.get_frames().first_time, series.summary.number);
  });
  join_parts();
  for (MatchedChain& chain : chains_) {
    for (const Series& series : series_)
      chain.coincidences.push_back(chain.names_series() ? Coincidence::kNone
                                                        : series.interval.compare_arrivals(chain));
  }
  match_chains(Coincidence::kConcurrent);
  match_chains(Coincidence::kByEndTime);
  match_copies();
  find_orphans();
}

const ArrivalMatching::Series* ArrivalMatching::find_series(const std::string& scan_name) const {
  const auto series = std::ranges::find_if(
      series_, [&](const Series& entry) { return entry.summary.scan_name == scan_name; });
  return series == series_.end() ? nullptr : &*series;
}

GatewayCoverage ArrivalMatching::get_coverage(GatewayId gateway_id) const {
  const auto entry = evidence_.coverage_by_gateway.find(gateway_id);
  return entry == evidence_.coverage_by_gateway.end() ? GatewayCoverage() : entry->second;
}

void ArrivalMatching::add_series(SeriesSummary summary) {
  std::map<GatewayId, Extent> frames_by_gateway = summary.frames_by_gateway;
  if (frames_by_gateway.empty() && summary.further_frames.is_empty()) return;
  if (frames_by_gateway.empty()) frames_by_gateway[0] = {};
  for (auto& [id, frames] : frames_by_gateway) {
    frames.merge_extent(summary.further_frames);
    frames = shift_times(frames, get_coverage(id).clock_lag_seconds);
  }
  series_.push_back({std::move(summary), SeriesInterval(std::move(frames_by_gateway))});
}

void ArrivalMatching::join_parts() {
  std::map<GatewayId, size_t> last_indices;
  for (const Acquisition& acquisition : evidence_.acquisitions) {
    const GatewayId id = acquisition.gateway_id;
    const double lag_seconds = get_coverage(id).clock_lag_seconds;
    const Extent samples = shift_times(acquisition.part.data, lag_seconds);
    const Chain* previous = last_indices.contains(id) ? &chains_[last_indices[id]] : nullptr;
    const bool continues_indices = previous != nullptr && previous->may_continue() &&
                                   previous->get_last_part().series == acquisition.part.series &&
                                   samples.first_index >= previous->samples.end_index;
    // Without a series number, only a single series that lasts through the interruption connects the parts.
    const auto spans_interruption = [&](const Series& series) {
      return series.interval.contains(
          id, {.first_time = previous->samples.last_time, .last_time = samples.first_time});
    };
    const auto begins_in_interruption = [&](const Series& series) {
      const double time = series.get_frames().first_time;
      return previous->samples.last_time + series.interval.get_tolerance_seconds() < time &&
             time <= samples.first_time;
    };
    if (!continues_indices ||
        (!previous->names_series() && (std::ranges::none_of(series_, spans_interruption) ||
                                       std::ranges::any_of(series_, begins_in_interruption)))) {
      last_indices[id] = chains_.size();
      chains_.emplace_back().connection_time = acquisition.connection_time + lag_seconds;
      chains_.back().may_be_tail = continues_indices;
    }
    Chain& chain = chains_[last_indices[id]];
    chain.parts.push_back(&acquisition);
    chain.samples.merge_extent(samples);
    chain.received_count += acquisition.part.rising_count;
  }
}

void ArrivalMatching::match_chains(Coincidence coincidence) {
  for (Series& series : series_) {
    for (MatchedChain& chain : chains_) {
      if (chain.partner == nullptr && get_coincidence(series, chain) == coincidence &&
          chain.fits_length(series.get_length()) &&
          series.partners.try_emplace(chain.get_gateway_id(), &chain).second)
        chain.partner = &series;
    }
  }
}

void ArrivalMatching::match_copies() {
  // A connection keeps the order of the acquisitions.
  std::map<GatewayId, size_t> next_indices;
  for (MatchedChain& chain : chains_) {
    size_t& next_index = next_indices[chain.get_gateway_id()];
    for (Series& series : std::span(series_).subspan(next_index)) {
      if (chain.partner != nullptr || chain.names_series() ||
          series.get_frames().first_time > chain.samples.first_time + series.interval.get_tolerance_seconds())
        break;
      if (!series.partners.empty() &&
          series.get_frames().last_time + kBufferingSeconds > chain.connection_time &&
          chain.fits_length(series.get_length()) &&
          series.partners.try_emplace(chain.get_gateway_id(), &chain).second)
        chain.partner = &series;
    }
    if (chain.partner != nullptr) next_index = chain.partner - series_.data() + 1;
  }
}

void ArrivalMatching::find_orphans() {
  const PairingHistory& history = evidence_.history;
  for (const UnpairedSeries& entry : history.unpaired_series) orphans_.push_back({entry, 0, true, true});
  const auto have_overlap = [](const Series& series, const Chain& chain) {
    return series.interval.get_distance_seconds(chain.samples) == 0 ||
           series.interval.contains(chain.get_gateway_id(), chain.samples);
  };
  for (const Series& series : series_) {
    const Extent& frames = series.get_frames();
    if (!series.partners.empty() || !series.summary.stream_names.empty() ||
        frames.last_time <= history.restart_time)
      continue;
    const bool is_isolated = std::ranges::none_of(chains_, [&](const MatchedChain& chain) {
      return chain.partner == nullptr && have_overlap(series, chain);
    });
    orphans_.push_back(
        {{frames.end_index, series.summary.announced_frame_count, frames.last_time,
          frames.last_time - frames.first_time, false, is_isolated},
         frames.first_time,
         series.summary.has_ended,
         series.summary.has_ended && series.interval.get_decision_time() <= evidence_.observed_until_time});
  }
  for (const MatchedChain& chain : chains_) {
    const Extent& samples = chain.samples;
    if (chain.partner != nullptr || chain.names_series() || samples.last_time <= history.last_paired_time)
      continue;
    const bool is_isolated = std::ranges::none_of(series_, [&](const Series& series) {
      return series.partners.empty() && have_overlap(series, chain);
    });
    orphans_.push_back({{samples.end_index, chain.has_end_message() ? samples.end_index : 0,
                         samples.last_time, samples.last_time - samples.first_time, true, is_isolated},
                        samples.first_time,
                        !chain.get_last_part().is_open(),
                        !chain.get_last_part().is_open() &&
                            samples.last_time + 2 * kBufferingSeconds <= evidence_.observed_until_time});
  }
}

}  // namespace lockstep::ptycho
