#include "runtime/worker_link_provider.h"

#include <poll.h>

#include "common/message_socket.h"
#include "proto/runtime.pb.h"

namespace lockstep {

Status WorkerLinkProvider::request_link(uint32_t peer_rank, uint32_t channel) {
  proto::OpenLink request;
  request.set_peer_rank(peer_rank);
  request.set_channel(channel);
  return send_socket_message(socket_.get(), request.SerializeAsString());
}

Result<std::optional<OpenedLink>> WorkerLinkProvider::receive_link() {
  pollfd readiness{.fd = socket_.get(), .events = POLLIN};
  if (poll(&readiness, 1, 0) <= 0) return std::nullopt;
  LOCKSTEP_ASSIGN_OR_RETURN(SocketMessage message, receive_socket_message(socket_.get()));
  proto::LinkOpened link;
  if (!link.ParseFromString(message.payload) || message.descriptors.size() != 1) {
    return make_error(ErrorCode::kInternal, "the worker sent a malformed LinkOpened");
  }
  return OpenedLink{link.peer_rank(), link.channel(), link.is_initiator(), std::move(message.descriptors[0])};
}

}  // namespace lockstep
