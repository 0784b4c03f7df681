#include "ptycho/control/arrival_times.h"

namespace lockstep::ptycho {
namespace {

/// A gateway has read a backlog if its frame period is below this fraction of another gateway's.
constexpr double kBacklogPeriodRatio = 0.75;

}  // namespace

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

bool has_frames(const ScanStatus& scan, GatewayId gateway_id) {
  const auto source = scan.sources.find(gateway_id);
  return source != scan.sources.end() && !source->second.frames.is_empty();
}

double get_frame_period_seconds(const Extent& frames) {
  const uint64_t period_count = std::max<uint64_t>(2, frames.end_index - frames.first_index) - 1;
  return (frames.last_time - frames.first_time) / static_cast<double>(period_count);
}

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

bool have_close_ends(const ScanStatus& scan, const ScanStatus& other) {
  return other.has_end_message && std::ranges::any_of(scan.sources, [&](const auto& entry) {
           const GatewayId id = entry.first;
           return entry.second.socket_index == 0 && has_frames(scan, id) && has_frames(other, id) &&
                  SeriesInterval(scan, id).overlaps_end(SeriesInterval(other, id).get_frames());
         });
}

}  // namespace lockstep::ptycho
