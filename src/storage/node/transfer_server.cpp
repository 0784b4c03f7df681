#include "storage/node/transfer_server.h"

#include "common/error_message.h"
#include "net/authentication.h"
#include "storage/format/block_grant.h"
#include "storage/format/containers.h"

namespace lockstep::storage {
namespace {

/// Of all appends that wait for the disk.
constexpr size_t kMaximumPendingPayloadBytes = size_t{64} << 20;
/// Of the responses that wait for one connection.
constexpr size_t kMaximumQueuedResponseBytes = size_t{1} << 20;

}  // namespace

Result<uint16_t> TransferServer::start_listening(const Endpoint& endpoint, std::string data_key,
                                                 uint32_t worker_id) {
  data_key_ = std::move(data_key);
  AcceptorOptions options{.key = data_key_, .restricted_key = derive_user_key(data_key_)};
  options.check_hello = [expected = make_transfer_hello(worker_id)](const std::string& hello) {
    if (hello == expected) return Status();
    return make_error(ErrorCode::kUnavailable, "the port serves '{}', not '{}'", expected, hello);
  };
  options.on_accepted = [this](FileDescriptor socket, const std::string&) {
    add_connection(std::move(socket), /*needs_grants=*/false);
  };
  options.on_restricted_accepted = [this](FileDescriptor socket, const std::string&) {
    add_connection(std::move(socket), /*needs_grants=*/true);
  };
  LOCKSTEP_ASSIGN_OR_RETURN(listener_, listen_authenticated(loop_, endpoint, std::move(options)));
  return listener_->get_port();
}

bool TransferServer::has_grants(const wire::TransferRequest& request) const {
  if (request.has_append()) return has_grant(data_key_, BlockOperation::kAppend, request.append().id());
  if (request.has_verify()) return has_grant(data_key_, BlockOperation::kRead, request.verify());
  if (!request.has_read()) return request.has_ping();
  return request.read().program_sha256().empty() &&
         std::ranges::all_of(request.read().ranges(), [this](const wire::BlockRange& range) {
           return has_grant(data_key_, BlockOperation::kRead, range.id());
         });
}

void TransferServer::add_connection(FileDescriptor socket, bool needs_grants) {
  const uint64_t id = ++last_connection_id_;
  channels_.try_emplace(
      id, loop_, std::move(socket),
      [this, id, needs_grants](const wire::TransferRequest& request, Payload payload) {
        if (!needs_grants || has_grants(request)) return handle_request(id, request, std::move(payload));
        send_response(id, request.request_id(), {}, {make_missing_grant_error()});
      },
      [this, id](const Status&) { channels_.erase(id); },
      [this, id] { update_backpressure(id, disk_waiter_ids_.contains(id)); });
}

void TransferServer::handle_request(uint64_t connection_id, const wire::TransferRequest& request,
                                    Payload payload) {
  const size_t size_bytes = payload.bytes.size();
  pending_payload_bytes_ += size_bytes;
  if (size_bytes > 0 && pending_payload_bytes_ > kMaximumPendingPayloadBytes) {
    disk_waiter_ids_.insert(connection_id);
    update_backpressure(connection_id, true);
  }
  handler_(request, std::move(payload),
           [this, connection_id, request_id = request.request_id(), size_bytes,
            start_time = Clock::now()](TransferResult result) {
             send_response(connection_id, request_id, Clock::now() - start_time, std::move(result));
             pending_payload_bytes_ -= size_bytes;
             if (pending_payload_bytes_ > kMaximumPendingPayloadBytes) return;
             for (const uint64_t id : std::exchange(disk_waiter_ids_, {})) update_backpressure(id, false);
           });
}

void TransferServer::send_response(uint64_t connection_id, uint64_t request_id, Duration service_time,
                                   TransferResult result) {
  Channel* channel = find_value(channels_, connection_id);
  if (channel == nullptr) return;
  wire::TransferResponse response;
  response.set_request_id(request_id);
  response.set_service_microseconds(service_time / std::chrono::microseconds(1));
  if (!result.status.ok()) *response.mutable_error() = to_proto(result.status);
  for (const uint32_t index : result.missing_range_indexes) response.add_missing_range_indexes(index);
  channel->send_message(response, std::move(result.payload));
  update_backpressure(connection_id, disk_waiter_ids_.contains(connection_id));
}

void TransferServer::update_backpressure(uint64_t connection_id, bool waits_for_disk) {
  Channel* channel = find_value(channels_, connection_id);
  if (channel == nullptr) return;
  Connection& connection = channel->get_connection();
  connection.set_receiving_paused(waits_for_disk ||
                                  connection.get_queued_size_bytes() > kMaximumQueuedResponseBytes);
}

}  // namespace lockstep::storage
