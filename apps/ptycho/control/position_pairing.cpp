#include "ptycho/control/position_pairing.h"

namespace lockstep::ptycho {
namespace {

using enum PairingState;
using Chains = std::vector<const Chain*>;

/// A PandABox holds no samples through a pause of this length.
constexpr double kPandaboxCatchUpSeconds = 60;
/// The time that a source needs for a message if it buffers nothing.
constexpr double kLatencySeconds = 0.25;
constexpr size_t kNearestAcquisitionCount = 3;
constexpr char kCountError[] =
    "the numbers of series and acquisitions differ, so one source may be a scan late (if none is, `lockstep "
    "pipeline update` restarts the count)";

/// Interpolates between the first message, which ends with `first_index`, the longest pause and the last
/// message.
double estimate_arrival_time(const Extent& extent, uint64_t first_index, uint64_t index) {
  const auto subtract = [](uint64_t left, uint64_t right) {
    return static_cast<double>(left) - static_cast<double>(right);
  };
  if (extent.pause_seconds > 0 && index >= extent.pause_end_index && index > first_index) {
    return std::lerp(extent.pause_end_time, extent.last_time,
                     subtract(index, extent.pause_end_index) /
                         std::max(1.0, subtract(extent.end_index - 1, extent.pause_end_index)));
  }
  const bool has_pause = extent.pause_seconds > 0 && extent.pause_end_index > first_index;
  return std::lerp(
      extent.first_time, has_pause ? extent.pause_end_time - extent.pause_seconds : extent.last_time,
      subtract(index, first_index) /
          std::max(1.0, subtract((has_pause ? extent.pause_end_index : extent.end_index) - 1, first_index)));
}

/// Lost messages can join the head of one acquisition with the tail of the next. That leaves a pause as long
/// as a scan, which the frames do not have at the same index and time.
bool may_join_two_acquisitions(const Series& series, const Chain& chain) {
  const Extent& frames = series.get_frames(chain.get_gateway_id());
  const Extent& samples = chain.samples;
  const double period_seconds = series.tolerance_seconds - kBufferingSeconds;
  const double streaming_seconds = (samples.last_time - samples.first_time - samples.pause_seconds) *
                                   static_cast<double>(samples.end_index - samples.first_index) /
                                   static_cast<double>(std::max<uint64_t>(1, chain.received_count));
  const double scan_seconds =
      std::min(streaming_seconds, period_seconds * static_cast<double>(samples.end_index));
  const auto [low_index, high_index] = std::minmax(samples.pause_end_index, frames.pause_end_index);
  const uint64_t batch_size = chain.parts[0]->part.first_batch_size;
  const double batch_seconds = static_cast<double>(batch_size) * period_seconds;
  const bool is_shared_pause =
      frames.pause_seconds >= samples.pause_seconds / 2 &&
      high_index - low_index <= batch_size + frames.end_index / 10 &&
      std::abs(samples.pause_end_time - frames.pause_end_time) <= series.tolerance_seconds + batch_seconds;
  return samples.pause_seconds > std::max(scan_seconds, kBufferingSeconds / 2) && !is_shared_pause;
}

/// Returns whether the samples began with the frames of the same indices and ended no later. Only the times
/// of one gateway are compared, so no clock error matters.
bool is_concurrent(const Series& series, const Chain& chain) {
  if (chain.names_series() || !series.frames_by_gateway.contains(chain.get_gateway_id())) return false;
  const Extent& frames = series.get_frames(chain.get_gateway_id());
  const Extent& samples = chain.samples;
  const double tolerance = series.tolerance_seconds;
  const uint64_t first_sample_index = samples.first_index + chain.parts[0]->part.first_batch_size - 1;
  const auto arrived_together = [&](uint64_t index) {
    return std::abs(estimate_arrival_time(samples, first_sample_index, index) -
                    estimate_arrival_time(frames, frames.first_index, index)) <= tolerance;
  };
  if (samples.first_index >= frames.end_index || frames.first_index >= samples.end_index ||
      !arrived_together(std::max(frames.first_index, first_sample_index)) ||
      may_join_two_acquisitions(series, chain))
    return false;
  // Frames can lag behind their samples, or their last ones can be lost.
  return samples.last_time <= frames.last_time + tolerance ||
         (samples.end_index > frames.end_index && arrived_together(frames.end_index - 1));
}

/// Returns whether neither the samples nor the frames arrived at once, as a backlog does.
bool is_streamed(const Series& series, const Chain& chain) {
  return std::min(get_streaming_seconds(chain.samples),
                  get_streaming_seconds(series.get_frames(chain.get_gateway_id()))) >
         series.tolerance_seconds;
}

uint64_t get_frame_count(const Series& series) {
  return std::max(series.announced_frame_count, series.frames.end_index);
}

/// Returns a count for each gateway that has frames of the series.
std::map<GatewayId, int64_t> count_acquisitions(const PairingInput& input, const Series& series) {
  std::map<GatewayId, int64_t> counts;
  for (const auto& [id, frames] : series.frames_by_gateway) {
    counts[id] = std::ranges::count_if(input.chains, [&, gateway_id = id](const Chain& chain) {
      return chain.get_gateway_id() == gateway_id && is_counted_for(input, series, chain);
    });
  }
  return counts;
}

/// A gateway can miss an acquisition, or get several as a backlog, so the lowest positive count is the best.
int64_t estimate_acquisition_count(const PairingInput& input, const Series& series) {
  int64_t estimate = 0;
  for (const auto& [id, count] : count_acquisitions(input, series)) {
    if (count > 0 && (estimate == 0 || count < estimate)) estimate = count;
  }
  return estimate;
}

class SeriesPairer {
 public:
  SeriesPairer(const PairingInput& input, const Series& series, bool has_timed_out)
      : input_(input),
        evidence_(input.evidence),
        series_(series),
        has_timed_out_(has_timed_out),
        is_due_(has_timed_out || evidence_.observed_until_time >= series.get_decision_time()) {}

