#include "ptycho/pipeline/gateway_instance.h"

#include <fstream>

#include "ptycho/control/stop_conditions.h"
#include "ptycho/gateway/connection_policy.h"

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

/// Exists while a standby captures.
constexpr char kTakeoverFileName[] = "takeover";

bool has_file(const std::filesystem::path& path) {
  std::error_code error;
  return std::filesystem::exists(path, error);
}

bool is_recent(TimePoint time, Duration lifetime = kHeartbeatLifetime) {
  return time != TimePoint() && Clock::now() < time + lifetime;
}

}  // namespace

Result<std::unique_ptr<GatewayInstance>> GatewayInstance::open(const PipelineOptions& options,
                                                               GatewayReport identity,
                                                               const std::filesystem::path& directory) {
  std::error_code error;  // Spool::open reports an unusable directory.
  identity.follows_failure = !std::filesystem::create_directory(directory, error);
  LOCKSTEP_ASSIGN_OR_RETURN(auto frame_spool, Spool::open(directory / "frames"));
  LOCKSTEP_ASSIGN_OR_RETURN(auto position_spool, Spool::open(directory / "positions"));
  return std::make_unique<GatewayInstance>(options, std::move(identity), directory, std::move(frame_spool),
                                           std::move(position_spool));
}

GatewayInstance::GatewayInstance(const PipelineOptions& options, GatewayReport identity,
                                 const std::filesystem::path& directory, std::unique_ptr<Spool> frame_spool,
                                 std::unique_ptr<Spool> position_spool)
    : options_(options),
      takeover_path_(directory / kTakeoverFileName),
      has_taken_over_(has_file(takeover_path_)),
      frame_spool_(std::move(frame_spool)),
      position_spool_(std::move(position_spool)),
      report_(std::move(identity)),
      link_(options, *frame_spool_, *position_spool_, {report_}),
      policy_(report_.is_standby && !options.subscribes(), has_taken_over_) {}

bool GatewayInstance::is_finished() const {
  const std::shared_ptr<const ClusterView> view = link_.get_view();
  return link_.has_stopped() || (report_.has_stopped && view && view->pipeline.controller.has_stopped &&
                                 view->pipeline.controller.job_id >= report_.job_id);
}

bool GatewayInstance::has_position_source() const {
  return report_.socket_index == 0 && is_position_url(options_.positions);
}

bool GatewayInstance::has_spool_failed() const { return is_recent(spool_alarm_time_, kSpoolAlarmLifetime); }

bool GatewayInstance::is_spool_slow() const {
  return frame_state_.queued_message_count > 0 &&
         get_unix_time() - frame_state_.spooled_until_time >
             kSpoolDelaySeconds / (frame_state_.is_queue_full ? 4 : 1);
}

void GatewayInstance::inspect_captures() {
  const double now = get_unix_time();
  frame_state_ = detector_ ? detector_->get_statistics() : CaptureStatistics{.spooled_until_time = now};
  position_state_ = positions_ ? positions_->get_state() : PositionCaptureState{.spooled_until_time = now};
  is_spool_unreadable_ = false;
  for (const Spool* spool : {frame_spool_.get(), position_spool_.get()}) {
    const SpoolStatistics statistics = spool->get_statistics();
    is_spool_unreadable_ |= !statistics.read_alarm.empty();
    if (is_spool_unreadable_ || !statistics.alarm.empty()) spool_alarm_time_ = Clock::now();
    if (statistics.is_full) spool_full_time_ = Clock::now();
  }
  const bool keeps_messages = !has_spool_failed() && !is_spool_slow();
  const LinkHealth& positions = position_state_.link_health;
  const bool keeps_positions = positions.is_connected() && !has_spool_failed();
  const bool is_after_end =
      !position_state_.is_acquisition_open && is_recent(position_state_.event_time, kPositionHandoverWindow);
  heartbeat_ = {.job_id = report_.job_id,
                .is_standby = report_.is_standby,
                .is_connected = frame_state_.is_connected && keeps_messages,
                .is_staying = detector_ && !stop_time_ && !report_.is_leaving,
                .is_detector_closed = frame_state_.is_sender_closed && keeps_messages,
                .reaches_positions =
                    !positions_ || positions.is_connected() || positions.is_sender_closed(Clock::now()),
                .is_position_source_connected = keeps_positions,
                .is_receiving_positions = keeps_positions && !is_after_end &&
                                          is_recent(position_state_.event_time, kAcquisitionPause),
                .is_shutting_down = shutdown_time_.has_value(),
                .defers_positions = has_position_source() && !positions_};
  if (frame_state_.takes_messages) {
    heartbeat_.connection_state = frame_state_.is_connected && !has_spool_failed() ? ConnectionState::kWorking
                                                                                   : ConnectionState::kFailed;
  }
}

