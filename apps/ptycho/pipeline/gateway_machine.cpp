#include "ptycho/pipeline/gateway_machine.h"

#include "ptycho/control/stop_conditions.h"

namespace lockstep::ptycho {
namespace {

using namespace std::chrono_literals;

constexpr Duration kHeartbeatInterval = 100ms;
/// A new primary connects without a coordinator after this time.
constexpr Duration kAnnouncementTimeout = 1s;
/// A standby that takes over does so after this time.
constexpr Duration kTakeoverAnnouncementTimeout = 250ms;
/// What a heartbeat says holds for this time.
constexpr Duration kHeartbeatLifetime = 500ms;
/// During a worker's shutdown, this time without a coordinator shows that the whole cluster stops. It exceeds
/// a failover.
constexpr Duration kClusterStopSilence = 4s;
/// The same, if no handover can save a message.
constexpr Duration kShortClusterStopSilence = 1s;
/// A spool that is full accepts a few records after each release, so its alarm holds for this time.
constexpr Duration kSpoolAlarmLifetime = 1s;
/// A spool does not keep up if a message has waited this long for it, or a quarter of that in a full queue.
constexpr double kSpoolDelaySeconds = 2;
/// Scans do not wait for the messages that a failed spool has refused for this time. On a PUSH socket,
/// that time begins with the last of them.
constexpr double kBlockedSeconds = 5;
/// An acquisition without an end message can be handed over after this time without a position.
constexpr Duration kAcquisitionPause = 1s;
/// Later in a short pause, the next acquisition would begin before this gateway has closed its connection.
constexpr Duration kPositionHandoverWindow = 100ms;
/// A new subscriber that is the standby leaves a pushed position source to its primary for this time.
constexpr Duration kPrimaryStartTimeout = 3s;
/// A subscriber that hands over keeps reading for this time, to get what was published before its successor
/// subscribed.
constexpr Duration kSubscriberOverlap = 1s;
/// After the series in progress, `pipeline stop` waits this long for a pause of the detector.
constexpr Duration kPipelineStopPauseTimeout = 1s;
/// Without a controller that pairs them, positions are awaited for at least this time after the detector's
/// last message.
constexpr Duration kShutdownPositionTimeout = 5s;
/// A longer wait for a pause of the detector is reported.
constexpr Duration kPauseWarningDelay = 2s;

}  // namespace

GatewayMachine::GatewayMachine(const PipelineOptions& options, GatewayId own_id, GatewayReport identity,
                               bool has_taken_over, SpoolIndex& spools, TimePoint now)
    : options_(options),
      own_id_(own_id),
      spools_(spools),
      has_taken_over_(has_taken_over),
      report_(std::move(identity)),
      policy_(report_.is_standby && !options.subscribes(), has_taken_over),
      now_(now) {}

GatewayEffects GatewayMachine::handle_events(const GatewayEvents& events) {
  now_ = events.now;
  unix_time_ = events.unix_time;
  const CaptureEvidence evidence = collect_evidence(events);
  policy_.handle_evidence(evidence);
  if (events.has_detector_capture_ended) {
    has_detector_ = false;
    detector_close_time_ = now_;
  }
  GatewayEffects effects;
  update_detector_capture(events.view, evidence.must_stop, effects);
  update_position_capture(events.view, evidence.must_stop, effects);
  return effects;
}

std::optional<Heartbeat> GatewayMachine::handle_observation(const CaptureObservation& observation) {
  inspect_captures(observation);
  // A takeover outlasts the worker's shutdown.
  if (!shutdown_time_) has_taken_over_ = report_.is_standby && is_capturing();
  update_report();
  // A change is sent at once, so that a handover of positions fits between two acquisitions.
  const bool is_due = (is_capturing() || shutdown_time_) && now_ >= next_heartbeat_time_;
  if (std::exchange(sent_heartbeat_, heartbeat_) == heartbeat_ && !is_due) return std::nullopt;
  next_heartbeat_time_ = now_ + kHeartbeatInterval;
  return heartbeat_;
}

LocalGatewayState GatewayMachine::get_local_state() const {
  return {report_,
          {has_detector_, frame_state_.spooled_until_time},
          {has_positions_, position_state_.spooled_until_time},
          shutdown_time_.has_value(),
          now_};
}

bool GatewayMachine::is_scan_in_progress(const ClusterView& view) {
  return is_series_in_progress(&view, spools_.describe_spools().frames.indexed_until_time) ||
         has_pending_positions(view);
}

bool GatewayMachine::is_recent(TimePoint time) const { return is_recent(time, kHeartbeatLifetime); }

bool GatewayMachine::is_recent(TimePoint time, Duration lifetime) const {
  return time != TimePoint() && now_ < time + lifetime;
}

bool GatewayMachine::has_position_source() const {
  return report_.socket_index == 0 && is_position_url(options_.positions);
}

bool GatewayMachine::has_spool_failed() const { return is_recent(spool_alarm_time_, kSpoolAlarmLifetime); }

bool GatewayMachine::is_spool_slow() const {
  return frame_state_.queued_message_count > 0 &&
         unix_time_ - frame_state_.spooled_until_time >
             kSpoolDelaySeconds / (frame_state_.is_queue_full ? 4 : 1);
}

void GatewayMachine::inspect_captures(const CaptureObservation& observation) {
  frame_state_ = observation.frames.value_or(CaptureStatistics{.spooled_until_time = unix_time_});
  position_state_ = observation.positions.value_or(PositionCaptureState{.spooled_until_time = unix_time_});
  is_spool_unreadable_ = false;
  for (const SpoolStatistics& statistics : observation.spools) {
    is_spool_unreadable_ |= !statistics.read_alarm.empty();
    if (is_spool_unreadable_ || !statistics.alarm.empty()) spool_alarm_time_ = now_;
    if (statistics.is_full) spool_full_time_ = now_;
  }
  const bool keeps_messages = !has_spool_failed() && !is_spool_slow();
  const LinkHealth& positions = position_state_.link_health;
  const bool keeps_positions = positions.is_connected() && !has_spool_failed();
  const bool is_after_end =
      !position_state_.is_acquisition_open && is_recent(position_state_.event_time, kPositionHandoverWindow);
  heartbeat_ = {
      .job_id = report_.job_id,
      .is_standby = report_.is_standby,
      .is_connected = frame_state_.is_connected && keeps_messages,
      .is_staying = has_detector_ && !stop_time_ && !report_.is_leaving,
      .is_detector_closed = frame_state_.is_sender_closed && keeps_messages,
      .reaches_positions = !has_positions_ || positions.is_connected() || positions.is_sender_closed(now_),
      .is_position_source_connected = keeps_positions,
      .is_receiving_positions =
          keeps_positions && !is_after_end && is_recent(position_state_.event_time, kAcquisitionPause),
      .is_shutting_down = shutdown_time_.has_value(),
      .defers_positions = has_position_source() && !has_positions_};
  if (frame_state_.takes_messages) {
    heartbeat_.connection_state = frame_state_.is_connected && !has_spool_failed() ? ConnectionState::kWorking
                                                                                   : ConnectionState::kFailed;
  }
}

void GatewayMachine::handle_heartbeat(const Heartbeat& peer, JobId current_job_id,
                                      CaptureEvidence& evidence) {
  if (peer.is_position_source_connected != 0)
    peer_times_.receiving_positions = peer.is_receiving_positions != 0 ? now_ : TimePoint();
  peer_times_.taking_messages = peer.connection_state != ConnectionState::kClosed ? now_ : TimePoint();
  if (peer.connection_state == ConnectionState::kWorking) peer_times_.working = now_;
  if (peer.is_shutting_down != 0) peer_times_.shutting_down = now_;
  if (peer.is_staying == 0 || peer.job_id < current_job_id) return;
  if (peer.is_position_source_connected != 0) peer_times_.positions_connected = now_;
  if (peer.can_capture()) peer_times_.able_to_capture = now_;
  if (peer.defers_positions != 0 && peer.is_standby == 0) peer_times_.deferring_positions = now_;
  // A peer replaces this gateway only if it gets all the messages that this one does. Pairing by time needs
  // the frames and the positions on one gateway.
  if ((frame_state_.is_connected && peer.is_connected == 0) ||
      (position_state_.link_health.is_connected() &&
       (peer.reaches_positions == 0 || peer.defers_positions != 0)))
    return;
  evidence.has_heard_successor = true;
  if (!peer.can_capture()) return;
  evidence.has_heard_primary |= peer.is_standby == 0;
  if (report_.is_leaving || !heartbeat_.can_capture() || (report_.is_standby && peer.is_standby == 0))
    peer_times_.preferred = now_;
}

void GatewayMachine::inspect_peers(const ClusterView& view, std::span<const Heartbeat> heartbeats,
                                   CaptureEvidence& evidence) {
  const JobId current_job_id = view.pipeline.controller.job_id;
  for (const Heartbeat& heartbeat : heartbeats) handle_heartbeat(heartbeat, current_job_id, evidence);
  has_staying_peer_ = false;
  std::map<GatewayId, uint64_t> revisions;
  for (const auto& [id, peer] : view.pipeline.gateways) {
    evidence.is_registered |= id == own_id_ && peer.pid == report_.pid;
    if (id == own_id_ || peer.socket_index != report_.socket_index || peer.is_leaving) continue;
    has_staying_peer_ = true;
    // A new report also shows that its gateway runs, so a handover ends even if a firewall drops datagrams.
    revisions[id] = peer.revision;
    const bool is_new_report = peer_revisions_.contains(id) && peer_revisions_[id] != peer.revision;
    if (!is_new_report || !peer.is_capturing || peer.job_id < current_job_id) continue;
    evidence.has_heard_successor |=
        (peer.is_connected || !frame_state_.is_connected) && !is_recent(peer_times_.deferring_positions);
    if (peer.is_position_source_connected) peer_times_.positions_connected = now_;
  }
  peer_revisions_ = std::move(revisions);
}

bool GatewayMachine::is_cluster_stopping(const ClusterView* view) const {
  if (view != nullptr && view->is_cluster_stopping) return true;
  const bool needs_handover =
      frame_state_.is_connected && !is_recent(peer_times_.shutting_down, kShortClusterStopSilence);
  return !is_recent(view != nullptr ? view->receive_time : start_time_,
                    needs_handover ? kClusterStopSilence : kShortClusterStopSilence);
}

bool GatewayMachine::is_series_in_progress(const ClusterView* view, double time) {
  if (!policy_.should_capture() || report_.is_blocked) return false;
  // The link indexes no records without a view, and only a limited number without a controller.
  if (view == nullptr) return is_recent(message_time_, options_.gateway.idle_timeout);
  const Duration idle_timeout = options_.gateway.idle_timeout;
  const bool has_recent_message = is_recent(std::max(message_time_, start_time_), idle_timeout);
  if (has_recent_message && spools_.is_series_in_progress(time)) return true;
  // The scan's status does not show when the other gateway got its last message.
  return (has_recent_message || unix_time_ < time + to_seconds(idle_timeout)) && view->newest_scan &&
         view->newest_scan->start_time <= time &&
         is_inherited_series_open(*view->newest_scan, spools_.describe_spools(),
                                  view->pipeline.controller.routes);
}

CaptureEvidence GatewayMachine::collect_evidence(const GatewayEvents& events) {
  const ClusterView* view = events.view;
  const StopRequest stop_request = events.stop_request;
  const Duration elapsed_time = now_ - std::exchange(evidence_time_, now_);
  CaptureEvidence evidence{.elapsed_seconds = to_seconds(elapsed_time)};
  // A peer may have been paused together with this gateway.
  for (TimePoint* time : {&peer_times_.preferred, &peer_times_.receiving_positions, &peer_times_.working}) {
    if (*time != TimePoint() && elapsed_time > kHeartbeatInterval) *time += elapsed_time;
  }
  report_.is_leaving |= stop_request != StopRequest::kNone;
  if (view != nullptr) {
    const ControllerRecord& controller = view->pipeline.controller;
    const bool is_outdated = controller.job_id > report_.job_id;
    // A pipeline for one scan is stopped after that scan, or because its command has given up.
    const bool awaits_series = view->pipeline.is_stopping && !options_.stops_after_first_scan &&
                               is_series_in_progress(view, view->stop_request_time);
    evidence.must_stop = (view->pipeline.is_stopping && !awaits_series) ||
                         (is_outdated && report_.socket_index >= controller.socket_count);
    report_.is_leaving |= is_outdated || evidence.must_stop;
    inspect_peers(*view, events.heartbeats, evidence);
  }
  if (stop_request == StopRequest::kWorkerShutdown) {
    if (!shutdown_time_) shutdown_time_ = now_;
    const bool is_last = !policy_.has_successor() && is_cluster_stopping(view) &&
                         !is_recent(*shutdown_time_, kShortClusterStopSilence);
    if (!is_last) cluster_stop_time_ = unix_time_;
    delays_shutdown_ = is_last && is_series_in_progress(view, cluster_stop_time_);
    evidence.must_stop |= is_last && !delays_shutdown_;
  }
  // After a restart without a coordinator, no primary can learn this standby's address.
  evidence.is_registered |= view == nullptr && report_.follows_failure;
  evidence.is_leaving = report_.is_leaving;
  evidence.has_connection = has_detector_;
  evidence.has_spool_failed = has_spool_failed() && !options_.subscribes();
  return evidence;
}

bool GatewayMachine::may_connect() const {
  if (report_.is_capturing && spools_.is_capture_announced()) return true;
  if (!report_.is_standby || options_.subscribes())
    return report_.follows_failure || now_ > start_time_ + kAnnouncementTimeout;
  return has_taken_over_ || !is_recent(idle_time_, kTakeoverAnnouncementTimeout);
}

void GatewayMachine::update_detector_capture(const ClusterView* view, bool must_stop,
                                             GatewayEffects& effects) {
  const Duration timeout = options_.gateway.heartbeat_timeout;
  effects.peer_connections = {
      .is_working = is_recent(peer_times_.working),
      .can_replace = is_recent(peer_times_.able_to_capture, timeout),
      .has_failed = !is_recent(peer_times_.working) && !has_spool_failed() &&
                    is_recent(peer_times_.taking_messages, timeout + kHeartbeatLifetime)};
  if (policy_.should_capture()) {
    stop_time_.reset();
    if (has_detector_ || !may_connect()) return;
    effects.starts_detector_capture = has_detector_ = report_.is_capturing = true;
    capture_start_time_ = now_;
    report_.follows_failure |= report_.is_standby && !options_.subscribes() && has_staying_peer_;
    return;
  }
  idle_time_ = now_;
  if (!has_detector_) return;
  if (!stop_time_) stop_time_ = now_;
  if (must_stop && view != nullptr && view->pipeline.is_stopping) {
    effects.detector_stop_timeout = options_.subscribes() ? Duration() : kPipelineStopPauseTimeout;
  } else {
    effects.detector_stop_timeout =
        options_.subscribes() && policy_.has_successor() ? kSubscriberOverlap : Duration::max();
  }
}

bool GatewayMachine::may_connect_positions(const ClusterView* view) const {
  if (!is_pushed_position_url(options_.positions)) return true;
  if (is_recent(peer_times_.receiving_positions)) return false;
  // A new process has not yet heard its peers.
  if (report_.is_standby && options_.subscribes()) return !is_recent(start_time_, kPrimaryStartTimeout);
  const auto is_connected_peer = [this](const auto& entry) {
    return entry.first != own_id_ && entry.second.is_position_source_connected;
  };
  return view == nullptr || !is_recent(start_time_, kAnnouncementTimeout) ||
         std::ranges::none_of(view->pipeline.gateways, is_connected_peer);
}

bool GatewayMachine::awaits_positions(const ClusterView* view, TimePoint activity_time) {
  const Duration idle_timeout = options_.gateway.idle_timeout;
  if (!shutdown_time_) {
    return view != nullptr && view->awaits_positions && !options_.stops_after_first_scan &&
           is_recent(activity_time, idle_timeout);
  }
  return is_recent(message_time_, kShutdownPositionTimeout) ||
         (view != nullptr && has_pending_positions(*view));
}

bool GatewayMachine::has_pending_positions(const ClusterView& view) {
  // The acquisitions of later series would extend a timeout from the latest position without limit.
  return has_positions_ &&
         is_recent(std::max(message_time_, capture_start_time_), options_.gateway.idle_timeout) &&
         are_positions_pending(view.newest_scan, spools_.describe_spools(),
                               view.pipeline.controller.acquisitions);
}

void GatewayMachine::update_position_capture(const ClusterView* view, bool must_stop,
                                             GatewayEffects& effects) {
  if (has_positions_ && position_state_.has_stopped) {
    effects.deletes_position_capture = true;
    has_positions_ = false;
  }
  // Two connections to a PUSH socket would divide the samples of a frame.
  const bool has_preferred_peer = is_recent(
      peer_times_.preferred, options_.subscribes() ? kPositionSourceTimeToLive : kHeartbeatLifetime);
  const bool is_responsible = has_detector_ && has_position_source() &&
                              !(is_pushed_position_url(options_.positions) && has_preferred_peer);
  if (is_responsible && !has_positions_ && may_connect_positions(view))
    effects.starts_position_capture = has_positions_ = true;
  if (is_responsible || !has_positions_) return;
  const TimePoint message_time = std::max(detector_close_time_, position_state_.event_time);
  // A close cannot be withdrawn, so a primary must not begin it only because a handshake or an answer is
  // pending.
  const bool needs_connection =
      position_state_.link_health.is_connected() || (heartbeat_.is_staying != 0 && !report_.is_standby);
  // A successor connects to a PUSH socket between two acquisitions, unless its job has another source.
  const bool awaits_successor = is_pushed_position_url(options_.positions) && needs_connection &&
                                !is_recent(peer_times_.positions_connected) &&
                                (has_detector_ || is_recent(message_time, 2 * kAcquisitionPause));
  const bool keeps_reading = must_stop ? awaits_positions(view, message_time) : awaits_successor;
  effects.stops_position_capture = !keeps_reading;
  delays_shutdown_ |= shutdown_time_ && must_stop && keeps_reading;
}

void GatewayMachine::update_warnings() {
  report_.warnings.clear();
  if (frame_state_.has_link_failed && !stop_time_)
    report_.warnings.push_back("it cannot receive from the detector " + frame_state_.connection_error);
  if (position_state_.link_health.has_failed()) {
    report_.warnings.push_back(fmt::format("it cannot receive positions from {}: {}", options_.positions,
                                           position_state_.link_health.get_status().message()));
  }
  if (is_spool_slow() && !has_spool_failed())
    report_.warnings.emplace_back("its spool does not keep up with the detector");
  if (report_.is_leaving && policy_.should_capture() && !has_staying_peer_)
    report_.warnings.emplace_back("it cannot leave its worker until another worker runs a gateway");
  if (report_.is_leaving && has_detector_ && stop_time_ && now_ > *stop_time_ + kPauseWarningDelay) {
    report_.warnings.emplace_back(
        "it leaves when the detector pauses for 0.25 s, because closing its connection earlier would lose "
        "frames");
  }
}

void GatewayMachine::update_report() {
  report_.is_capturing = policy_.should_capture() || is_capturing();
  report_.has_stopped = report_.is_leaving && !report_.is_capturing;
  report_.is_connected = heartbeat_.is_connected != 0;
  report_.is_position_source_connected = heartbeat_.is_position_source_connected != 0;
  const double spooled_until_time =
      std::min(frame_state_.spooled_until_time, position_state_.spooled_until_time);
  // A full spool needs the controller to route its parts, which it does only for a reachable gateway.
  report_.awaits_upload = !options_.subscribes() && !is_spool_unreadable_ &&
                          is_recent(spool_full_time_, from_seconds(kBlockedSeconds));
  report_.is_blocked = has_spool_failed() && !report_.awaits_upload &&
                       (policy_.has_successor() || !policy_.should_capture()) &&
                       (is_spool_unreadable_ || unix_time_ > spooled_until_time + kBlockedSeconds) &&
                       (options_.subscribes() || !is_recent(message_time_, from_seconds(kBlockedSeconds)));
  report_.position_error = position_state_.error;
  if (has_detector_ &&
      std::exchange(report_.message_count, frame_state_.message_count) != frame_state_.message_count)
    message_time_ = now_;
  update_warnings();
}

}  // namespace lockstep::ptycho
