#include "coordinator/server/core_driver.h"

#include "common/error_message.h"
#include "common/log.h"

namespace lockstep::coordinator {
namespace {

constexpr Duration kTickInterval = std::chrono::milliseconds(50);

bool has_full_queue(const Connection& connection) {
  return connection.get_queued_size_bytes() > ConnectionOptions().maximum_queued_size_bytes;
}

// Services use a worker's credentials for client connections. Field 1 of a ClientRequest has another wire
// type than the incarnation, and is therefore skipped.
bool is_worker_message(const PeerIdentity& identity, const std::string& bytes) {
  proto::WorkerMessage message;
  return identity.role == PeerRole::kWorker && message.ParseFromString(bytes) && message.incarnation() != 0;
}

}  // namespace

CoreDriver::CoreDriver(EventLoop& loop, TlsContext tls_context, MetadataStore& store,
                       std::function<void(const Status&)> on_stopped)
    : loop_(loop),
      tls_context_(std::move(tls_context)),
      store_(store),
      on_stopped_(std::move(on_stopped)),
      tick_timer_(loop) {}

void CoreDriver::accept_connection(FileDescriptor socket) {
  if (!core_ && store_.check_free_space().ok()) return;
  const ConnectionId connection_id{++last_connection_id_.value};
  peers_[connection_id].connection = Connection::create_tls_server(
      loop_, std::move(socket), tls_context_,
      {.on_frame =
           [this, connection_id](const Frame& frame) {
             step_meter_.run_step("message", [&] { handle_frame(connection_id, frame.bytes); });
           },
       .on_closed =
           [this, connection_id](const Status& status) {
             if (status.code() != ErrorCode::kUnavailable)
               log_warning("connection rejected: reason={:?}", status.message());
             close_connection(connection_id);
           }},
      // A worker that stops reading times out. apply_effects limits the queue of a client.
      {.maximum_queued_size_bytes = SIZE_MAX});
}

void CoreDriver::start_core(std::unique_ptr<CoordinatorCore> core) {
  core_ = std::move(core);
  tick_timer_.start_periodic(kTickInterval, [this] {
    step_meter_.run_step("tick", [this] { core_->advance_time(Clock::now()); });
    schedule_effects();
  });
  schedule_effects();
}

void CoreDriver::stop_core() {
  ++stopped_core_count_;
  tick_timer_.cancel();
  peers_.clear();
  core_.reset();
}

void CoreDriver::handle_frame(ConnectionId connection_id, const std::string& bytes) {
  Peer& peer = peers_.at(connection_id);
  const PeerIdentity& identity = peer.connection->get_peer_identity();
  if (peer.protocol == Protocol::kUndetermined) {
    peer.protocol = is_worker_message(identity, bytes) ? Protocol::kWorker : Protocol::kClient;
  }
  if (!core_) {
    const Status status = store_.check_free_space();
    if (status.ok() || peer.protocol == Protocol::kWorker || has_full_queue(*peer.connection))
      return close_connection(connection_id);
    proto::ClientResponse response;
    *response.mutable_error() = to_proto(status);
    return peer.connection->send(response.SerializeAsString());
  }
  const bool is_accepted = peer.protocol == Protocol::kWorker
                               ? handle_worker_frame(connection_id, bytes)
                               : handle_client_frame(connection_id, identity, bytes);
  if (!is_accepted) close_connection(connection_id);
  schedule_effects();
}

bool CoreDriver::handle_worker_frame(ConnectionId connection_id, const std::string& bytes) {
  proto::WorkerMessage message;
  if (!message.ParseFromString(bytes)) return false;
  core_->handle_worker_message(connection_id, message, Clock::now());
  return true;
}

bool CoreDriver::handle_client_frame(ConnectionId connection_id, const PeerIdentity& identity,
                                     const std::string& bytes) {
  proto::ClientRequest request;
  if (!request.ParseFromString(bytes)) {
    if (request.request_case() == proto::ClientRequest::REQUEST_NOT_SET) return false;
    // Without an answer the client would repeat the request. Its request_id precedes the invalid field.
    proto::ClientResponse response;
    response.set_request_id(request.request_id());
    *response.mutable_error() = to_proto({ErrorCode::kInvalidArgument,
                                          "the request is malformed: the names of jobs, stages, files, "
                                          "datasets, labels and users must be UTF-8"});
    Connection& connection = *peers_.at(connection_id).connection;
    connection.send(response.SerializeAsString());
    return !has_full_queue(connection);
  }
  core_->handle_client_request(connection_id, identity, request, Clock::now());
  return true;
}

void CoreDriver::close_connection(ConnectionId connection_id) {
  peers_.erase(connection_id);
  if (!core_) return;
  step_meter_.run_step("disconnection",
                       [&] { core_->handle_connection_closed(connection_id, Clock::now()); });
  schedule_effects();
}

void CoreDriver::schedule_effects() {
  if (std::exchange(are_effects_scheduled_, true)) return;
  loop_.post([this] {
    are_effects_scheduled_ = false;
    if (core_) step_meter_.run_step("effects", [this] { apply_effects(); });
  });
}

void CoreDriver::apply_effects() {
  CoordinatorEffects effects = core_->take_effects();
  if (effects.transaction) execute_transaction(std::move(*effects.transaction));
  for (auto& frame : effects.frames) {
    const auto peer = peers_.find(frame.connection_id);
    if (peer == peers_.end()) continue;
    Connection& connection = *peer->second.connection;
    if (peer->second.protocol == Protocol::kClient && has_full_queue(connection)) {
      close_connection(frame.connection_id);
    } else {
      connection.send(std::move(frame.bytes));
    }
  }
  for (const ConnectionId connection_id : effects.closed_connections) peers_.erase(connection_id);
  for (const std::string& line : effects.log_lines) log_info("{}", line);
  if (effects.has_backlog) schedule_effects();
  if (!effects.stop_reason.ok()) on_stopped_(effects.stop_reason);
}

void CoreDriver::execute_transaction(Transaction transaction) {
  const auto on_result = [this, count = stopped_core_count_](const TransactionResult& result) {
    if (count != stopped_core_count_) return;
    step_meter_.run_step("transaction", [&] { core_->handle_transaction_result(result, Clock::now()); });
    schedule_effects();
  };
  store_.execute_transaction(std::move(transaction), on_result);
}

}  // namespace lockstep::coordinator
