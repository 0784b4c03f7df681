#include "ptycho/control/scan_input.h"

namespace lockstep::ptycho {
namespace {

/// Of two subscribers, the second uploads only if the first turns out to lack frames.
bool waits_for_peer(const ScanStatus& status, const ReportedPart& reported,
                    std::span<const ReportedPart> parts, const Routes& routes) {
  const auto is_uploading_peer = [&](const ReportedPart& peer) {
    return peer.gateway_id != reported.gateway_id && peer.socket_index == reported.socket_index &&
           peer.is_reachable && !peer.part->is_stored && !routes.at(peer.part->id).stream_name.empty();
  };
  const auto is_finished_peer = [&](const auto& entry) {
    return entry.first != reported.gateway_id && entry.second.socket_index == reported.socket_index &&
           (entry.second.has_ended || routes.at(reported.part->id).has_ended) &&
           entry.second.stored_digest != 0;
  };
  return reported.is_subscriber &&
         (std::ranges::any_of(parts, is_uploading_peer) ||
          (reported.part->is_open() && std::ranges::any_of(status.sources, is_finished_peer)));
}

}  // namespace

bool ScanInput::has_socket_ended(const ScanStatus& status, uint32_t socket_index) const {
  return superseded_sockets_.contains(socket_index) ||
         std::ranges::any_of(status.sources, [&](const auto& entry) {
           return entry.second.socket_index == socket_index && entry.second.has_ended;
         });
}

bool ScanInput::has_announced_frames(const ScanStatus& status) const {
  std::map<uint32_t, uint64_t> counts_by_socket;
  for (const auto& [id, source] : status.sources) {
    uint64_t& count = counts_by_socket[source.socket_index];
    count = options_->subscribes ? std::max(count, source.rising_count) : count + source.rising_count;
  }
  uint64_t frame_count = 0;
  for (const auto& [socket_index, count] : counts_by_socket) frame_count += count;
  return frame_count > 0 && frame_count == status.announced_frame_count &&
         std::ranges::any_of(status.sources,
                             [&](const auto& entry) { return entry.second.frames.end_index == frame_count; });
}

bool ScanInput::update_route(ActiveScan& scan, const ReportedPart& reported,
                             std::span<const ReportedPart> parts, Routes& routes) {
  const ScanStatus& status = scan.get_status();
  const Part& part = *reported.part;
  Route& route = routes.at(part.id);
  const bool is_empty = !part.is_open() && part.data.is_empty() && (!part.has_start || status.has_metadata);
  if (route.is_released || part.is_stored ||
      (route.stream_name.empty() && (is_empty || is_stored_by_peer(status, reported)))) {
    route.is_released |= scan.ensure_part_saved(reported.gateway_id, reported.socket_index, part);
    return false;
  }
  if (!scan.accepts_frames()) route.stream_name.clear();
  if (route.stream_name.empty() && waits_for_peer(status, reported, parts, routes)) return true;
  if (scan.accepts_frames()) route.stream_name = status.get_stream_name();
  has_late_part_ |= scan.is_sealing() && reported.is_reachable && !is_stored_by_peer(status, reported);
  return true;
}

Completeness ScanInput::query_gateways(const ScanStatus& status, const GatewayTable& gateways,
                                       ControllerRecord& record) {
  Completeness completeness = Completeness::kComplete;
  for (const auto& [id, gateway] : gateways) {
    // A connection is ordered, so a gateway that has seen the end of the series has all of its share.
    const auto source = status.sources.find(id);
    // A standby that is cut off from the cluster captures without a report.
    const bool may_capture =
        gateway.report.is_capturing ||
        (gateway.report.is_standby && !gateway.report.is_leaving && !has_announced_frames(status));
    if (!may_capture || (source != status.sources.end() && source->second.has_ended)) continue;
    if (query_number_ == 0) query_number_ = ++record.query_number;
    if (gateway.report.answered_query_number >= query_number_) continue;
    if (gateway.is_reachable()) return Completeness::kIncomplete;
    completeness = Completeness::kProvisional;
  }
  return completeness;
}

Completeness ScanInput::update_routes(ActiveScan& scan, std::span<const ReportedPart> parts,
                                      const GatewayTable& gateways, ControllerRecord& record,
                                      double observed_time) {
  const ScanStatus& status = scan.get_status();
  const auto is_capturing = [](const auto& entry) {
    return entry.second.is_reachable() && entry.second.report.is_capturing;
  };
  const bool has_series_ended = has_announced_frames(status) ||
                                scan.get_idle_seconds(observed_time) >= options_->idle_timeout_seconds ||
                                (record.is_stopping && std::ranges::none_of(gateways, is_capturing));
  has_late_part_ = false;
  Completeness completeness = Completeness::kComplete;
  for (const ReportedPart& reported : parts) {
    Route& route = record.routes.at(reported.part->id);
    route.has_ended = has_series_ended || has_socket_ended(status, reported.socket_index);
    if (!update_route(scan, reported, parts, record.routes)) continue;
    if (status.has_all_frames && reported.is_subscriber) continue;
    completeness = std::min(completeness,
                            reported.is_reachable ? Completeness::kIncomplete : Completeness::kProvisional);
  }
  if (status.has_all_frames) return completeness;
  for (uint32_t index = 0; index < options_->socket_count && !has_series_ended && !scan.is_sealing();
       ++index) {
    if (has_socket_ended(status, index)) continue;
    query_number_ = 0;
    return Completeness::kIncomplete;
  }
  return std::min(completeness, query_gateways(status, gateways, record));
}

}  // namespace lockstep::ptycho
