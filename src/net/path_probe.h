#pragma once

#include <deque>

#include "net/endpoint.h"
#include "net/event_loop.h"

namespace lockstep {

/// Tests the network path to a listening port with TCP handshakes. The peer's kernel answers them, so a
/// paused or overloaded process does not delay them, and neither does the backoff of an older connection.
class PathProbe {
 public:
  PathProbe(EventLoop& loop, Endpoint endpoint, Callback on_answered)
      : loop_(loop), endpoint_(std::move(endpoint)), on_answered_(std::move(on_answered)) {}
  PathProbe(const PathProbe&) = delete;

  /// Starts one more handshake. The first that completes cancels the others and calls `on_answered`.
  void send_probe();

 private:
  EventLoop& loop_;
  Endpoint endpoint_;
  Callback on_answered_;
  std::deque<PendingOperation> handshakes_;
};

}  // namespace lockstep
