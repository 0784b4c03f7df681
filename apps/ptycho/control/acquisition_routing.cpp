#include "ptycho/control/acquisition_routing.h"

#include <cmath>

namespace lockstep::ptycho {
namespace {

/// Older acquisitions stay stored, but are no longer paired.
constexpr size_t kMaximumAcquisitionCount = 128;

bool has_claimed(const ActiveScan& scan, const Acquisition& acquisition) {
  return std::ranges::count(scan.get_status().position_stream_names, acquisition.stream_name) > 0;
}

double get_first_unrouted_time(const GatewayReport& report, const Routes& routes) {
  for (const Part& part : report.frames.parts) {
    if (!routes.contains(part.id)) return part.start_time;
  }
  return HUGE_VAL;
}

double get_observed_until_time(const GatewayTable& gateways, const Routes& routes) {
  double time = HUGE_VAL;
  for (const auto& [id, gateway] : gateways) {
    const GatewayReport& report = gateway.report;
    if (report.socket_index != 0 || !report.is_capturing || !gateway.is_reachable()) continue;
    time = std::min({time, report.frames.indexed_until_time, report.positions.indexed_until_time});
    time = std::min(time, get_first_unrouted_time(report, routes));
  }
  return time;
}

std::string get_position_error(const GatewayTable& gateways) {
  for (const auto& [id, gateway] : gateways) {
    if (gateway.is_reachable() && gateway.report.is_capturing && !gateway.report.position_error.empty())
      return gateway.report.position_error;
  }
  return {};
}

/// Returns whether a gateway still adds positions to a stream that an earlier version of `scan` has claimed.
bool is_uploading_claim(const ActiveScan& scan, const GatewayTable& gateways, const Routes& routes) {
  for (const auto& [id, gateway] : gateways) {
    for (const Part& part : gateway.report.positions.parts) {
      if (gateway.is_reachable() && !part.is_stored && has_claimed(scan, {routes.at(part.id).stream_name}))
        return true;
    }
  }
  return false;
}

}  // namespace

void route_acquisitions(const ControllerOptions& options, const GatewayTable& gateways,
                        std::span<ActiveScan* const> scans, ControllerRecord& record) {
  std::vector<Acquisition>& acquisitions = record.acquisitions;
  const double observed_until_time = get_observed_until_time(gateways, record.routes);
  for (const auto& [id, gateway] : gateways) {
    for (const Part& part : gateway.report.positions.parts) {
      Route& route = record.routes[part.id];
      route.is_released |= part.is_stored || (!part.is_open() && part.data.is_empty());
      // After an outage, positions upload faster than frames, and would displace those of earlier series.
      const bool must_wait =
          acquisitions.size() >= kMaximumAcquisitionCount / 2 && part.start_time > observed_until_time;
      if (route.stream_name.empty() && !part.data.is_empty() && !must_wait) {
        route.stream_name = fmt::format("{}/positions/{}", options.pipeline_name, ++record.acquisition_count);
        acquisitions.push_back({route.stream_name, id});
      }
      const auto entry = std::ranges::find(acquisitions, route.stream_name, &Acquisition::stream_name);
      if (entry != acquisitions.end()) entry->part = part;
    }
  }
  for (const ActiveScan* scan : scans) {
    if (!scan->get_status().position_stream_names.empty())
      record_series_ends(scan->get_status(), record.pairing_history);
  }
  std::erase_if(acquisitions, [&](const Acquisition& acquisition) {
    return std::ranges::any_of(scans, [&](const ActiveScan* scan) {
      // A later version checks the samples that an unreachable gateway has added since the claim.
      return has_claimed(*scan, acquisition) && scan->is_saved() && acquisition.part.is_stored &&
             may_belong_to(acquisition, scan->get_status());
    });
  });
  // A gateway that was cut off reports old acquisitions after another has reported new ones.
  const auto get_end_time = [](const Acquisition& acquisition) { return acquisition.part.end_time; };
  while (acquisitions.size() > kMaximumAcquisitionCount)
    acquisitions.erase(std::ranges::min_element(acquisitions, {}, get_end_time));
}

std::optional<Pairing> claim_acquisitions(const ControllerOptions& options, const GatewayTable& gateways,
                                          std::span<ActiveScan* const> scans, const ActiveScan& scan,
                                          ControllerRecord& record, double observed_time) {
  std::vector<Acquisition> unclaimed = record.acquisitions;
  PairingEvidence evidence{.observed_until_time = get_observed_until_time(gateways, record.routes),
                           .history = record.pairing_history,
                           .idle_timeout_seconds = options.idle_timeout_seconds};
  // After an outage, the spool of positions may be further behind than the spool of frames.
  if (evidence.observed_until_time < scan.get_status().end_time) return std::nullopt;
  if (is_uploading_claim(scan, gateways, record.routes)) return std::nullopt;
  for (const ActiveScan* other : scans) {
    if (other->needs_pairing()) evidence.waiting_scans.push_back(&other->get_status());
    std::erase_if(unclaimed,
                  [&](const Acquisition& acquisition) { return has_claimed(*other, acquisition); });
  }
  evidence.acquisitions = unclaimed;
  std::ranges::copy_if(record.acquisitions, std::back_inserter(evidence.claimed_acquisitions),
                       [&](const Acquisition& acquisition) { return has_claimed(scan, acquisition); });
  for (const auto& [id, gateway] : gateways) {
    GatewayCoverage& coverage = evidence.coverage_by_gateway[id];
    if (!options.subscribes) coverage.takeover_time = gateway.takeover_time;
    if (gateway.report.is_capturing && !gateway.is_reachable())
      coverage.unreachable_time = gateway.report.positions.indexed_until_time;
    coverage.first_unrouted_time = get_first_unrouted_time(gateway.report, record.routes);
  }
  const std::string source_error = get_position_error(gateways);
  evidence.has_timed_out = scan.get_idle_seconds(observed_time) >= options.idle_timeout_seconds ||
                           (record.is_stopping && std::isinf(evidence.observed_until_time)) ||
                           (unclaimed.empty() && !source_error.empty()) ||
                           !scan.get_status().position_stream_names.empty();
  std::optional<Pairing> pairing = pair_positions(scan.get_status(), evidence);
  if (!pairing) return std::nullopt;
  if (!pairing->error.empty() && !source_error.empty()) pairing->error += ": " + source_error;
  bool is_stored = true;
  for (const Acquisition& acquisition : unclaimed) {
    const auto route = record.routes.find(acquisition.part.id);
    if (route == record.routes.end() ||
        std::ranges::count(pairing->stream_names, acquisition.stream_name) == 0)
      continue;
    // The positions that an error offers must be complete, unless they are those of a later scan.
    if (!pairing->error.empty() &&
        (acquisition.part.has_series || !may_belong_to(acquisition, scan.get_status())))
      continue;
    route->second.has_ended = true;
    is_stored &= acquisition.part.is_stored || !gateways.at(acquisition.gateway_id).is_reachable();
  }
  if (!is_stored) return std::nullopt;
  record.pairing_history = extend_history(scan.get_status(), evidence, *pairing);
  return pairing;
}

}  // namespace lockstep::ptycho
