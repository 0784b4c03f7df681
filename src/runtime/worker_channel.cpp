#include "runtime/worker_channel.h"

#include "common/error_message.h"
#include "common/runtime_protocol.h"

namespace lockstep {

Result<WorkerChannel::Message> WorkerChannel::receive_message() {
  LOCKSTEP_ASSIGN_OR_RETURN(SocketMessage frame, receive_socket_message(socket_.get()));
  Message message{.descriptors = std::move(frame.descriptors)};
  if (!message.content.ParseFromString(frame.payload)) {
    return make_error(ErrorCode::kInternal, "the worker sent a malformed message of {} bytes",
                      frame.payload.size());
  }
  // A worker of version 1 does not compare the versions itself.
  if (message.content.protocol_version() == 0) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the program has runtime protocol version {}, but the worker has version 1; link the "
                      "program with the cluster's release of Lockstep",
                      kRuntimeProtocolVersion);
  }
  return message;
}

Status WorkerChannel::send_message(proto::ProcessMessage message, std::span<const int> descriptors) {
  message.set_protocol_version(kRuntimeProtocolVersion);
  return send_socket_message(socket_.get(), message.SerializeAsString(), descriptors);
}

Result<uint64_t> WorkerChannel::send_request(proto::ProcessMessage request,
                                             std::span<const int> descriptors) {
  request.set_request_id(++last_request_id_);
  if (request.has_read() || request.has_write() || request.has_checkpoint())
    storage_request_ids_.insert(last_request_id_);
  LOCKSTEP_RETURN_IF_ERROR(send_message(std::move(request), descriptors));
  return last_request_id_;
}

Result<WorkerChannel::Message> WorkerChannel::wait_for_reply(uint64_t request_id) {
  const TimePoint start_time = Clock::now();
  while (!unclaimed_replies_.contains(request_id)) {
    LOCKSTEP_ASSIGN_OR_RETURN(Message message, receive_message());
    if (!message.content.has_reply()) {
      return make_error(ErrorCode::kInternal, "the worker sent a command before it answered request {}",
                        request_id);
    }
    const uint64_t answered_request_id = message.content.reply().request_id();
    unclaimed_replies_.emplace(answered_request_id, std::move(message));
    if (discarded_ids_.erase(answered_request_id) > 0) discard_reply(answered_request_id);
  }
  prefetch_ids_.erase(request_id);
  if (storage_request_ids_.erase(request_id) > 0) storage_wait_ += Clock::now() - start_time;
  Message message = std::move(unclaimed_replies_.extract(request_id).mapped());
  LOCKSTEP_RETURN_IF_ERROR(to_status(message.content.reply().error()));
  return message;
}

Result<WorkerChannel::Message> WorkerChannel::call_worker(proto::ProcessMessage request) {
  LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t request_id, send_request(std::move(request)));
  return wait_for_reply(request_id);
}

Result<std::optional<uint64_t>> WorkerChannel::send_prefetch(proto::ProcessMessage request) {
  constexpr size_t kMaximumPrefetchCount = 15;
  if (prefetch_ids_.size() == kMaximumPrefetchCount) return std::nullopt;
  LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t request_id, send_request(std::move(request)));
  prefetch_ids_.insert(request_id);
  return request_id;
}

void WorkerChannel::discard_reply(uint64_t request_id) {
  storage_request_ids_.erase(request_id);
  if (unclaimed_replies_.erase(request_id) > 0) {
    prefetch_ids_.erase(request_id);
  } else {
    discarded_ids_.insert(request_id);
  }
}

Status PendingRequest::send_request(proto::ProcessMessage request, std::span<const int> descriptors) {
  LOCKSTEP_CHECK(!request_id_);
  LOCKSTEP_ASSIGN_OR_RETURN(request_id_, channel_.send_request(std::move(request), descriptors));
  return {};
}

Status PendingRequest::wait_for_reply() {
  if (!request_id_) return {};
  return channel_.wait_for_reply(*std::exchange(request_id_, std::nullopt)).status();
}

}  // namespace lockstep
