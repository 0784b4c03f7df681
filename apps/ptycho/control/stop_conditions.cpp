#include "ptycho/control/stop_conditions.h"

#include <ranges>

namespace lockstep::ptycho {

bool is_inherited_series_open(const ScanStatus& scan, const GatewayReport& report, const Routes& routes) {
  bool has_peer_source = false;
  for (const auto& [id, source] : scan.sources) {
    if (source.socket_index != report.socket_index) continue;
    if (source.has_ended) return false;
    has_peer_source |= id != report.frames.spool_id;
  }
  const auto ends_series = [&](const Part& part) {
    const auto route = routes.find(part.id);
    if (route != routes.end() && route->second.scan_name != scan.name) return false;
    return part.series != scan.series || (!part.is_open() && part.end != PartEnd::kInterrupted);
  };
  return has_peer_source && !scan.is_sealed && std::ranges::none_of(report.frames.parts, ends_series);
}

bool are_positions_pending(const std::optional<ScanStatus>& newest_scan, const GatewayReport& report,
                           std::span<const Acquisition> acquisitions) {
  const auto lacks_acquisition = [&](const SeriesId& series, double start_time, uint64_t frame_count) {
    const auto is_complete_match = [&](const Part& part) {
      // An earlier acquisition may belong to an earlier series, even if it has the same number.
      return part.data.last_time >= start_time && (!part.has_series || part.series.number == series.number) &&
             (part.end == PartEnd::kEndMessage || part.data.end_index >= frame_count);
    };
    return std::ranges::none_of(report.positions.parts, is_complete_match) &&
           std::ranges::none_of(acquisitions, is_complete_match, &Acquisition::part);
  };
  // A part may consist of an end message.
  for (const Part& part : report.frames.parts | std::views::reverse) {
    if (!part.data.is_empty()) return lacks_acquisition(part.series, part.start_time, part.data.end_index);
  }
  if (!newest_scan || newest_scan->is_pairing_decided() || newest_scan->is_finished()) return false;
  Extent frames;
  for (const auto& [id, source] : newest_scan->sources) frames.merge_extent(source.frames);
  return !frames.is_empty() &&
         lacks_acquisition(newest_scan->series, newest_scan->start_time, frames.end_index);
}

}  // namespace lockstep::ptycho
