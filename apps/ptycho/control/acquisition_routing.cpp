#include "ptycho/control/acquisition_routing.h"

#include <memory>

#include "ptycho/control/scan_selection.h"

namespace lockstep::ptycho {
namespace {

/// Older acquisitions stay stored, but are no longer paired.
constexpr size_t kMaximumAcquisitionCount = 160;
/// With this many, the positions that arrived after the latest routed frames wait in their spool.
constexpr size_t kBacklogAcquisitionCount = 64;
constexpr size_t kMaximumRecentSeriesCount = 32;
/// A series stays in the record for this time if it lacks positions.
constexpr double kIncompleteSeriesSeconds = 60;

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
         evidence.observed_until_time >= series.frames.last_time + evidence.idle_timeout_seconds;
}

/// Returns whether an unreachable gateway may have the positions of a series that ended at `end_time`.
bool may_hold_positions(const PairingEvidence& evidence, double end_time) {
  return evidence.unreachable_time < end_time + evidence.idle_timeout_seconds;
}

/// Returns the acquisitions that `series` has claimed or that a later decision must consider for it.
std::vector<Acquisition> list_candidate_acquisitions(const PairingInput& input, const Series& series) {
  std::vector<Acquisition> acquisitions;
  for (const Chain& chain : input.chains) {
    const bool may_belong = chain.names_series() ? chain.get_last_part().series.number == series.number
                                                 : is_counted_for(input, series, chain);
    if (chain.owner != &series && !(may_belong && chain.owner == nullptr)) continue;
    for (const Acquisition* part : chain.parts) acquisitions.push_back(*part);
  }
  return acquisitions;
}

/// Keeps in the scan's status what its pairing needs after the series is retired.
void retain_evidence(const PairingInput& input, ActiveScan& scan) {
  const ScanStatus& status = scan.get_status();
  const Series* series = input.find_series(status.name);
  if (series == nullptr || !status.is_pairing_decided()) return;
  const PairingEvidence& evidence = input.evidence;
  const bool is_unreported =
      status.has_pending_positions && evidence.observed_until_time < series->get_decision_time();
  scan.set_pending_positions(series->is_incomplete() &&
                             (is_unreported || may_hold_positions(evidence, series->frames.last_time)));
  // A gateway whose report has expired can still return with the missing positions.
  if (status.has_pending_positions || (status.is_finished() && series->is_incomplete())) {
    scan.set_acquisitions(list_candidate_acquisitions(input, *series));
  } else if (!status.is_provisional) {
    scan.set_acquisitions({});
  }
}

}  // namespace

void restart_pairing(ControllerRecord& record) {
  PairingHistory& history = record.pairing_history;
  double time = std::max(history.restart_time, history.retired_time);
  for (const Acquisition& acquisition : record.acquisitions) time = std::max(time, acquisition.part.end_time);
  for (const SeriesSummary& series : history.recent_series) {
    time = std::max(time, series.further_frames.last_time);
    for (const auto& [id, frames] : series.frames_by_gateway) time = std::max(time, frames.last_time);
  }
  history.restart_time = time;
  history.acquisition_deficit = 0;
}

