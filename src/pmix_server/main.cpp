// Hosts libpmix's server for one attempt on one node (proto/pmix.proto). It is a process of its own, because
// the library can leak or deadlock when a client is killed.
#include <unistd.h>

#include <deque>
#include <mutex>
#include <numeric>

#include "common/message_socket.h"
#include "pmix_server/inherited_listener.h"
#include "pmix_server/namespace_registration.h"

namespace lockstep {
namespace {

constexpr int kWorkerSocket = 4;

template <typename Function>
struct PendingRequest {
  Function complete = nullptr;
  void* context = nullptr;
};

/// Shared by the main thread and the library's thread, whose fence callback has no user argument.
struct ServerState {
  std::mutex mutex;
  size_t rank_count = 0;
  std::deque<PendingRequest<pmix_modex_cbfunc_t>> pending_fences;
  std::deque<PendingRequest<pmix_op_cbfunc_t>> pending_finalizations;
};

ServerState& get_state() {
  static ServerState state;
  return state;
}

template <typename Request>
void push_request(std::deque<Request>& requests, Request request) {
  const std::lock_guard lock(get_state().mutex);
  requests.push_back(request);
}

template <typename Request>
Request pop_request(std::deque<Request>& requests) {
  const std::lock_guard lock(get_state().mutex);
  LOCKSTEP_CHECK(!requests.empty());
  const Request request = requests.front();
  requests.pop_front();
  return request;
}

/// Once clients are accepted, only the library's thread sends events.
pmix_status_t send_event(const proto::PmixEvent& event, pmix_status_t success_status) {
  return send_socket_message(kWorkerSocket, event.SerializeAsString()).ok() ? success_status
                                                                            : PMIX_ERR_UNREACH;
}

pmix_status_t handle_connected(const pmix_proc_t* process, void*, pmix_op_cbfunc_t, void*) {
  proto::PmixEvent event;
  event.set_rank(process->rank);
  event.set_has_connected(true);
  return send_event(event, PMIX_OPERATION_SUCCEEDED);
}

pmix_status_t handle_finalized(const pmix_proc_t* process, void*, pmix_op_cbfunc_t complete, void* context) {
  push_request(get_state().pending_finalizations, {complete, context});
  proto::PmixEvent event;
  event.set_rank(process->rank);
  event.set_has_finalized(true);
  // The request completes when the worker answers, so that the worker sees it before the rank's exit.
  return send_event(event, PMIX_SUCCESS);
}

pmix_status_t handle_abort(const pmix_proc_t* process, void*, int exit_status, const char*, pmix_proc_t*,
                           size_t, pmix_op_cbfunc_t, void*) {
  proto::PmixEvent event;
  event.set_rank(process->rank);
  event.mutable_abort()->set_exit_status(exit_status);
  // The request is never completed: the worker kills the rank.
  return send_event(event, PMIX_SUCCESS);
}

pmix_status_t handle_fence(const pmix_proc_t* processes, size_t process_count, const pmix_info_t*, size_t,
                           char* data, size_t size_bytes, pmix_modex_cbfunc_t complete, void* context) {
  const bool has_all_ranks =
      process_count == get_state().rank_count || processes[0].rank == PMIX_RANK_WILDCARD;
  if (!has_all_ranks) return PMIX_ERR_NOT_SUPPORTED;
  push_request(get_state().pending_fences, {complete, context});
  proto::PmixEvent event;
  event.mutable_fence_data()->assign(data, data + size_bytes);
  std::free(data);
  return send_event(event, PMIX_SUCCESS);
}

void complete_fence(std::string data) {
  const auto fence = pop_request(get_state().pending_fences);
  auto* const owned_data = new std::string(std::move(data));
  const auto release_data = [](void* pointer) { delete static_cast<std::string*>(pointer); };
  fence.complete(PMIX_SUCCESS, owned_data->data(), owned_data->size(), fence.context, release_data,
                 owned_data);
}

Status handle_setup(const proto::PmixSetup& setup, FileDescriptor listener) {
  get_state().rank_count = std::reduce(setup.node_rank_counts().begin(), setup.node_rank_counts().end());
  static pmix_server_module_t callbacks{.client_connected = handle_connected,
                                        .client_finalized = handle_finalized,
                                        .abort = handle_abort,
                                        .fence_nb = handle_fence};
  LOCKSTEP_RETURN_IF_ERROR(start_pmix_server(setup, callbacks));
  proto::PmixEvent event;
  event.set_is_ready(true);
  LOCKSTEP_RETURN_IF_ERROR(send_socket_message(kWorkerSocket, event.SerializeAsString()));
  return accept_clients_from(std::move(listener));
}

/// Returns only after an error, because the worker kills this process at the end of the attempt.
Status serve_ranks() {
  while (true) {
    LOCKSTEP_ASSIGN_OR_RETURN(SocketMessage message, receive_socket_message(kWorkerSocket));
    proto::PmixCommand command;
    if (!command.ParseFromString(message.payload))
      return make_error(ErrorCode::kInvalidArgument, "malformed PmixCommand");
    if (command.has_setup()) {
      LOCKSTEP_RETURN_IF_ERROR(handle_setup(command.setup(), std::move(message.descriptors.at(0))));
    } else if (command.has_fence_data()) {
      complete_fence(std::move(*command.mutable_fence_data()));
    } else {
      const auto finalization = pop_request(get_state().pending_finalizations);
      finalization.complete(PMIX_SUCCESS, finalization.context);
    }
  }
}

}  // namespace
}  // namespace lockstep

int main() {
  fmt::print(stderr, "lockstep-pmix-server, which only a worker can start: {}\n",
             lockstep::serve_ranks().message());
  std::_Exit(EXIT_FAILURE);
}