  std::optional<Pairing> decide_pairing() const {
    std::map<GatewayId, Chains> named_chains = find_named_chains();
    return named_chains.empty() ? pair_by_time() : pair_by_number(std::move(named_chains));
  }

 private:
  /// A repeated series number belongs to the nearest series.
  std::map<GatewayId, Chains> find_named_chains() const {
    std::map<GatewayId, Chains> chains_by_gateway;
    for (const Chain& chain : input_.chains) {
      if (!chain.names_series() || chain.get_last_part().series.number != series_.number ||
          !chain.is_available_to(series_))
        continue;
      const double distance = series_.get_distance_seconds(chain.samples);
      const auto is_nearer = [&](const Series& other) {
        return other.number == series_.number && other.get_distance_seconds(chain.samples) < distance &&
               (!other.is_paired || other.get_distance_seconds(chain.samples) == 0);
      };
      if (distance <= evidence_.idle_timeout_seconds && std::ranges::none_of(input_.series, is_nearer))
        chains_by_gateway[chain.get_gateway_id()].push_back(&chain);
    }
    return chains_by_gateway;
  }

  std::optional<Pairing> pair_by_number(std::map<GatewayId, Chains> chains_by_gateway) const {
    Chains selected;
    for (auto& [id, chains] : chains_by_gateway) {
      if (chains.size() > 1) std::erase_if(chains, [&](const Chain* chain) { return !overlaps(*chain); });
      if (chains.size() == 1) selected.push_back(chains[0]);
    }
    if (selected.empty())
      return make_failure(kRefused, fmt::format("several acquisitions have series_id {}", series_.number));
    return check_length(selected, kPaired);
  }

  std::optional<Pairing> pair_by_time() const {
    Chains streamed_chains;
    Chains short_chains;
    bool is_ambiguous = false;
    bool has_unnamed_chain = false;
    for (const Chain& chain : input_.chains) {
      has_unnamed_chain |= !chain.names_series() && chain.samples.last_time > evidence_.history.restart_time;
      if (chain.owner == &series_) {
        // The gateway was unreachable at the claim, so its part stayed open.
        if (!chain.names_series() && may_join_two_acquisitions(series_, chain))
          return make_failure(kContradicted, "its acquisition continues with positions of another scan");
        streamed_chains.push_back(&chain);
      } else if (chain.owner == nullptr && is_concurrent(series_, chain)) {
        if (is_unique(chain)) {
          (is_streamed(series_, chain) ? streamed_chains : short_chains).push_back(&chain);
        } else {
          is_ambiguous = true;
        }
      }
    }
    const auto is_complete = [&](const Chain* chain) {
      return chain->received_count >= series_.frames.end_index;
    };
    if (!is_due_ && std::ranges::none_of(streamed_chains, is_complete)) return std::nullopt;
    if (!streamed_chains.empty()) return pair_streamed_chains(std::move(streamed_chains), short_chains);
    if (is_ambiguous) return make_failure(kRefused, "several series or acquisitions arrived together");
    if (!short_chains.empty()) return pair_short_chains(short_chains);
    if (!has_unnamed_chain && !has_timed_out_) return std::nullopt;
    return make_failure(kIncomplete, has_unnamed_chain ? "no acquisition arrived together with the series"
                                                       : "no positions arrived for the series");
  }

