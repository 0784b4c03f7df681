#include "ptycho/pipeline/gateway_instance.h"

namespace lockstep::ptycho {
namespace {

using namespace std::chrono_literals;

constexpr Duration kHeartbeatInterval = 100ms;
/// A new primary connects without a coordinator after this time.
constexpr Duration kAnnouncementTimeout = 1s;
/// A worker's shutdown waits this long for the standby to connect.
constexpr Duration kShutdownHandoverTimeout = 2s;

// The longest waits for a pause of the detector, at which a disconnection loses nothing.
constexpr Duration kHandoverPauseTimeout = 24h;
constexpr Duration kShutdownPauseTimeout = 45s;
constexpr Duration kPipelineStopPauseTimeout = 1s;

}  // namespace

Result<std::unique_ptr<GatewayInstance>> GatewayInstance::open(const PipelineOptions& options,
                                                               GatewayReport identity,
                                                               const std::filesystem::path& directory) {
  std::error_code error;  // Spool::open reports an unusable directory.
  identity.follows_failure = !std::filesystem::create_directory(directory, error);
  LOCKSTEP_ASSIGN_OR_RETURN(auto frame_spool, Spool::open(directory / "frames"));
  LOCKSTEP_ASSIGN_OR_RETURN(auto position_spool, Spool::open(directory / "positions"));
  return std::make_unique<GatewayInstance>(options, std::move(identity), std::move(frame_spool),
                                           std::move(position_spool));
}

GatewayInstance::GatewayInstance(const PipelineOptions& options, GatewayReport identity,
                                 std::unique_ptr<Spool> frame_spool, std::unique_ptr<Spool> position_spool)
    : options_(options),
      frame_spool_(std::move(frame_spool)),
      position_spool_(std::move(position_spool)),
      report_(std::move(identity)),
      link_(options, *frame_spool_, *position_spool_, {report_}),
      policy_(report_.is_standby && !options.subscribes()) {}

bool GatewayInstance::is_finished() const {
  const std::shared_ptr<const ClusterView> view = link_.get_view();
  return link_.has_stopped() || (report_.has_stopped && view && view->pipeline.controller.has_stopped &&
                                 view->pipeline.controller.job_id >= report_.job_id);
}

void GatewayInstance::inspect_peers(const ClusterView& view, CaptureEvidence& evidence) {
  const GatewayId own_id = frame_spool_->get_identity();
  const auto is_successor = [&](JobId job_id, bool is_connected) {
    return job_id >= view.pipeline.controller.job_id && (is_connected || !report_.is_connected);
  };
  if (view.heartbeat_socket) {
    for (const Heartbeat& heartbeat : view.heartbeat_socket->receive_heartbeats(own_id)) {
      if (!is_successor(heartbeat.job_id, heartbeat.is_connected != 0)) continue;
      evidence.has_heard_successor = true;
      evidence.has_heard_primary |= heartbeat.is_standby == 0;
    }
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
    evidence.has_heard_successor |=
        is_new_report && peer.is_capturing && is_successor(peer.job_id, peer.is_connected);
  }
  peer_revisions_ = std::move(revisions);
}

CaptureEvidence GatewayInstance::collect_evidence(const ClusterView* view, StopRequest stop_request) {
  const TimePoint now = Clock::now();
  CaptureEvidence evidence{.elapsed_seconds = to_seconds(now - std::exchange(evidence_time_, now))};
  report_.is_leaving |= stop_request != StopRequest::kNone;
  if (view != nullptr) {
    const ControllerRecord& controller = view->pipeline.controller;
    const bool is_outdated = controller.job_id > report_.job_id;
    evidence.must_stop =
        view->pipeline.is_stopping || (is_outdated && report_.socket_index >= controller.socket_count);
    report_.is_leaving |= is_outdated || evidence.must_stop;
    inspect_peers(*view, evidence);
  }
  if (stop_request == StopRequest::kWorkerShutdown) {
    if (!shutdown_time_) shutdown_time_ = now;
    evidence.must_stop |= !has_staying_peer_ || now > *shutdown_time_ + kShutdownHandoverTimeout;
  }
  evidence.is_leaving = report_.is_leaving;
  return evidence;
}

Status GatewayInstance::start_captures() {
  CaptureOptions capture{.address = options_.detector_addresses.at(report_.socket_index),
                         .subscribes = options_.subscribes()};
  if (options_.gateway.retains_only_crop) capture.retained_crop = options_.reconstruction.parameters.geometry;
  // The forwarder must not take the first messages for those of a stopped capture.
  link_.set_local_state({report_});
  LOCKSTEP_ASSIGN_OR_RETURN(detector_, DetectorCapture::connect(capture, *frame_spool_));
  stop_timeout_ = Duration::max();
  if (report_.is_standby && !options_.subscribes()) {
    fmt::print("the standby connects to {}\n", capture.address);
    report_.follows_failure |= has_staying_peer_;
  }
  if (report_.socket_index != 0 || !is_position_url(options_.positions)) return {};
  LOCKSTEP_ASSIGN_OR_RETURN(auto source,
                            PositionSource::connect(options_.positions, options_.position_stream));
  positions_.emplace(std::move(source), *position_spool_);
  return {};
}

void GatewayInstance::stop_captures(Duration timeout) {
  if (timeout < stop_timeout_) detector_->request_stop(stop_timeout_ = timeout);
}

void GatewayInstance::update_report() {
  const double now = get_unix_time();
  const CaptureStatistics frames =
      detector_ ? detector_->get_statistics() : CaptureStatistics{.spooled_until_time = now};
  const PositionCaptureState positions =
      positions_ ? positions_->get_state() : PositionCaptureState{.spooled_until_time = now};
  report_.is_capturing = policy_.should_capture() || is_capturing();
  report_.has_stopped = report_.is_leaving && !report_.is_capturing;
  report_.is_connected = frames.is_connected;
  report_.is_position_source_connected = positions.is_connected;
  report_.position_error = positions.error;
  if (detector_) report_.message_count = frames.message_count;
  report_.warnings.clear();
  if (report_.is_leaving && policy_.should_capture() && !has_staying_peer_)
    report_.warnings.emplace_back("it cannot leave its worker until another worker runs a gateway");
  link_.set_local_state(
      {report_, {is_capturing(), frames.spooled_until_time}, {is_capturing(), positions.spooled_until_time}});
}

void GatewayInstance::send_heartbeats(const ClusterView& view) {
  if (!view.heartbeat_socket || Clock::now() < next_heartbeat_time_) return;
  next_heartbeat_time_ = Clock::now() + kHeartbeatInterval;
  for (const auto& [id, address] : view.peer_addresses) {
    view.heartbeat_socket->send_heartbeat(
        address, {id, report_.job_id, uint32_t{report_.is_standby}, uint32_t{report_.is_connected}});
  }
}

Status GatewayInstance::advance_state(StopRequest stop_request) {
  const std::shared_ptr<const ClusterView> view = link_.get_view();
  policy_.handle_evidence(collect_evidence(view.get(), stop_request));
  // The controller must know each gateway that may hold frames. A standby that is cut off from the cluster
  // therefore takes no frames from a healthy primary.
  const bool is_primary = !report_.is_standby || options_.subscribes();
  const bool may_connect =
      (report_.is_capturing && link_.is_capture_announced()) ||
      (is_primary && (report_.follows_failure || Clock::now() > start_time_ + kAnnouncementTimeout));
  if (!detector_ && policy_.should_capture() && may_connect) {
    report_.is_capturing = true;
    LOCKSTEP_RETURN_IF_ERROR(start_captures());
  }
  if (detector_ && !policy_.should_capture()) {
    stop_captures(view && view->pipeline.is_stopping ? kPipelineStopPauseTimeout
                  : shutdown_time_                   ? kShutdownPauseTimeout
                                                     : kHandoverPauseTimeout);
  }
  if (detector_ && stop_timeout_ != Duration::max() && detector_->wait_until_stopped({})) {
    detector_.reset();
    positions_.reset();
  }
  update_report();
  if (view && detector_ && stop_timeout_ == Duration::max() && !report_.is_leaving) send_heartbeats(*view);
  return {};
}

}  // namespace lockstep::ptycho
