#include "ptycho/pipeline/gateway_instance.h"

#include <fstream>

namespace lockstep::ptycho {
namespace {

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
      has_takeover_file_(has_file(takeover_path_)),
      frame_spool_(std::move(frame_spool)),
      position_spool_(std::move(position_spool)),
      link_(options, *frame_spool_, *position_spool_, {identity}),
      machine_(options, frame_spool_->get_identity(), std::move(identity), has_takeover_file_, link_,
               Clock::now()) {}

bool GatewayInstance::is_finished() const {
  const std::shared_ptr<const ClusterView> view = link_.get_view();
  const GatewayReport& report = machine_.get_report();
  return link_.has_stopped() || (report.has_stopped && view && view->pipeline.controller.has_stopped &&
                                 view->pipeline.controller.job_id >= report.job_id);
}

bool GatewayInstance::is_scan_in_progress() {
  const std::shared_ptr<const ClusterView> view = link_.get_view();
  return view && machine_.is_scan_in_progress(*view);
}

Status GatewayInstance::start_detector_capture() {
  const GatewayReport& report = machine_.get_report();
  CaptureOptions capture{.address = options_.detector_addresses.at(report.socket_index),
                         .subscribes = options_.subscribes(),
                         .time_to_live = options_.gateway.heartbeat_timeout};
  if (options_.gateway.retains_only_crop) capture.retained_crop = options_.reconstruction.parameters.geometry;
  LOCKSTEP_ASSIGN_OR_RETURN(detector_, DetectorCapture::connect(capture, *frame_spool_));
  if (report.is_standby && !options_.subscribes())
    fmt::print("the standby connects to {}\n", capture.address);
  return {};
}

Status GatewayInstance::apply_effects(const GatewayEffects& effects) {
  // The forwarders must not take the first messages for those of a stopped capture.
  if (effects.starts_detector_capture || effects.starts_position_capture)
    link_.set_local_state({machine_.get_report()});
  if (effects.starts_detector_capture) LOCKSTEP_RETURN_IF_ERROR(start_detector_capture());
  if (detector_) {
    detector_->set_peer_connections(effects.peer_connections);
    if (effects.detector_stop_timeout) {
      detector_->request_stop(*effects.detector_stop_timeout);
    } else {
      detector_->cancel_stop();
    }
  }
  if (effects.deletes_position_capture) positions_.reset();
  if (effects.starts_position_capture) {
    LOCKSTEP_ASSIGN_OR_RETURN(auto source,
                              PositionSource::connect(options_.positions, options_.position_stream));
    positions_.emplace(std::move(source), *position_spool_);
  }
  if (positions_ && effects.stops_position_capture) positions_->request_stop();
  return {};
}

void GatewayInstance::update_takeover_file() {
  if (std::exchange(has_takeover_file_, machine_.has_taken_over()) == machine_.has_taken_over()) return;
  // After an error, the standby's next process needs a coordinator to take over, or takes over needlessly.
  std::error_code error;
  if (has_takeover_file_) {
    std::ofstream(takeover_path_).close();
  } else {
    std::filesystem::remove(takeover_path_, error);
  }
}

Status GatewayInstance::advance_state(StopRequest stop_request) {
  const std::shared_ptr<const ClusterView> view = link_.get_view();
  const HeartbeatSocket* socket = view ? view->heartbeat_socket.get() : nullptr;
  GatewayEvents events{Clock::now(), get_unix_time(), stop_request, view.get()};
  if (socket != nullptr) events.heartbeats = socket->receive_heartbeats(frame_spool_->get_identity());
  events.has_detector_capture_ended = detector_ && detector_->wait_until_stopped({});
  if (events.has_detector_capture_ended) detector_.reset();
  LOCKSTEP_RETURN_IF_ERROR(apply_effects(machine_.handle_events(events)));

  CaptureObservation observation{
      .spools = {frame_spool_->get_statistics(), position_spool_->get_statistics()}};
  if (detector_) observation.frames = detector_->get_statistics();
  if (positions_) observation.positions = positions_->get_state();
  std::optional<Heartbeat> heartbeat = machine_.handle_observation(observation);
  update_takeover_file();
  link_.set_local_state(machine_.get_local_state());
  if (socket == nullptr || !heartbeat) return {};
  for (const auto& [id, address] : view->peer_addresses) {
    heartbeat->receiver_id = id;
    socket->send_heartbeat(address, *heartbeat);
  }
  return {};
}

}  // namespace lockstep::ptycho
