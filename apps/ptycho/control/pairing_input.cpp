#include "ptycho/control/pairing_input.h"

namespace lockstep::ptycho {
namespace {

void add_series(SeriesSummary summary, std::vector<Series>& all_series) {
  Extent frames = summary.further_frames;
  for (const auto& [id, own_frames] : summary.frames_by_gateway) frames.merge_extent(own_frames);
  if (frames.is_empty()) return;
  // A sample can precede its frame by the exposure time. A clock error or a backlog lengthens the time
  // between two frames, so the shortest estimate counts.
  double period_seconds = HUGE_VAL;
  for (const auto& [id, own] : summary.frames_by_gateway) {
    const auto period_count = static_cast<double>(own.end_index - own.first_index - 1);
    if (period_count > 0)
      period_seconds = std::min(period_seconds, get_streaming_seconds(own) / period_count);
  }
  all_series.push_back(
      {std::move(summary), frames, kBufferingSeconds + (std::isinf(period_seconds) ? 0 : period_seconds)});
}

/// Returns whether `next` continues `chain` after an interruption of their gateway's connection.
bool is_continuation(const Chain& chain, const Part& next, std::span<const Series> all_series) {
  if (!chain.may_continue() || chain.get_last_part().series != next.series ||
      next.data.first_index < chain.samples.end_index)
    return false;
  if (chain.names_series()) return true;
  // Without a series number, only a single series that lasts through the interruption connects the parts.
  bool is_spanned = false;
  for (const Series& series : all_series) {
    const Extent& frames = series.get_frames(chain.get_gateway_id());
    if (frames.first_time > chain.samples.last_time + series.tolerance_seconds) {
      if (frames.first_time <= next.data.first_time) return false;
    } else {
      is_spanned |= next.data.first_time <= frames.last_time + series.tolerance_seconds;
    }
  }
  return is_spanned;
}

}  // namespace

double get_streaming_seconds(const Extent& extent) {
  const double seconds = extent.last_time - extent.first_time;
  return 2 * extent.pause_seconds > seconds ? seconds - extent.pause_seconds : seconds;
}

SeriesSummary summarize_series(const ScanStatus& scan) {
  const bool has_all_positions =
      scan.result.is_delivered() && !scan.result.frame_counts.rejected_by_reason.contains("no_position");
  const bool has_start =
      std::ranges::any_of(scan.sources, [](const auto& entry) { return entry.second.has_start; });
  SeriesSummary summary{.scan_name = scan.name,
                        .number = scan.series.number,
                        .announced_frame_count = scan.announced_frame_count,
                        .lacks_limits = !has_start && !scan.has_end_message,
                        .assumed_frame_count = has_start ? 0 : scan.previous_frame_count,
                        .is_paired = scan.is_pairing_decided(),
                        .stream_names = scan.position_stream_names,
                        .sample_count = scan.claimed_sample_count,
                        .lacks_positions = scan.position_stream_names.empty()
                                               ? scan.pairing_state == PairingState::kIncomplete
                                               : !has_all_positions};
  for (const auto& [id, source] : scan.sources) {
    if (source.frames.is_empty()) continue;
    (source.socket_index == 0 ? summary.frames_by_gateway[id] : summary.further_frames)
        .merge_extent(source.frames);
  }
  return summary;
}

const Extent& Series::get_frames(GatewayId gateway_id) const {
  const auto entry = frames_by_gateway.find(gateway_id);
  return entry == frames_by_gateway.end() ? frames : entry->second;
}

PairingInput::PairingInput(const PairingEvidence& pairing_evidence) : evidence(pairing_evidence) {
  for (const ScanStatus* scan : evidence.waiting_scans) add_series(summarize_series(*scan), series);
  for (const SeriesSummary& summary : evidence.history.recent_series) {
    if (summary.scan_name.empty() || find_series(summary.scan_name) == nullptr) add_series(summary, series);
  }
  std::ranges::stable_sort(
      series, {}, [](const Series& entry) { return std::pair(entry.frames.first_time, entry.number); });
  std::map<std::string_view, const Series*> owners;
  for (const Series& entry : series) {
    for (const std::string& name : entry.stream_names) owners[name] = &entry;
  }
  std::map<GatewayId, size_t> last_indices;
  for (const Acquisition& acquisition : evidence.acquisitions) {
    const GatewayId id = acquisition.gateway_id;
    if (!last_indices.contains(id) || !is_continuation(chains[last_indices[id]], acquisition.part, series)) {
      last_indices[id] = chains.size();
      chains.emplace_back();
    }
    Chain& chain = chains[last_indices[id]];
    chain.parts.push_back(&acquisition);
    chain.samples.merge_extent(acquisition.part.data);
    chain.received_count += acquisition.part.rising_count;
    if (const auto owner = owners.find(acquisition.stream_name); owner != owners.end())
      chain.owner = owner->second;
  }
}

const Series* PairingInput::find_series(const std::string& scan_name) const {
  const auto entry = std::ranges::find(series, scan_name, &Series::scan_name);
  return entry == series.end() ? nullptr : &*entry;
}

}  // namespace lockstep::ptycho
