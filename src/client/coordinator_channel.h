// A client's requests to the leading coordinator (proto/client.proto).
#pragma once

#include <deque>
#include <map>

#include "net/connection.h"
#include "net/endpoint.h"
#include "proto/client.pb.h"

namespace lockstep {

/// Keeps a session with whichever coordinator leads, and repeats unanswered requests after a reconnection.
/// It is used only on its loop's thread.
class CoordinatorChannel {
 public:
  using ResponseCallback = std::function<void(Result<proto::ClientResponse>)>;

  CoordinatorChannel(EventLoop& loop, const std::vector<Endpoint>& coordinators, TlsContext tls_context,
                     const proto::OpenSession& session);

  /// Calls `callback` once with the response, the error in it, or kDeadlineExceeded after `timeout`.
  /// A request for open_session is answered with the response to this channel's own.
  void send_request(proto::ClientRequest request, Duration timeout, ResponseCallback callback);

 private:
  /// The connection to one coordinator. Without a leader all are tried at once, so that a paused
  /// coordinator does not delay the search.
  struct Link {
    Endpoint endpoint;
    Timer retry_timer;
    Duration retry_delay{};
    PendingOperation pending_connect;
    std::unique_ptr<Connection> connection;
    int silent_tick_count = 0;
  };

  struct Request {
    proto::ClientRequest message;
    Duration timeout;
    Duration elapsed{};  // Advanced by ticks, so that it excludes time in which this process was suspended.
    ResponseCallback callback;
  };

  void connect_links();
  void connect_link(Link& link);
  void open_session(Link& link, FileDescriptor socket);
  static void close_link(Link& link);
  void handle_link_failure(Link& link, const Status& error);
  void handle_frame(Link& link, const Frame& frame);
  void adopt_leader(Link& link, proto::ClientResponse session_response);
  void transmit_request(const proto::ClientRequest& request);
  void complete_request(uint64_t request_id, Result<proto::ClientResponse> response);
  void handle_tick();

  EventLoop& loop_;
  TlsContext tls_context_;
  proto::ClientRequest session_request_;
  proto::ClientResponse session_response_;
  std::deque<Link> links_;
  Link* leader_ = nullptr;
  Status last_link_error_;
  std::map<uint64_t, Request> requests_;
  uint64_t last_request_id_ = 0;
  Timer tick_timer_;
};

}  // namespace lockstep