  std::optional<Pairing> pair_streamed_chains(Chains chains, const Chains& short_chains) const {
    if (series_.stream_names.empty() && may_be_a_scan_late(*chains.front()))
      return make_failure(kRefused, kCountError);
    // Around a handover, a gateway has a short head or tail of the acquisition.
    const Extent samples = chains.front()->samples;
    for (const Chain* chain : short_chains) {
      const Extent& other = chain->samples;
      const bool is_head = other.first_index < samples.first_index && other.end_index < samples.end_index;
      const bool is_tail = other.first_index > samples.first_index && other.end_index > samples.end_index;
      if (is_head || is_tail) chains.push_back(chain);
    }
    std::ranges::sort(chains);
    const bool is_short =
        std::ranges::none_of(chains, [&](const Chain* chain) { return is_streamed(series_, *chain); });
    return check_length(chains, is_short ? kPairedShortSeries : kPaired);
  }

  /// A backlog also arrives within the tolerance, so these must show no trace of any fault.
  std::optional<Pairing> pair_short_chains(const Chains& chains) const {
    if (!evidence_.has_pandabox)
      return make_failure(kIncomplete, "positions without series_id must arrive during a scan of over 1 s");
    const double period_seconds = series_.tolerance_seconds - kBufferingSeconds;
    const auto is_undisturbed = [&](const Chain* chain) {
      const Extent& frames = series_.get_frames(chain->get_gateway_id());
      const double delay_seconds = chain->samples.last_time - frames.last_time;
      const bool has_pause =
          std::max(chain->samples.pause_seconds, frames.pause_seconds) > period_seconds + 2 * kLatencySeconds;
      return chain->received_count == series_.frames.end_index &&
             chain->samples.end_index == series_.frames.end_index &&
             delay_seconds >= -period_seconds - kLatencySeconds &&
             delay_seconds <= (has_pause ? kLatencySeconds : series_.tolerance_seconds);
    };
    if (chains.size() != series_.frames_by_gateway.size() || !std::ranges::all_of(chains, is_undisturbed))
      return make_failure(kIncomplete, "the series or its acquisition was delayed or interrupted");
    const auto has_one_acquisition = [&](const Series& series) {
      return series.frames.last_time <= evidence_.history.restart_time ||
             std::ranges::all_of(count_acquisitions(input_, series),
                                 [](const auto& entry) { return entry.second == 1; });
    };
    const auto is_surplus = [&](const Chain& chain) {
      const auto matches = [&](const Series& series) { return is_concurrent(series, chain); };
      return !chain.names_series() && !chain.get_last_part().is_open() &&
             chain.samples.first_time > series_.get_frames(chain.get_gateway_id()).last_time &&
             chain.samples.last_time < series_.get_decision_time() - kLatencySeconds &&
             std::ranges::none_of(input_.series, matches);
    };
    if (std::ranges::any_of(input_.chains, is_surplus) || !has_one_acquisition(series_) ||
        (&series_ != input_.series.data() &&
         (!has_one_acquisition(*(&series_ - 1)) || has_early_acquisition(*(&series_ - 1)))) ||
        compute_acquisition_deficit(input_, series_) != 0)
      return make_failure(kRefused, kCountError);
    return check_length(chains, kPairedShortSeries);
  }

  /// Returns whether the acquisition that counts for `series` ended too early to be its own. The own one may
  /// then arrive with the next series.
  bool has_early_acquisition(const Series& series) const {
    return std::ranges::any_of(input_.chains, [&](const Chain& chain) {
      return chain.owner == nullptr && is_counted_for(input_, series, chain) &&
             chain.samples.last_time <
                 series.get_frames(chain.get_gateway_id()).last_time - series.tolerance_seconds;
    });
  }

  bool overlaps(const Chain& chain) const {
    const Extent& frames = series_.get_frames(chain.get_gateway_id());
    return chain.samples.first_time >= frames.first_time - series_.tolerance_seconds &&
           chain.samples.last_time <= frames.last_time + series_.tolerance_seconds;
  }

  /// A backlog that arrives during a streamed acquisition does not compete with it.
  bool is_unique(const Chain& chain) const {
    const auto is_competing = [&](const Series& series, const Chain& other) {
      return is_concurrent(series, other) && (is_streamed(series, other) || !is_streamed(series_, chain));
    };
    const auto competes_for_series = [&](const Chain& other) {
      return &other != &chain && other.get_gateway_id() == chain.get_gateway_id() &&
             is_competing(series_, other);
    };
    const auto competes_for_chain = [&](const Series& other) {
      return &other != &series_ && is_competing(other, chain);
    };
    return std::ranges::none_of(input_.chains, competes_for_series) &&
           std::ranges::none_of(input_.series, competes_for_chain);
  }

