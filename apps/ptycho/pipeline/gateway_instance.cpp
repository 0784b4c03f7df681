#include "ptycho/pipeline/gateway_instance.h"

#include <fstream>

namespace lockstep::ptycho {
namespace {

using namespace std::chrono_literals;

constexpr Duration kHeartbeatInterval = 100ms;
/// A new primary connects without a coordinator after this time.
constexpr Duration kAnnouncementTimeout = 1s;
/// A worker's shutdown waits this long for the standby to connect.
constexpr Duration kShutdownHandoverTimeout = 2s;
/// A subscriber that hands over keeps reading for this time, to get what was published before its successor
/// subscribed.
constexpr Duration kSubscriberOverlap = 1s;
/// `pipeline stop` waits this long for a pause of the detector.
constexpr Duration kPipelineStopPauseTimeout = 1s;
/// A longer wait for a pause of the detector is reported.
constexpr Duration kPauseWarningDelay = 2s;

/// Exists while a standby captures.
constexpr char kTakeoverFileName[] = "takeover";

bool has_file(const std::filesystem::path& path) {
  std::error_code error;
  return std::filesystem::exists(path, error);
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
  if (evidence.has_heard_primary)
    has_heard_primary_during_outage_ = Clock::now() > view.receive_time + kAnnouncementTimeout;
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
  stop_time_.reset();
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

bool GatewayInstance::may_connect() const {
  if (report_.is_capturing && link_.is_capture_announced()) return true;
  if (!report_.is_standby || options_.subscribes())
    return report_.follows_failure || Clock::now() > start_time_ + kAnnouncementTimeout;
  // A standby that lost the cluster and the primary together is probably cut off, and would keep half of the
  // frames from a healthy primary.
  return has_taken_over_ || has_heard_primary_during_outage_;
}

void GatewayInstance::stop_captures(const ClusterView* view, bool has_successor) {
  if (!stop_time_) stop_time_ = Clock::now();
  if (view != nullptr && view->pipeline.is_stopping) {
    detector_->request_stop(options_.subscribes() ? Duration() : kPipelineStopPauseTimeout);
  } else {
    detector_->request_stop(options_.subscribes() && has_successor ? kSubscriberOverlap : Duration::max());
  }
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
  if (report_.is_leaving && detector_ && stop_time_ && Clock::now() > *stop_time_ + kPauseWarningDelay) {
    report_.warnings.emplace_back(
        "it leaves when the detector pauses for 0.25 s, because closing its connection earlier would lose "
        "frames");
  }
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
  const CaptureEvidence evidence = collect_evidence(view.get(), stop_request);
  policy_.handle_evidence(evidence);
  if (!detector_ && policy_.should_capture() && may_connect()) {
    report_.is_capturing = true;
    LOCKSTEP_RETURN_IF_ERROR(start_captures());
  }
  if (detector_ && !policy_.should_capture()) stop_captures(view.get(), evidence.has_heard_successor);
  if (detector_ && stop_time_ && detector_->wait_until_stopped({})) {
    detector_.reset();
    positions_.reset();
  }
  update_takeover_file();
  update_report();
  if (view && detector_ && !stop_time_ && !report_.is_leaving) send_heartbeats(*view);
  return {};
}

}  // namespace lockstep::ptycho
