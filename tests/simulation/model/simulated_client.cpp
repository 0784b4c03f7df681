#include "simulation/model/simulated_client.h"

namespace lockstep::simulation {
namespace {

constexpr Duration kPingInterval = 1s;
constexpr Duration kSilenceTimeout = 2500ms;

}  // namespace

SimulatedClient::SimulatedClient(World& world, std::string user)
    : world_(world), user_(std::move(user)), session_id_(world.kernel.draw_identifier()) {
  schedule_reconnection();
}

void SimulatedClient::send_request(proto::ClientRequest request, ResponseHandler handle_response) {
  request.set_request_id(++request_count_);
  const PendingRequest& pending =
      pending_requests_[request_count_] = {request.SerializeAsString(), std::move(handle_response)};
  if (is_session_open_) socket_->send_frame(pending.frame);
}

void SimulatedClient::send_catalog_request(const storage::wire::CatalogRequest& request,
                                           CatalogResponseHandler handle_response) {
  proto::ClientRequest envelope;
  envelope.mutable_storage()->set_body(request.SerializeAsString());
  send_request(std::move(envelope),
               [handle_response = std::move(handle_response)](const proto::ClientResponse& response) {
                 auto body = parse_message<storage::wire::CatalogResponse>(response.storage().body());
                 body.mutable_error()->MergeFrom(response.error());
                 handle_response(body);
               });
}

void SimulatedClient::schedule_reconnection() {
  socket_.reset();
  is_session_open_ = false;
  connection_lifetime_ = {};
  coordinator_index_ = (coordinator_index_ + 1) % world_.shape.coordinator_count;
  world_.kernel.schedule_action(connection_lifetime_, world_.kernel.draw_duration(20ms, 300ms),
                                [this] { open_session(); });
}

void SimulatedClient::open_session() {
  socket_ = world_.network.open_connection(kClientMachine, connection_lifetime_,
                                           get_coordinator_machine(coordinator_index_), user_);
  socket_->on_frame = std::bind_front(&SimulatedClient::handle_frame, this);
  socket_->on_closed = [this] { schedule_reconnection(); };
  proto::ClientRequest request;
  request.mutable_open_session()->set_session_id(session_id_);
  socket_->send_frame(request.SerializeAsString());
  last_response_time_ = world_.kernel.get_time();
  check_connection();
}

void SimulatedClient::check_connection() {
  if (world_.kernel.get_time() - last_response_time_ > kSilenceTimeout) return schedule_reconnection();
  proto::ClientRequest request;
  request.set_ping(true);
  socket_->send_frame(request.SerializeAsString());
  world_.kernel.schedule_action(connection_lifetime_, kPingInterval, [this] { check_connection(); });
}

void SimulatedClient::handle_frame(const std::string& frame) {
  last_response_time_ = world_.kernel.get_time();
  const auto response = parse_message<proto::ClientResponse>(frame);
  if (static_cast<ErrorCode>(response.error().code()) == ErrorCode::kUnavailable)
    return schedule_reconnection();
  if (response.has_session() && !std::exchange(is_session_open_, true)) {
    for (const auto& [request_id, pending] : pending_requests_) socket_->send_frame(pending.frame);
  }
  if (const auto pending = pending_requests_.extract(response.request_id()))
    pending.mapped().handle_response(response);
}

}  // namespace lockstep::simulation