void GatewayInstance::handle_heartbeat(const Heartbeat& peer, JobId current_job_id,
                                       CaptureEvidence& evidence) {
  const TimePoint now = Clock::now();
  if (peer.is_position_source_connected != 0)
    peer_times_.receiving_positions = peer.is_receiving_positions != 0 ? now : TimePoint();
  peer_times_.taking_messages = peer.connection_state != ConnectionState::kClosed ? now : TimePoint();
  if (peer.connection_state == ConnectionState::kWorking) peer_times_.working = now;
  if (peer.is_shutting_down != 0) peer_times_.shutting_down = now;
  if (peer.is_staying == 0 || peer.job_id < current_job_id) return;
  if (peer.is_position_source_connected != 0) peer_times_.positions_connected = now;
  if (peer.can_capture()) peer_times_.able_to_capture = now;
  if (peer.defers_positions != 0 && peer.is_standby == 0) peer_times_.deferring_positions = now;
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
    peer_times_.preferred = now;
}

void GatewayInstance::inspect_peers(const ClusterView& view, CaptureEvidence& evidence) {
  const GatewayId own_id = frame_spool_->get_identity();
  const JobId current_job_id = view.pipeline.controller.job_id;
  if (view.heartbeat_socket) {
    for (const Heartbeat& heartbeat : view.heartbeat_socket->receive_heartbeats(own_id))
      handle_heartbeat(heartbeat, current_job_id, evidence);
  }
  has_staying_peer_ = false;
  std::map<GatewayId, uint64_t> revisions;
  for (const auto& [id, peer] : view.pipeline.gateways) {
    evidence.is_registered |= id == own_id && peer.pid == report_.pid;
    if (id == own_id || peer.socket_index != report_.socket_index || peer.is_leaving) continue;
    has_staying_peer_ = true;
    // A new report also shows that its gateway runs, so a handover ends even if a firewall drops datagrams.
    revisions[id] = peer.revision;
    const bool is_new_report = peer_revisions_.contains(id) && peer_revisions_[id] != peer.revision;
    if (!is_new_report || !peer.is_capturing || peer.job_id < current_job_id) continue;
    evidence.has_heard_successor |=
        (peer.is_connected || !frame_state_.is_connected) && !is_recent(peer_times_.deferring_positions);
    if (peer.is_position_source_connected) peer_times_.positions_connected = Clock::now();
  }
  peer_revisions_ = std::move(revisions);
}

bool GatewayInstance::is_cluster_stopping(const ClusterView* view) const {
  if (view != nullptr && view->is_cluster_stopping) return true;
  const bool needs_handover =
      frame_state_.is_connected && !is_recent(peer_times_.shutting_down, kShortClusterStopSilence);
  return !is_recent(view != nullptr ? view->receive_time : start_time_,
                    needs_handover ? kClusterStopSilence : kShortClusterStopSilence);
}

