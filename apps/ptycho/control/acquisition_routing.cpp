#include "ptycho/control/acquisition_routing.h"

#include <memory>

#include "ptycho/control/scan_selection.h"

namespace lockstep::ptycho {
namespace {

using Series = ArrivalMatching::Series;

/// Older acquisitions stay stored, but are no longer paired.
constexpr size_t kMaximumAcquisitionCount = 160;
/// With this many, the positions that arrived after the latest routed frames wait in their spool.
constexpr size_t kBacklogAcquisitionCount = 64;
/// This many consecutive late reports show that a gateway's clock was set back.
constexpr uint32_t kMaximumLateReportCount = 3;

double get_first_unrouted_time(const GatewayReport& report, const Routes& routes) {
  for (const Part& part : report.frames.parts) {
    if (!routes.contains(part.id)) return part.start_time;
  }
  return HUGE_VAL;
}

std::string get_position_error(const GatewayTable& gateways) {
  for (const auto& [id, gateway] : gateways) {
    if (gateway.is_reachable() && gateway.report.is_capturing && !gateway.report.position_error.empty())
      return gateway.report.position_error;
  }
  return {};
}

bool has_idle_timeout_passed(const PairingEvidence& evidence, const Series& series) {
  return !std::isinf(evidence.observed_until_time) &&
         evidence.observed_until_time >= series.get_frames().last_time + evidence.idle_timeout_seconds;
}

/// Returns whether an unreachable gateway may have the positions of a series that ended at `end_time`.
bool may_hold_positions(const PairingEvidence& evidence, double end_time) {
  return std::ranges::any_of(evidence.coverage_by_gateway, [&](const auto& entry) {
    return entry.second.unreachable_time < end_time + evidence.idle_timeout_seconds;
  });
}

/// Keeps in the scan's status what its pairing needs after the series is retired.
void retain_evidence(const ArrivalMatching& matching, ActiveScan& scan) {
  const ScanStatus& status = scan.get_status();
  const Series* series = matching.find_series(status.name);
  if (series == nullptr || !status.is_paired) return;
  const PairingEvidence& evidence = matching.get_evidence();
  const bool is_unreported =
      status.has_pending_positions && evidence.observed_until_time < series->interval.get_decision_time();
  scan.set_pending_positions(series->summary.is_incomplete() &&
                             (is_unreported || may_hold_positions(evidence, series->get_frames().last_time)));
  // A gateway whose report has expired can still return with the missing positions.
  if (status.has_pending_positions || (status.is_finished && series->summary.is_incomplete())) {
    scan.set_acquisitions(list_candidate_acquisitions(matching, *series));
  } else if (!status.is_provisional) {
    scan.set_acquisitions({});
  }
}

}  // namespace

void AcquisitionRouter::measure_clocks(const GatewayReports& reports, double now) {
  for (const auto& [id, report] : reports) {
    // The first report that a controller sees can have any age.
    const auto known = gateways_.find(id);
    if (report.socket_index != 0 || report.publication_time == 0 || known == gateways_.end() ||
        known->second.report.revision == report.revision)
      continue;
    double& offset = clock_offsets_.try_emplace(id, -HUGE_VAL).first->second;
    const double sample = report.publication_time - now;
    uint32_t& late_count = late_report_counts_[id];
    late_count = sample < offset - kClockToleranceSeconds ? late_count + 1 : 0;
    offset = late_count >= kMaximumLateReportCount ? sample : std::max(offset, sample);
  }
}

double AcquisitionRouter::get_clock_lag_seconds(GatewayId gateway_id) const {
  const auto own = clock_offsets_.find(gateway_id);
  if (own == clock_offsets_.end()) return 0;
  double lag_seconds = 0;
  for (const auto& [id, offset] : clock_offsets_) lag_seconds = std::max(lag_seconds, offset - own->second);
  return lag_seconds;
}

double AcquisitionRouter::get_observed_until_time() const {
  double time = HUGE_VAL;
  for (const auto& [id, gateway] : gateways_) {
    const GatewayReport& report = gateway.report;
    if (report.socket_index != 0 || !gateway.is_reachable()) continue;
    double own_time = get_first_unrouted_time(report, record_.routes);
    if (report.is_capturing)
      own_time = std::min({own_time, report.frames.indexed_until_time, report.positions.indexed_until_time});
    time = std::min(time, own_time + get_clock_lag_seconds(id));
  }
  return time;
}

void AcquisitionRouter::route_acquisitions() {
  std::vector<Acquisition>& acquisitions = record_.acquisitions;
  const double observed_until_time = get_observed_until_time();
  for (const auto& [id, gateway] : gateways_) {
    for (const Part& part : gateway.report.positions.parts) {
      Route& route = record_.routes[part.id];
      route.is_released |= part.is_stored || (!part.is_open() && part.data.is_empty());
      // After an outage, positions upload faster than frames, and would displace those of earlier series.
      const bool must_wait =
          acquisitions.size() >= kBacklogAcquisitionCount && part.start_time > observed_until_time;
      if (route.stream_name.empty() && !part.data.is_empty() && !must_wait) {
        route.stream_name =
            fmt::format("{}/positions/{}", options_.pipeline_name, ++record_.acquisition_count);
        const double connection_time =
            std::max(gateway.report.start_time, options_.subscribes ? 0 : gateway.takeover_time);
        acquisitions.push_back(
            {route.stream_name, id, part, connection_time <= part.start_time ? connection_time : 0});
      }
      const auto entry = std::ranges::find(acquisitions, route.stream_name, &Acquisition::stream_name);
      if (entry != acquisitions.end()) entry->part = part;
    }
  }
  // A gateway that was cut off reports old acquisitions after another has reported new ones.
  const auto get_end_time = [](const Acquisition& acquisition) { return acquisition.part.end_time; };
  while (acquisitions.size() > kMaximumAcquisitionCount)
    acquisitions.erase(std::ranges::min_element(acquisitions, {}, get_end_time));
}

PairingEvidence AcquisitionRouter::collect_evidence(std::span<ActiveScan* const> scans) const {
  PairingEvidence evidence{.acquisitions = record_.acquisitions,
                           .observed_until_time = get_observed_until_time(),
                           .history = record_.pairing_history,
                           .idle_timeout_seconds = options_.idle_timeout_seconds,
                           .has_pandabox = options_.has_pandabox};
  for (const ActiveScan* scan : scans) {
    if (scan->needs_pairing()) evidence.waiting_scans.push_back(&scan->get_status());
  }
  for (const auto& [id, offset] : clock_offsets_)
    evidence.coverage_by_gateway[id] = {get_clock_lag_seconds(id)};
  for (const auto& [id, gateway] : gateways_) {
    if (gateway.report.socket_index != 0 || !gateway.report.may_hold_messages() || gateway.is_reachable())
      continue;
    GatewayCoverage& coverage = evidence.coverage_by_gateway[id];
    coverage.unreachable_time = gateway.report.positions.indexed_until_time + coverage.clock_lag_seconds;
  }
  return evidence;
}

void AcquisitionRouter::record_series(const ScanStatus& status, bool is_new_decision) {
  PairingHistory& history = record_.pairing_history;
  const auto entry = std::ranges::find(history.recent_series, status.name, &SeriesSummary::scan_name);
  if (entry != history.recent_series.end()) {
    *entry = summarize_series(status);
    return;
  }
  // The previous controller may have saved the decision in the scan's status, but not in its record.
  const auto is_recent = [&](const auto& source) {
    return source.second.frames.is_empty() || source.second.frames.last_time > history.last_paired_time;
  };
  if (is_new_decision || (status.is_paired && std::ranges::all_of(status.sources, is_recent)))
    history.recent_series.push_back(summarize_series(status));
}

void AcquisitionRouter::restore_series(const ScanStatus& status, const PairingEvidence& evidence) {
  std::vector<SeriesSummary>& recent_series = record_.pairing_history.recent_series;
  if (status.is_paired) {
    if (!status.has_pending_positions ||
        may_hold_positions(evidence, status.end_time + kClockToleranceSeconds) ||
        evidence.observed_until_time < status.start_time - kClockToleranceSeconds)
      return;
    if (std::ranges::count(recent_series, status.name, &SeriesSummary::scan_name) == 0)
      recent_series.push_back(summarize_series(status));
  }
  std::vector<Acquisition>& acquisitions = record_.acquisitions;
  for (const Acquisition& retained : status.acquisitions) {
    if (std::ranges::count(acquisitions, retained.stream_name, &Acquisition::stream_name) > 0) continue;
    const auto is_later = [&](const Acquisition& other) {
      return other.gateway_id == retained.gateway_id && other.part.id > retained.part.id;
    };
    acquisitions.insert(std::ranges::find_if(acquisitions, is_later), retained);
  }
}

void AcquisitionRouter::handle_deleted_scan(const std::string& scan_name) {
  for (SeriesSummary& series : record_.pairing_history.recent_series) {
    if (series.scan_name != scan_name) continue;
    series.scan_name.clear();
    series.is_paired = true;
  }
}

bool AcquisitionRouter::ensure_parts_stored(const ArrivalMatching& matching, const Series& series,
                                            const Pairing& pairing) {
  bool is_stored = true;
  for (const Chain& chain : matching.get_chains()) {
    // The positions that an error offers must be complete, unless they are those of a later scan.
    if (!pairing.error.empty() &&
        (chain.names_series() || !series.interval.contains(chain.get_gateway_id(), chain.samples)))
      continue;
    for (const Acquisition* acquisition : chain.parts) {
      const auto route = record_.routes.find(acquisition->part.id);
      if (route == record_.routes.end() ||
          std::ranges::count(pairing.stream_names, acquisition->stream_name) == 0)
        continue;
      route->second.has_ended = true;
      is_stored &= acquisition->part.is_stored || !gateways_.at(acquisition->gateway_id).is_reachable();
    }
  }
  return is_stored;
}

std::optional<Pairing> AcquisitionRouter::claim_acquisitions(const ArrivalMatching& matching,
                                                             const ActiveScan& scan, double observed_time) {
  const PairingEvidence& evidence = matching.get_evidence();
  const Series* series = matching.find_series(scan.get_status().name);
  if (series == nullptr) return Pairing{.error = "the arrival times of the frames are unknown"};
  // After an outage, the spool of positions may be further behind than the spool of frames.
  if (evidence.observed_until_time < series->get_frames().last_time) return std::nullopt;
  const bool has_timed_out = scan.get_idle_seconds(observed_time) >= options_.idle_timeout_seconds ||
                             has_idle_timeout_passed(evidence, *series) ||
                             (record_.is_stopping && std::isinf(evidence.observed_until_time));
  std::optional<Pairing> pairing = pair_positions(matching, *series, has_timed_out);
  if (!pairing || !ensure_parts_stored(matching, *series, *pairing)) return std::nullopt;
  const std::string source_error = get_position_error(gateways_);
  if (!pairing->error.empty() && !source_error.empty()) pairing->error += ": " + source_error;
  PairingHistory& history = record_.pairing_history;
  history.source_timing = infer_source_timing(matching, *series, *pairing);
  if (pairing->error.empty() && pairing->warning.empty())
    history.on_time_until = std::max(history.on_time_until, series->get_frames().last_time);
  return pairing;
}

std::vector<std::string> AcquisitionRouter::find_changed_pairings(const ArrivalMatching& matching) {
  const PairingEvidence& evidence = matching.get_evidence();
  provisional_scan_names_.clear();
  uploading_scan_names_.clear();
  for (const auto& orphan : matching.get_orphans())
    record_.is_pairing |= orphan.has_ended && !orphan.is_certain;
  std::vector<std::string> changed_names;
  for (const Series& series : matching.get_series()) {
    const SeriesSummary& decision = series.summary;
    if (!decision.is_paired || decision.scan_name.empty() ||
        (decision.stream_names.empty() && !decision.lacks_positions))
      continue;
    const std::optional<Pairing> pairing =
        pair_positions(matching, series, has_idle_timeout_passed(evidence, series));
    record_.is_pairing |= !pairing;
    const bool has_new_candidate =
        pairing && decision.stream_names.empty() && !pairing->is_absent && !pairing->is_short;
    if (pairing && (has_new_candidate || pairing->error.empty() || pairing->withdraws_claim)) {
      const bool has_changed = has_new_candidate || pairing->withdraws_claim ||
                               (!decision.has_warning && !pairing->warning.empty()) ||
                               (decision.lacks_positions && pairing->sample_count > decision.sample_count);
      const bool is_uploading =
          (has_changed || decision.lacks_positions) && !ensure_parts_stored(matching, series, *pairing);
      if (has_changed && !is_uploading) changed_names.push_back(decision.scan_name);
      if (has_changed || is_uploading) uploading_scan_names_.insert(decision.scan_name);
    }
    if (decision.lacks_positions && (!pairing || may_hold_positions(evidence, series.get_frames().last_time)))
      provisional_scan_names_.insert(decision.scan_name);
  }
  provisional_scan_names_.insert(uploading_scan_names_.begin(), uploading_scan_names_.end());
  return changed_names;
}

std::vector<std::string> AcquisitionRouter::pair_scans(
    std::span<ActiveScan* const> scans, double observed_time,
    const std::function<bool(const ScanStatus&)>& is_selected) {
  for (const ActiveScan* scan : scans) record_series(scan->get_status(), false);
  PairingEvidence evidence = collect_evidence(scans);
  for (const ActiveScan* scan : scans) restore_series(scan->get_status(), evidence);
  evidence = collect_evidence(scans);
  auto matching = std::make_unique<ArrivalMatching>(evidence);
  record_.is_pairing = false;
  for (ActiveScan* scan : scans) {
    if (!scan->needs_pairing() || scan->get_status().seal_time == 0) continue;
    const std::optional<Pairing> pairing = claim_acquisitions(*matching, *scan, observed_time);
    record_.is_pairing |= !pairing;
    if (!pairing) continue;
    scan->apply_pairing(*pairing, is_selected(scan->get_status()));
    record_series(scan->get_status(), true);
    evidence = collect_evidence(scans);
    matching = std::make_unique<ArrivalMatching>(evidence);
  }
  std::vector<std::string> changed_names = find_changed_pairings(*matching);
  std::set<GatewayId> reading_gateway_ids;
  for (const auto& [id, gateway] : gateways_) {
    if (gateway.report.socket_index == 0 && gateway.report.may_hold_messages())
      reading_gateway_ids.insert(id);
  }
  for (ActiveScan* scan : scans) retain_evidence(*matching, *scan);
  while (retire_oldest_series(*matching, reading_gateway_ids, uploading_scan_names_, record_)) {
    evidence = collect_evidence(scans);
    matching = std::make_unique<ArrivalMatching>(evidence);
  }
  for (ActiveScan* scan : scans) {
    if (std::erase(changed_names, scan->get_status().name) > 0 && scan->get_status().is_finished)
      scan->begin_next_version(observed_time);
  }
  return changed_names;
}

}  // namespace lockstep::ptycho
