#include "net/path_probe.h"

#include "net/tcp.h"

namespace lockstep {
namespace {

constexpr Duration kHandshakeTimeout = std::chrono::seconds(3);
constexpr size_t kMaximumHandshakeCount = 8;

}  // namespace

void PathProbe::send_probe() {
  if (handshakes_.size() == kMaximumHandshakeCount) handshakes_.pop_front();
  handshakes_.push_back(
      connect_tcp(loop_, endpoint_, kHandshakeTimeout, [this](const Result<FileDescriptor>& socket) {
        if (!socket.ok()) return;
        handshakes_.clear();
        on_answered_();
      }));
}

}  // namespace lockstep