bool GatewayInstance::is_series_in_progress(const ClusterView* view, double time) {
  if (!policy_.should_capture() || report_.is_blocked) return false;
  // The link indexes no records without a view, and only a limited number without a controller.
  if (view == nullptr) return is_recent(message_time_, options_.gateway.idle_timeout);
  const Duration idle_timeout = options_.gateway.idle_timeout;
  const bool has_recent_message = is_recent(std::max(message_time_, start_time_), idle_timeout);
  if (has_recent_message && link_.is_series_in_progress(time)) return true;
  // The scan's status does not show when the other gateway got its last message.
  return (has_recent_message || get_unix_time() < time + to_seconds(idle_timeout)) && view->newest_scan &&
         view->newest_scan->start_time <= time &&
         is_inherited_series_open(*view->newest_scan, link_.describe_spools(),
                                  view->pipeline.controller.routes);
}

CaptureEvidence GatewayInstance::collect_evidence(const ClusterView* view, StopRequest stop_request) {
  const TimePoint now = Clock::now();
  const Duration elapsed_time = now - std::exchange(evidence_time_, now);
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
    inspect_peers(*view, evidence);
  }
  if (stop_request == StopRequest::kWorkerShutdown) {
    if (!shutdown_time_) shutdown_time_ = now;
    const bool is_last = !policy_.has_successor() && is_cluster_stopping(view) &&
                         !is_recent(*shutdown_time_, kShortClusterStopSilence);
    if (!is_last) cluster_stop_time_ = get_unix_time();
    delays_shutdown_ = is_last && is_series_in_progress(view, cluster_stop_time_);
    evidence.must_stop |= is_last && !delays_shutdown_;
  }
  // After a restart without a coordinator, no primary can learn this standby's address.
  evidence.is_registered |= view == nullptr && report_.follows_failure;
  evidence.is_leaving = report_.is_leaving;
  evidence.has_connection = detector_ != nullptr;
  evidence.has_spool_failed = has_spool_failed() && !options_.subscribes();
  return evidence;
}

bool GatewayInstance::may_connect() const {
  if (report_.is_capturing && link_.is_capture_announced()) return true;
  if (!report_.is_standby || options_.subscribes())
    return report_.follows_failure || Clock::now() > start_time_ + kAnnouncementTimeout;
  return has_taken_over_ || !is_recent(idle_time_, kTakeoverAnnouncementTimeout);
}

Status GatewayInstance::start_detector_capture() {
  CaptureOptions capture{.address = options_.detector_addresses.at(report_.socket_index),
                         .subscribes = options_.subscribes(),
                         .time_to_live = options_.gateway.heartbeat_timeout};
  if (options_.gateway.retains_only_crop) capture.retained_crop = options_.reconstruction.parameters.geometry;
  report_.is_capturing = true;
  // The forwarder must not take the first messages for those of a stopped capture.
  link_.set_local_state({report_});
  LOCKSTEP_ASSIGN_OR_RETURN(detector_, DetectorCapture::connect(capture, *frame_spool_));
  capture_start_time_ = Clock::now();
  if (report_.is_standby && !options_.subscribes()) {
    fmt::print("the standby connects to {}\n", capture.address);
    report_.follows_failure |= has_staying_peer_;
  }
  return {};
}

Status GatewayInstance::update_detector_capture(const ClusterView* view, bool must_stop) {
  if (detector_ && detector_->wait_until_stopped({})) {
    detector_.reset();
    detector_close_time_ = Clock::now();
  }
  if (detector_) {
    detector_->set_peer_connections(
        {.is_working = is_recent(peer_times_.working),
         .can_replace = is_recent(peer_times_.able_to_capture, options_.gateway.heartbeat_timeout),
         .has_failed = !is_recent(peer_times_.working) && !has_spool_failed() &&
                       is_recent(peer_times_.taking_messages,
                                 options_.gateway.heartbeat_timeout + kHeartbeatLifetime)});
  }
  if (policy_.should_capture()) {
    stop_time_.reset();
    if (detector_) detector_->cancel_stop();
    return !detector_ && may_connect() ? start_detector_capture() : Status();
  }
  idle_time_ = Clock::now();
  if (!detector_) return {};
  if (!stop_time_) stop_time_ = Clock::now();
  if (must_stop && view != nullptr && view->pipeline.is_stopping) {
    detector_->request_stop(options_.subscribes() ? Duration() : kPipelineStopPauseTimeout);
  } else {
    detector_->request_stop(options_.subscribes() && policy_.has_successor() ? kSubscriberOverlap
                                                                             : Duration::max());
  }
  return {};
}

