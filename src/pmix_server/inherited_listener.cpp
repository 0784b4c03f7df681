// The worker listens for the ranks, and starts this program only when one connects. libpmix cannot be given a
// socket, so this file interposes its two calls on its own listener (journal/decisions/one-kind-of-rank.md).
#include "pmix_server/inherited_listener.h"

#include <sys/epoll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <atomic>

namespace lockstep {
namespace {

std::atomic<int> inherited_listener = -1;

/// Replaces libpmix's listener. It is readable whenever the inherited listener is, once that has been added.
int get_readiness_descriptor() {
  static const int descriptor = epoll_create1(EPOLL_CLOEXEC);
  return descriptor;
}

}  // namespace

Status accept_clients_from(FileDescriptor listener) {
  inherited_listener = listener.release();
  epoll_event event{.events = EPOLLIN};
  if (epoll_ctl(get_readiness_descriptor(), EPOLL_CTL_ADD, inherited_listener, &event) == 0) return {};
  return make_errno_error("watch the listener");
}

}  // namespace lockstep

extern "C" [[gnu::visibility("default")]] int listen(int socket, int /*backlog*/) noexcept {
  return dup2(lockstep::get_readiness_descriptor(), socket) < 0 ? -1 : 0;
}

extern "C" [[gnu::visibility("default")]] int accept(int /*socket*/, sockaddr* address,
                                                     socklen_t* address_size_bytes) {
  return accept4(lockstep::inherited_listener, address, address_size_bytes, 0);
}