double AcquisitionRouter::get_observed_until_time() const {
  double time = HUGE_VAL;
  for (const auto& [id, gateway] : gateways_) {
    const GatewayReport& report = gateway.report;
    if (report.socket_index != 0 || !gateway.is_reachable()) continue;
    double own_time = get_first_unrouted_time(report, record_.routes);
    if (report.is_capturing)
      own_time = std::min({own_time, report.frames.indexed_until_time, report.positions.indexed_until_time});
    time = std::min(time, own_time);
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
        acquisitions.push_back({route.stream_name, id, part});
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
  for (const auto& [id, gateway] : gateways_) {
    if (gateway.report.socket_index != 0 || !gateway.report.may_hold_messages() || gateway.is_reachable())
      continue;
    evidence.unreachable_time =
        std::min(evidence.unreachable_time, gateway.report.positions.indexed_until_time);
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
    return source.second.frames.is_empty() || source.second.frames.last_time > history.retired_time;
  };
  if (is_new_decision || (status.is_pairing_decided() && std::ranges::all_of(status.sources, is_recent)))
    history.recent_series.push_back(summarize_series(status));
}

void AcquisitionRouter::restore_series(const ScanStatus& status, const PairingEvidence& evidence) {
  std::vector<SeriesSummary>& recent_series = record_.pairing_history.recent_series;
  if (status.is_pairing_decided()) {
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

bool AcquisitionRouter::ensure_parts_stored(const PairingInput& input, const Series& series,
                                            const Pairing& pairing) {
  bool is_stored = true;
  for (const Chain& chain : input.chains) {
    // The positions that an error offers must be complete, unless they are those of a later scan.
    if (!pairing.has_positions() && !is_counted_for(input, series, chain)) continue;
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

std::optional<Pairing> AcquisitionRouter::claim_acquisitions(const PairingInput& input,
                                                             const ActiveScan& scan, double observed_time) {
  const PairingEvidence& evidence = input.evidence;
  const Series* series = input.find_series(scan.get_status().name);
  if (series == nullptr) return Pairing{.error = "the arrival times of the frames are unknown"};
  // After an outage, the spool of positions may be further behind than the spool of frames.
  if (evidence.observed_until_time < series->frames.last_time) return std::nullopt;
  const bool has_timed_out = scan.get_idle_seconds(observed_time) >= options_.idle_timeout_seconds ||
                             has_idle_timeout_passed(evidence, *series) ||
                             (record_.is_stopping && std::isinf(evidence.observed_until_time));
  std::optional<Pairing> pairing = pair_positions(input, *series, has_timed_out);
  if (!pairing || !ensure_parts_stored(input, *series, *pairing)) return std::nullopt;
  const std::string source_error = get_position_error(gateways_);
  if (!pairing->has_positions() && !source_error.empty()) pairing->error += ": " + source_error;
  return pairing;
}

std::vector<std::string> AcquisitionRouter::find_changed_pairings(const PairingInput& input) {
  const PairingEvidence& evidence = input.evidence;
  provisional_scan_names_.clear();
  uploading_scan_names_.clear();
  std::vector<std::string> changed_names;
  for (const Series& series : input.series) {
    if (!series.is_paired || series.scan_name.empty() || !series.lacks_positions) continue;
    const std::optional<Pairing> pairing =
        pair_positions(input, series, has_idle_timeout_passed(evidence, series));
    record_.is_pairing |= !pairing;
    if (pairing && pairing->has_positions()) {
      const bool has_changed = series.stream_names.empty() || pairing->sample_count > series.sample_count;
      const bool is_uploading = !ensure_parts_stored(input, series, *pairing);
      if (has_changed && !is_uploading) changed_names.push_back(series.scan_name);
      if (has_changed || is_uploading) uploading_scan_names_.insert(series.scan_name);
    }
    if (!pairing || may_hold_positions(evidence, series.frames.last_time))
      provisional_scan_names_.insert(series.scan_name);
  }
  provisional_scan_names_.insert(uploading_scan_names_.begin(), uploading_scan_names_.end());
  return changed_names;
}

bool AcquisitionRouter::retire_oldest_series(const PairingInput& input) {
  constexpr ptrdiff_t kSuccessorCount = 2;
  const PairingEvidence& evidence = input.evidence;
  PairingHistory& history = record_.pairing_history;
  const auto oldest = std::ranges::find_if(input.series, &Series::is_paired);
  if (input.series.end() - oldest <= kSuccessorCount) return false;
  const auto successors_end = oldest + kSuccessorCount + 1;
  const bool may_change =
      !uploading_scan_names_.empty() || evidence.unreachable_time < HUGE_VAL ||
      (oldest->lacks_positions &&
       evidence.observed_until_time <= oldest->frames.last_time + kIncompleteSeriesSeconds) ||
      !std::ranges::all_of(input.series.begin(), successors_end, &Series::is_paired);
  if (may_change && history.recent_series.size() <= kMaximumRecentSeriesCount) return false;
  // A gateway that has returned is delivering its backlog.
  const auto is_uploading = [&](const Series& series) {
    return uploading_scan_names_.contains(series.scan_name);
  };
  if (evidence.observed_until_time < oldest->get_decision_time() ||
      std::any_of(oldest, successors_end, is_uploading))
    return false;

  if (oldest->frames.last_time > history.retired_time) {
    history.acquisition_deficit = compute_acquisition_deficit(input, *oldest);
    history.retired_time = oldest->frames.last_time;
  }
  // The status of an incomplete scan has its candidates. They would displace the backlog of a gateway that is
  // unreachable, or whose report has expired. Otherwise a later series may still have the number of one.
  const bool needs_room =
      evidence.unreachable_time < HUGE_VAL ||
      (oldest->frames_by_gateway.size() == 1 && record_.acquisitions.size() > kMaximumRecentSeriesCount);
  std::set<std::string> stream_names;
  for (const Acquisition& entry : list_candidate_acquisitions(input, *oldest)) {
    if (oldest->has_claimed(entry) || !entry.part.has_series || (needs_room && oldest->is_incomplete()))
      stream_names.insert(entry.stream_name);
  }
  std::erase(history.recent_series, static_cast<const SeriesSummary&>(*oldest));
  std::erase_if(record_.acquisitions,
                [&](const Acquisition& entry) { return stream_names.contains(entry.stream_name); });
  return true;
}

std::vector<std::string> AcquisitionRouter::pair_scans(
    std::span<ActiveScan* const> scans, double observed_time,
    const std::function<bool(const ScanStatus&)>& is_selected) {
  for (const ActiveScan* scan : scans) record_series(scan->get_status(), false);
  PairingEvidence evidence = collect_evidence(scans);
  for (const ActiveScan* scan : scans) restore_series(scan->get_status(), evidence);
  evidence = collect_evidence(scans);
  auto input = std::make_unique<PairingInput>(evidence);
  record_.is_pairing = false;
  for (ActiveScan* scan : scans) {
    if (!scan->needs_pairing() || scan->get_status().seal_time == 0) continue;
    const std::optional<Pairing> pairing = claim_acquisitions(*input, *scan, observed_time);
    record_.is_pairing |= !pairing;
    if (!pairing) continue;
    scan->apply_pairing(*pairing, is_selected(scan->get_status()));
    record_series(scan->get_status(), true);
    evidence = collect_evidence(scans);
    input = std::make_unique<PairingInput>(evidence);
  }
  std::vector<std::string> changed_names = find_changed_pairings(*input);
  for (ActiveScan* scan : scans) retain_evidence(*input, *scan);
  while (retire_oldest_series(*input)) {
    evidence = collect_evidence(scans);
    input = std::make_unique<PairingInput>(evidence);
  }
  for (ActiveScan* scan : scans) {
    if (std::erase(changed_names, scan->get_status().name) > 0 && scan->get_status().is_finished())
      scan->begin_next_version(observed_time);
  }
  return changed_names;
}

}  // namespace lockstep::ptycho