bool GatewayInstance::may_connect_positions(const ClusterView* view) const {
  if (!is_pushed_position_url(options_.positions)) return true;
  if (is_recent(peer_times_.receiving_positions)) return false;
  // A new process has not yet heard its peers.
  if (report_.is_standby && options_.subscribes()) return !is_recent(start_time_, kPrimaryStartTimeout);
  const auto is_connected_peer = [this](const auto& entry) {
    return entry.first != frame_spool_->get_identity() && entry.second.is_position_source_connected;
  };
  return view == nullptr || !is_recent(start_time_, kAnnouncementTimeout) ||
         std::ranges::none_of(view->pipeline.gateways, is_connected_peer);
}

bool GatewayInstance::awaits_positions(const ClusterView* view, TimePoint activity_time) {
  const Duration idle_timeout = options_.gateway.idle_timeout;
  if (!shutdown_time_) {
    return view != nullptr && view->awaits_positions && !options_.stops_after_first_scan &&
           is_recent(activity_time, idle_timeout);
  }
  return is_recent(message_time_, kShutdownPositionTimeout) ||
         (view != nullptr && has_pending_positions(*view));
}

bool GatewayInstance::has_pending_positions(const ClusterView& view) {
  // The acquisitions of later series would extend a timeout from the latest position without limit.
  return positions_ &&
         is_recent(std::max(message_time_, capture_start_time_), options_.gateway.idle_timeout) &&
         are_positions_pending(view.newest_scan, link_.describe_spools(),
                               view.pipeline.controller.acquisitions);
}

bool GatewayInstance::is_scan_in_progress() {
  const std::shared_ptr<const ClusterView> view = link_.get_view();
  return view && (is_series_in_progress(view.get(), link_.describe_spools().frames.indexed_until_time) ||
                  has_pending_positions(*view));
}

Status GatewayInstance::update_position_capture(const ClusterView* view, bool must_stop) {
  if (positions_ && position_state_.has_stopped) positions_.reset();
  // Two connections to a PUSH socket would divide the samples of a frame.
  const bool has_preferred_peer = is_recent(
      peer_times_.preferred, options_.subscribes() ? kPositionSourceTimeToLive : kHeartbeatLifetime);
  const bool is_responsible = detector_ && has_position_source() &&
                              !(is_pushed_position_url(options_.positions) && has_preferred_peer);
  if (is_responsible && !positions_ && may_connect_positions(view)) {
    LOCKSTEP_ASSIGN_OR_RETURN(auto source,
                              PositionSource::connect(options_.positions, options_.position_stream));
    link_.set_local_state({report_});
    positions_.emplace(std::move(source), *position_spool_);
  }
  if (is_responsible || !positions_) return {};
  const TimePoint message_time = std::max(detector_close_time_, position_state_.event_time);
  // A close cannot be withdrawn, so a primary must not begin it only because a handshake or an answer is
  // pending.
  const bool needs_connection =
      position_state_.link_health.is_connected() || (heartbeat_.is_staying != 0 && !report_.is_standby);
  // A successor connects to a PUSH socket between two acquisitions, unless its job has another source.
  const bool awaits_successor = is_pushed_position_url(options_.positions) && needs_connection &&
                                !is_recent(peer_times_.positions_connected) &&
                                (detector_ || is_recent(message_time, 2 * kAcquisitionPause));
  const bool keeps_reading = must_stop ? awaits_positions(view, message_time) : awaits_successor;
  if (!keeps_reading) positions_->request_stop();
  delays_shutdown_ |= shutdown_time_ && must_stop && keeps_reading;
  return {};
}

