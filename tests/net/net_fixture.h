#pragma once

#include <sys/socket.h>

#include "net/connection.h"
#include "support/status_matchers.h"

namespace lockstep {

inline constexpr Duration kTestTimeout = std::chrono::seconds(60);

inline std::pair<FileDescriptor, FileDescriptor> create_connected_sockets() {
  int descriptors[2];
  LOCKSTEP_CHECK(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, descriptors) == 0);
  return {FileDescriptor(descriptors[0]), FileDescriptor(descriptors[1])};
}

/// Records the callbacks of a connection.
struct RecordingPeer {
  ConnectionCallbacks make_callbacks() {
    return {.on_frame = [this](Frame frame) { frames.push_back(std::move(frame)); },
            .on_closed = [this](Status status) { close_reason = std::move(status); },
            .on_drained = [this] { ++drain_count; }};
  }

  std::vector<Frame> frames;
  Status close_reason;
  int drain_count = 0;
  std::unique_ptr<Connection> connection;
};

class NetTest : public testing::Test {
 protected:
  bool run_until(const std::function<bool()>& is_done) { return loop_.run_until(is_done, kTestTimeout); }

  Status wait_for_close(const RecordingPeer& peer) {
    run_until([&] { return !peer.close_reason.ok(); });
    return peer.close_reason;
  }

  EventLoop loop_;
  RecordingPeer client_;
  RecordingPeer server_;
};

}  // namespace lockstep
