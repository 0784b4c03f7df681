#pragma once

#include "net/connection.h"
#include "net/endpoint.h"
#include "proto/worker.pb.h"
#include "worker/server/deferred_calls.h"

namespace lockstep {

/// The TLS connection to one coordinator at a time. It sends the messages of one loop turn as one frame.
class CoordinatorLink {
 public:
  struct Callbacks {
    Callback on_connected;
    std::function<void(proto::CoordinatorMessage)> on_message;
    std::function<void(const Status&)> on_disconnected;
  };

  CoordinatorLink(EventLoop& loop, TlsContext tls_context, Callbacks callbacks);

  /// Closes the current connection without a callback, and opens a new one after `delay`.
  void connect_after(const Endpoint& endpoint, Duration delay);
  /// Requires a connection.
  void send_message(const proto::WorkerMessage& message);
  size_t get_queued_size_bytes() const;

 private:
  void handle_socket(Result<FileDescriptor> socket);
  void handle_frame(const Frame& frame);
  void send_batch();

  EventLoop& loop_;
  TlsContext tls_context_;
  Callbacks callbacks_;
  Timer delay_timer_;
  PendingOperation connect_operation_;
  std::unique_ptr<Connection> connection_;
  std::string batch_;
  DeferredCalls deferred_;
};

}  // namespace lockstep