void GatewayInstance::update_takeover_file() {
  const bool has_taken_over = report_.is_standby && is_capturing();
  // A takeover outlasts the worker's shutdown.
  if (shutdown_time_ || std::exchange(has_taken_over_, has_taken_over) == has_taken_over) return;
  // After an error, the standby's next process needs a coordinator to take over, or takes over needlessly.
  std::error_code error;
  if (has_taken_over) {
    std::ofstream(takeover_path_).close();
  } else {
    std::filesystem::remove(takeover_path_, error);
  }
}

void GatewayInstance::update_warnings() {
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
  if (report_.is_leaving && detector_ && stop_time_ && Clock::now() > *stop_time_ + kPauseWarningDelay) {
    report_.warnings.emplace_back(
        "it leaves when the detector pauses for 0.25 s, because closing its connection earlier would lose "
        "frames");
  }
}

void GatewayInstance::update_report() {
  report_.is_capturing = policy_.should_capture() || is_capturing();
  report_.has_stopped = report_.is_leaving && !report_.is_capturing;
  report_.is_connected = heartbeat_.is_connected != 0;
  report_.is_position_source_connected = heartbeat_.is_position_source_connected != 0;
  const double spooled_until_time =
      std::min(frame_state_.spooled_until_time, position_state_.spooled_until_time);
  // A full spool needs the controller to route its parts, which it does only for a reachable gateway.
  const bool awaits_upload = !options_.subscribes() && !is_spool_unreadable_ &&
                             is_recent(spool_full_time_, from_seconds(kBlockedSeconds));
  report_.is_blocked = has_spool_failed() && !awaits_upload &&
                       (policy_.has_successor() || !policy_.should_capture()) &&
                       (is_spool_unreadable_ || get_unix_time() > spooled_until_time + kBlockedSeconds) &&
                       (options_.subscribes() || !is_recent(message_time_, from_seconds(kBlockedSeconds)));
  report_.position_error = position_state_.error;
  if (detector_ &&
      std::exchange(report_.message_count, frame_state_.message_count) != frame_state_.message_count)
    message_time_ = Clock::now();
  update_warnings();
  link_.set_local_state({report_,
                         {detector_ != nullptr, frame_state_.spooled_until_time},
                         {positions_.has_value(), position_state_.spooled_until_time},
                         shutdown_time_.has_value()});
}

void GatewayInstance::send_heartbeats(const ClusterView& view) {
  // A change is sent at once, so that a handover of positions fits between two acquisitions.
  const bool has_changed = std::exchange(sent_heartbeat_, heartbeat_) != heartbeat_;
  if (!view.heartbeat_socket || (!has_changed && Clock::now() < next_heartbeat_time_)) return;
  next_heartbeat_time_ = Clock::now() + kHeartbeatInterval;
  for (const auto& [id, address] : view.peer_addresses) {
    Heartbeat heartbeat = heartbeat_;
    heartbeat.receiver_id = id;
    view.heartbeat_socket->send_heartbeat(address, heartbeat);
  }
}

Status GatewayInstance::advance_state(StopRequest stop_request) {
  const std::shared_ptr<const ClusterView> view = link_.get_view();
  const CaptureEvidence evidence = collect_evidence(view.get(), stop_request);
  policy_.handle_evidence(evidence);
  LOCKSTEP_RETURN_IF_ERROR(update_detector_capture(view.get(), evidence.must_stop));
  LOCKSTEP_RETURN_IF_ERROR(update_position_capture(view.get(), evidence.must_stop));
  inspect_captures();
  update_takeover_file();
  update_report();
  if (view && (is_capturing() || shutdown_time_ || heartbeat_ != sent_heartbeat_)) send_heartbeats(*view);
  return {};
}

}  // namespace lockstep::ptycho