  /// A source that is exactly one scan late sends the messages of a correct one, except for their number.
  /// That needs two consecutive scans of one length.
  bool may_be_a_scan_late(const Chain& chain) const {
    const int64_t deficit = compute_acquisition_deficit(input_, series_);
    if (deficit == 0) return false;
    const Extent* previous = nullptr;
    if (deficit > 0 && &series_ != input_.series.data()) previous = &(&series_ - 1)->frames;
    for (const Chain* other = input_.chains.data(); deficit < 0 && other != &chain; ++other) {
      if (other->get_gateway_id() == chain.get_gateway_id()) previous = &other->samples;
    }
    if (previous == nullptr) return true;
    const Extent& frames = series_.frames;
    // The last messages of either can be lost.
    const bool has_same_length = 10 * (std::min(previous->end_index, frames.end_index) + 1) >=
                                 9 * std::max(previous->end_index, frames.end_index);
    const bool has_same_timing = std::abs(get_streaming_seconds(*previous) - get_streaming_seconds(frames)) <=
                                     series_.tolerance_seconds &&
                                 frames.first_time < previous->last_time + kPandaboxCatchUpSeconds;
    return has_same_length && (has_same_timing || !evidence_.has_pandabox);
  }

  std::optional<Pairing> check_length(const Chains& chains, PairingState state) const {
    Pairing pairing{state};
    Extent samples;
    for (const Chain* chain : chains) {
      samples.merge_extent(chain->samples);
      for (const Acquisition* acquisition : chain->parts) {
        pairing.stream_names.push_back(acquisition->stream_name);
        if (acquisition->part.is_stored) pairing.sample_count += acquisition->part.rising_count;
      }
    }
    const bool is_short = samples.end_index < series_.frames.end_index;
    // Another gateway may have the last message of a PUSH source.
    if (is_short && !(std::ranges::all_of(chains, &Chain::may_continue) ? has_timed_out_ : is_due_))
      return std::nullopt;
    // Without a start message, further samples may be those of lost frames.
    const bool may_lack_frames = series_.lacks_limits || samples.end_index == series_.assumed_frame_count;
    const bool is_long = samples.end_index > get_frame_count(series_) && !may_lack_frames;
    // A source that knows nothing of the series counts triggers, and may have missed the first ones.
    const auto may_be_shifted = [](const Chain* chain) {
      return !chain->names_series() && chain->has_end_message();
    };
    if (!is_long && !(is_short && std::ranges::any_of(chains, may_be_shifted))) return pairing;
    return make_failure(is_long ? kRefused : kIncomplete,
                        fmt::format("the series has {} frames, but its acquisition has {} positions",
                                    get_frame_count(series_), samples.end_index));
  }

  Pairing make_failure(PairingState state, std::string error) const {
    std::multimap<double, std::string> names_by_distance;
    for (const Chain& chain : input_.chains) {
      if (!chain.is_available_to(series_)) continue;
      for (const Acquisition* part : chain.parts) {
        names_by_distance.emplace(std::abs(chain.samples.last_time - series_.frames.last_time),
                                  part->stream_name);
      }
    }
    Pairing pairing{state, std::move(error)};
    for (const auto& [distance, name] : names_by_distance) {
      if (pairing.stream_names.size() < kNearestAcquisitionCount) pairing.stream_names.push_back(name);
    }
    return pairing;
  }

  const PairingInput& input_;
  const PairingEvidence& evidence_;
  const Series& series_;
  const bool has_timed_out_;
  const bool is_due_;
};

}  // namespace

std::optional<Pairing> pair_positions(const PairingInput& input, const Series& series, bool has_timed_out) {
  return SeriesPairer(input, series, has_timed_out).decide_pairing();
}

bool is_counted_for(const PairingInput& input, const Series& series, const Chain& chain) {
  if (chain.names_series() || chain.owner != nullptr) return !chain.names_series() && chain.owner == &series;
  const auto has_ended_by = [&](const Series& other) {
    return (!chain.get_last_part().is_open() &&
            chain.samples.last_time <=
                other.get_frames(chain.get_gateway_id()).last_time + other.tolerance_seconds) ||
           is_concurrent(other, chain);
  };
  return chain.samples.last_time > input.evidence.history.restart_time && has_ended_by(series) &&
         (&series == input.series.data() ? chain.samples.last_time > input.evidence.history.retired_time
                                         : !has_ended_by(*(&series - 1)));
}

int64_t compute_acquisition_deficit(const PairingInput& input, const Series& series) {
  const PairingHistory& history = input.evidence.history;
  int64_t deficit = 0;
  for (const Series* entry = &series;; --entry) {
    if (!entry->stream_names.empty() || entry->frames.last_time <= history.restart_time) return deficit;
    if (entry == &series || entry->frames.last_time > history.retired_time)
      deficit += 1 - estimate_acquisition_count(input, *entry);
    if (entry == input.series.data() || entry->frames.last_time <= history.retired_time)
      return deficit + history.acquisition_deficit;
  }
}

}  // namespace lockstep::ptycho
