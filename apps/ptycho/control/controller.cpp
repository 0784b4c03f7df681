#include "ptycho/control/controller.h"

#include "ptycho/control/options_periods.h"
#include "ptycho/control/scan_order.h"

namespace lockstep::ptycho {
namespace {

/// A longer interval between two calls of handle_reports is an outage, which says nothing about a gateway.
constexpr double kMaximumObservedIntervalSeconds = 0.5;
constexpr double kRetryDelaySeconds = 0.2;
/// After this silence, a gateway no longer makes results provisional. Its frames are still accepted.
constexpr double kGatewayExpirySeconds = 3600;
constexpr size_t kMaximumSealedSeriesCount = 4;

}  // namespace

Controller::Controller(ControllerOptions options, ControllerRecord record)
    : options_(std::move(options)), record_(record), saved_record_(std::move(record)) {
  update_options_periods(options_, {}, record_);
}

std::vector<Operation> Controller::handle_reports(const GatewayReports& reports, bool is_stopping,
                                                  double now) {
  const double elapsed_seconds =
      std::clamp(now - last_report_time_.value_or(now), 0.0, kMaximumObservedIntervalSeconds);
  last_report_time_ = now;
  observed_time_ += elapsed_seconds;
  record_.is_stopping = is_stopping;
  update_options_periods(options_, reports, record_);
  update_gateway_table(gateways_, reports, saved_record_, elapsed_seconds);
  is_pairing_due_ = true;
  return advance_state();
}

std::vector<Operation> Controller::handle_outcome(const Operation& operation, const Outcome& outcome,
                                                  double now) {
  const OperationKey key = get_key(operation.step, operation.scan.name);
  is_pairing_due_ |= operation.step == Step::kSealFrames || operation.step == Step::kCleanUp ||
                     operation.step == Step::kLoadScan;
  running_operations_.erase(key);
  retries_.erase(key);
  if (!apply_outcome(operation, outcome, now)) {
    const bool is_awaited_file = operation.step == Step::kStorePositions && !outcome.is_transient_failure();
    const Status error =
        operation.scan.name.empty() ? outcome.status : outcome.status.with_context(operation.scan.name);
    retries_[key] = {observed_time_ + kRetryDelaySeconds, is_awaited_file ? "" : error.message()};
  }
  return advance_state();
}

Controller::OperationKey Controller::get_key(Step step, const std::string& scan_name) {
  return {step <= Step::kCleanUp ? Step::kCreateStream : step, scan_name};
}

bool Controller::can_start(Step step, const std::string& scan_name) const {
  const OperationKey key = get_key(step, scan_name);
  const auto retry = retries_.find(key);
  return !running_operations_.contains(key) &&
         (retry == retries_.end() || retry->second.time <= observed_time_);
}

void Controller::start_operation(Operation operation) {
  if (!can_start(operation.step, operation.scan.name)) return;
  running_operations_.insert(get_key(operation.step, operation.scan.name));
  new_operations_.push_back(std::move(operation));
}

bool Controller::apply_outcome(const Operation& operation, const Outcome& outcome, double now) {
  const std::string& name = operation.scan.name;
  const bool needs_stream = operation.step == Step::kLoadScan || operation.step == Step::kSaveStatus;
  if (needs_stream && outcome.status.code() == ErrorCode::kNotFound) {
    remove_scan(name);  // A user has deleted it.
    acquisition_router_.handle_deleted_scan(name);
    return true;
  }
  if (operation.step <= Step::kSaveStatus) {
    const auto entry = scans_.find(name);
    if (operation.step == Step::kWaitForJob && outcome.status.ok())
      record_.last_solved_scan_name = operation.scan.get_stream_name();
    return entry == scans_.end() ||
           entry->second.scan.handle_outcome(operation, outcome, observed_time_, now);
  }
  // A write that timed out may have applied.
  if (operation.step == Step::kSaveRecord)
    saved_record_ = outcome.status.ok() ? operation.record : ControllerRecord();
  if (!outcome.status.ok()) return false;
  if (operation.step == Step::kLoadScan) activate_scan(outcome.scans.at(0), true);
  if (operation.step == Step::kLoadSeries) unrouted_series_[name] = outcome.scans;
  return true;
}

std::vector<Operation> Controller::advance_state() {
  if (load_active_scans()) {
    route_parts();
    select_previous_scans();
    if (pair_scans()) {
      retry_failed_scan();
      advance_scans();
      advance_pipeline();
    }
  }
  record_.error.clear();
  for (const auto& [key, retry] : retries_) {
    if (record_.error.empty()) record_.error = retry.error;
  }
  if (can_start(Step::kSaveRecord) && record_ != saved_record_)
    start_operation({.step = Step::kSaveRecord, .record = record_});
  return std::exchange(new_operations_, {});
}

bool Controller::load_active_scans() {
  std::vector<std::string>& deferred_names = record_.deferred_scan_names;
  while (!deferred_names.empty() && record_.active_scan_names.size() < options_.active_scan_limit / 3) {
    if (std::ranges::count(record_.active_scan_names, deferred_names.front()) == 0)
      record_.active_scan_names.push_back(deferred_names.front());
    deferred_names.erase(deferred_names.begin());
  }
  if (scans_.size() == record_.active_scan_names.size()) return true;
  for (const std::string& name : record_.active_scan_names) {
    if (!scans_.contains(name)) start_operation({.step = Step::kLoadScan, .scan = {.name = name}});
  }
  return false;
}

Controller::Entry& Controller::activate_scan(const ScanStatus& status, bool is_stored) {
  if (std::ranges::count(record_.active_scan_names, status.name) == 0)
    record_.active_scan_names.push_back(status.name);
  Entry entry{ActiveScan(options_, status, is_stored, observed_time_), ScanInput(options_)};
  return scans_.try_emplace(status.name, std::move(entry)).first->second;
}

void Controller::remove_scan(const std::string& name) {
  scans_.erase(name);
  // The loaded generations would lack this scan, or have an earlier state of it.
  for (auto& [first_name, stored] : unrouted_series_) {
    if (parse_generation(first_name, name) > 0) stored.reset();
  }
  std::erase(record_.active_scan_names, name);
  std::erase_if(record_.routes, [&](const auto& entry) { return entry.second.scan_name == name; });
  std::erase_if(retries_, [&](const auto& entry) { return entry.first.second == name; });
}

std::optional<Route> Controller::select_route(const ReportedPart& reported) {
  const Part& part = *reported.part;
  const std::string first_name = make_scan_name(options_.pipeline_name, part.series, 1);
  const auto& stored = unrouted_series_[first_name];
  if (!stored) return std::nullopt;
  std::map<uint32_t, const ScanStatus*> generations;
  for (const ScanStatus& status : *stored) generations[parse_generation(first_name, status.name)] = &status;
  for (const auto& [name, entry] : scans_) {
    if (const uint32_t generation = parse_generation(first_name, name))
      generations[generation] = &entry.scan.get_status();
  }
  std::vector<const ScanStatus*> candidates;
  candidates.reserve(generations.size());
  for (const auto& [generation, status] : generations) candidates.push_back(status);
  if (const ScanStatus* selected = select_scan(candidates, reported, options_.idle_timeout_seconds)) {
    if (needs_frame_indices(*selected, reported, options_.idle_timeout_seconds)) return std::nullopt;
    return Route{activate_scan(*selected, true).scan.get_status().name};
  }
  if (needs_frame_hashes(candidates, reported, options_.idle_timeout_seconds)) return std::nullopt;
  // This is the end message of a deleted scan.
  if (!part.has_start && part.data.is_empty() && std::ranges::count(record_.sealed_series, part.series) > 0)
    return Route{.is_released = true};
  const std::string name = make_scan_name(options_.pipeline_name, part.series,
                                          generations.empty() ? 1 : generations.rbegin()->first + 1);
  // Only the controller of a later job has the options of the series that its gateways capture.
  if (gateways_.at(reported.gateway_id).report.job_id > record_.job_id && !record_.is_stopping)
    return std::nullopt;
  // A step of a deleted scan of this name may still be running.
  if (scans_.size() >= options_.active_scan_limit || !can_start(Step::kCreateStream, name))
    return std::nullopt;
  acquisition_router_.handle_deleted_scan(name);
  activate_scan({.name = name}, false);
  return Route{name};
}

void Controller::attach_part(Entry& entry, const ReportedPart& reported) {
  const Part& part = *reported.part;
  entry.parts.push_back(reported);
  if (entry.scan.get_status().sources.empty() && !entry.scan.is_sealing()) {
    const SpoolOrigin& origin = gateways_.at(reported.gateway_id).report.spool_origin;
    if (const OptionsPeriod* period =
            select_options_period(record_.options_periods, origin, part.start_time)) {
      entry.scan.set_options(*period);
    } else {
      entry.scan.set_lost_options(origin.job_id);
    }
  }
  entry.scan.merge_part(reported.gateway_id, reported.socket_index, part, observed_time_);
  if (part.has_start && record_.first_scan_name.empty())
    record_.first_scan_name = entry.scan.get_status().name;
  if (!part.has_start && part.data.is_empty()) return;
  for (auto& [name, other] : scans_) {
    const ScanStatus& status = other.scan.get_status();
    if (&other != &entry && !other.scan.is_sealing() && !status.sources.empty() &&
        (part.has_start || status.series == part.series) && is_followed_by(status, reported)) {
      other.input.handle_later_series(reported.socket_index);
    }
  }
}

void Controller::route_parts() {
  for (auto& [name, entry] : scans_) entry.parts.clear();
  std::set<PartId> reported_ids;
  std::set<std::string> unrouted_names;
  for (const auto& [id, gateway] : gateways_) {
    for (const Part& part : gateway.report.positions.parts) reported_ids.insert(part.id);
    // The parts of a gateway get their routes in order, which keeps the order of the scans.
    bool is_blocked = false;
    for (const Part& part : gateway.report.frames.parts) {
      reported_ids.insert(part.id);
      const ReportedPart reported{id,
                                  gateway.report.socket_index,
                                  options_.subscribes,
                                  gateway.is_reachable(),
                                  &part,
                                  gateway.report.start_time,
                                  gateway.report.follows_failure,
                                  gateway.report.frames.indexed_until_time,
                                  gateway.report.awaits_upload};
      if (!is_blocked && !record_.routes.contains(part.id)) {
        if (const std::optional<Route> route = select_route(reported)) record_.routes[part.id] = *route;
      }
      if (const auto route = record_.routes.find(part.id); route != record_.routes.end()) {
        if (!route->second.scan_name.empty()) attach_part(scans_.at(route->second.scan_name), reported);
      } else {
        is_blocked = true;
        const std::string name = make_scan_name(options_.pipeline_name, part.series, 1);
        unrouted_names.insert(name);
        if (!unrouted_series_[name])
          start_operation({.step = Step::kLoadSeries, .scan = {.name = name, .series = part.series}});
      }
    }
  }
  std::erase_if(record_.routes, [&](const auto& entry) { return !reported_ids.contains(entry.first); });
  std::erase_if(unrouted_series_, [&](const auto& entry) {
    return !unrouted_names.contains(entry.first) &&
           !running_operations_.contains({Step::kLoadSeries, entry.first});
  });
}

bool Controller::is_selected(const ScanStatus& status) const {
  if (status.position_origin == PositionOrigin::kNone || status.skips_solver) return false;
  if (options_.stops_after_first_scan) return status.name == record_.first_scan_name;
  return status.has_metadata || status.seal_time == 0 ||
         (status.frame_count > 0 && !status.previous_scan_name.empty());
}

bool Controller::pair_scans() {
  std::vector<ActiveScan*> scans;
  scans.reserve(scans_.size());
  for (const std::string& name : record_.active_scan_names) scans.push_back(&scans_.at(name).scan);
  acquisition_router_.route_acquisitions();
  if (!std::exchange(is_pairing_due_, false)) return true;
  const std::vector<std::string> changed_names = acquisition_router_.pair_scans(
      scans, observed_time_, [this](const ScanStatus& status) { return is_selected(status); });
  std::ranges::copy(changed_names, std::back_inserter(record_.active_scan_names));
  return load_active_scans();
}

void Controller::select_previous_scans() {
  std::vector<ActiveScan*> undescribed_scans;
  for (auto& [name, entry] : scans_) {
    const ScanStatus& status = entry.scan.get_status();
    if (!status.has_metadata && !status.sources.empty()) undescribed_scans.push_back(&entry.scan);
  }
  std::vector<DescribedScan> candidates = record_.described_scans;
  for (const auto& [name, entry] : scans_) {
    const ScanStatus& status = entry.scan.get_status();
    if (!status.has_metadata) continue;
    if (!undescribed_scans.empty()) candidates.push_back(make_described_scan(status));
    if (!entry.parts.empty()) record_described_scan(status, record_.described_scans);
  }
  for (ActiveScan* scan : undescribed_scans) {
    if (const DescribedScan* previous = find_nearer_previous_scan(scan->get_status(), candidates))
      scan->set_previous_scan(*previous);
  }
}

bool Controller::awaits_earlier_start(const ScanStatus& status) const {
  const ArrivalOrder order = get_arrival_order(status);
  for (const auto& [id, gateway] : gateways_) {
    for (const Part& part : gateway.report.frames.parts) {
      const bool can_upload = record_.routes.contains(part.id) || scans_.size() < options_.active_scan_limit;
      if (gateway.is_reachable() && can_upload && part.has_start && !part.is_start_stored &&
          precedes(get_arrival_order(id, part), order))
        return true;
    }
  }
  return false;
}

void Controller::record_sealed_series(const ScanStatus& status) {
  std::vector<SeriesId>& series = record_.sealed_series;
  series.push_back(status.series);
  if (series.size() > kMaximumSealedSeriesCount) series.erase(series.begin());
}

bool Controller::advance_scan(Entry& entry, ScanContext context) {
  ActiveScan& scan = entry.scan;
  const ScanStatus& status = scan.get_status();
  context.completeness = entry.input.update_routes(scan, entry.parts, gateways_, record_, observed_time_);
  const bool may_get_part =
      unrouted_series_.contains(make_scan_name(options_.pipeline_name, status.series, 1));
  if (may_get_part || (context.completeness != Completeness::kIncomplete && !scan.is_sealing() &&
                       !status.has_metadata && awaits_earlier_start(status)))
    context.completeness = Completeness::kIncomplete;
  // The replacement of a lost gateway on another worker does not know that it follows a failure.
  const auto shows_failure = [](const auto& gateway) {
    const GatewayReport& report = gateway.second.report;
    return report.follows_failure || (report.is_capturing && !gateway.second.is_reachable());
  };
  if (!scan.is_sealing() && std::ranges::any_of(gateways_, shows_failure)) scan.set_gateway_failure();
  if (entry.input.has_late_part() || status.has_outdated_geometry || status.has_late_frames()) {
    scan.set_provisional(true);
    // Each start message of a backlog is nearer to all later scans, which need only the last one.
    const auto has_backlog = [&](const auto& gateway) {
      const GatewayReport& report = gateway.second.report;
      return gateway.second.is_reachable() && report.is_capturing &&
             report.frames.indexed_until_time < status.end_time;
    };
    if (status.is_finished() &&
        (entry.input.has_late_part() ||
         !(may_get_part || awaits_earlier_start(status) || std::ranges::any_of(gateways_, has_backlog))))
      scan.begin_next_version(observed_time_);
    context.completeness = Completeness::kIncomplete;
  } else if (acquisition_router_.may_get_positions(status)) {
    scan.set_provisional(true);
  } else if (scan.is_sealing() &&
             (context.completeness == Completeness::kComplete ||
              (status.result.is_delivered() && status.result.frame_counts.missing == 0))) {
    scan.set_provisional(false);
  }

  if (const auto step =
          can_start(Step::kCreateStream, status.name) ? scan.begin_next_step(context) : std::nullopt) {
    start_operation({.step = *step,
                     .scan = scan.get_result_status(),
                     .earlier_scan_name = record_.last_solved_scan_name});
    if (step == Step::kSealFrames && status.version == 1) record_sealed_series(status);
  }
  if (scan.has_dataset() && can_start(Step::kSaveStatus, status.name) && scan.begin_save(observed_time_))
    start_operation({.step = Step::kSaveStatus, .scan = status});
  if (!status.is_finished() || !scan.is_saved() || !can_start(Step::kSaveStatus, status.name) ||
      !entry.parts.empty() || may_get_part)
    return true;
  if (!status.is_provisional && status.step_state != StepState::kAwaitingRetry &&
      status.get_state() != ScanState::kSolved)
    return false;
  // The oldest scans stay, because a gateway that returns delivers its backlog in order.
  const std::vector<std::string>& names = record_.active_scan_names;
  if (std::ranges::find(names, status.name) <
      names.begin() + std::min<ptrdiff_t>(std::ssize(names), options_.active_scan_limit / 2))
    return true;
  if (record_.deferred_scan_names.size() < options_.active_scan_limit)
    record_.deferred_scan_names.push_back(status.name);
  return false;
}

void Controller::retry_failed_scan() {
  const auto is_retrying = [](const auto& entry) {
    return entry.second.scan.get_status().retry_count > 0 && entry.second.scan.needs_solver();
  };
  if (record_.is_stopping || std::ranges::any_of(scans_, is_retrying)) return;
  std::vector<std::string>& names = record_.active_scan_names;
  for (auto name = names.begin(); name != names.end(); ++name) {
    if (!scans_.at(*name).scan.begin_retry_if_due(observed_time_)) continue;
    std::rotate(name, name + 1, names.end());
    return;
  }
}

void Controller::advance_scans() {
  ScanContext context{.observed_time = observed_time_};
  std::vector<std::string> finished_names;
  record_.warning.clear();
  for (const std::string& name : record_.active_scan_names) {
    Entry& entry = scans_.at(name);
    context.is_selected = is_selected(entry.scan.get_status());
    if (!advance_scan(entry, context)) finished_names.push_back(name);
    const ScanStatus& status = entry.scan.get_status();
    const std::string& problem = status.is_finished() ? status.result.file_error : status.blocked_reason;
    if (record_.warning.empty() && !problem.empty()) record_.warning = fmt::format("{}: {}", name, problem);
    if (!context.is_selected || !entry.scan.needs_solver() || !status.blocked_reason.empty()) continue;
    ++context.earlier_scan_count;
    if (entry.scan.is_input_complete()) ++context.earlier_ready_count;
  }
  for (const std::string& name : finished_names) remove_scan(name);
}

void Controller::advance_pipeline() {
  if (options_.stops_after_first_scan && !record_.is_stopping && !record_.first_scan_name.empty()) {
    const auto first = scans_.find(record_.first_scan_name);
    // If the previous controller failed before it created the scan's stream, the scan's parts are routed
    // again.
    if (first == scans_.end()
            ? unrouted_series_.empty()
            : first->second.scan.get_status().seal_time > 0 && !first->second.scan.needs_pairing())
      start_operation({.step = Step::kRequestStop});
  }
  const auto is_finished = [](const auto& entry) {
    return entry.second.scan.get_status().is_finished() && entry.second.scan.is_saved() &&
           (!entry.second.scan.needs_final_result() ||
            entry.second.scan.get_status().get_state() == ScanState::kSolved);
  };
  record_.is_drained = record_.is_stopping && std::ranges::all_of(scans_, is_finished);
  record_.unreachable_gateway_ids.clear();
  bool may_get_messages = false;
  for (const auto& [id, gateway] : gateways_) {
    if (!gateway.is_reachable()) record_.unreachable_gateway_ids.push_back(id);
    record_.is_drained &= gateway.report.has_stopped || !gateway.is_reachable();
    // A standby that is cut off from the cluster captures without a report.
    may_get_messages |= !gateway.report.has_stopped;
    if (gateway.report.has_stopped ? !record_.is_stopping : gateway.silent_seconds > kGatewayExpirySeconds)
      start_operation({.step = Step::kDeleteReport, .gateway_id = id});
  }
  record_.has_stopped = record_.is_drained && !may_get_messages;
}

}  // namespace lockstep::ptycho
