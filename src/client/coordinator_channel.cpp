#include "client/coordinator_channel.h"

#include <algorithm>

#include "common/error_message.h"
#include "common/log.h"
#include "net/tcp.h"

namespace lockstep {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTickInterval = 500ms;
constexpr int kPingTickCount = 2;
constexpr int kLeaderTimeoutTickCount = 7;
constexpr int kHandshakeTimeoutTickCount = 20;
constexpr Duration kSessionWarningDelay = 4 * kTickInterval;
constexpr Duration kConnectTimeout = 5s;
constexpr Duration kMinimumRetryDelay = 10ms;
constexpr Duration kMaximumRetryDelay = 300ms;
constexpr size_t kMaximumResponseSizeBytes = size_t{256} << 20;

/// Each leader would begin the wait again, so the request could time out although leaders answer. The caller
/// polls again for its remaining time.
void clear_wait_duration(proto::ClientRequest& request) {
  if (request.has_get_job()) request.mutable_get_job()->clear_wait_seconds();
  if (request.has_get_logs()) request.mutable_get_logs()->clear_wait_seconds();
}

}  // namespace

CoordinatorChannel::CoordinatorChannel(EventLoop& loop, const std::vector<Endpoint>& coordinators,
                                       TlsContext tls_context, const proto::OpenSession& session)
    : loop_(loop), tls_context_(std::move(tls_context)), tick_timer_(loop) {
  *session_request_.mutable_open_session() = session;
  for (const Endpoint& endpoint : coordinators) links_.push_back({endpoint, Timer(loop)});
  tick_timer_.start_periodic(kTickInterval, [this] { handle_tick(); });
  connect_links();
}

void CoordinatorChannel::send_request(proto::ClientRequest request, Duration timeout,
                                      ResponseCallback callback) {
  request.set_request_id(++last_request_id_);
  if (leader_ != nullptr) transmit_request(request);
  requests_.emplace(
      last_request_id_,
      Request{.message = std::move(request), .timeout = timeout, .callback = std::move(callback)});
}

void CoordinatorChannel::connect_links() {
  for (Link& link : links_) {
    link.retry_delay = kMinimumRetryDelay;
    connect_link(link);
  }
}

void CoordinatorChannel::connect_link(Link& link) {
  link.pending_connect =
      connect_tcp(loop_, link.endpoint, kConnectTimeout, [this, &link](Result<FileDescriptor> socket) {
        if (!socket.ok()) return handle_link_failure(link, socket.status());
        open_session(link, std::move(*socket));
      });
}

void CoordinatorChannel::open_session(Link& link, FileDescriptor socket) {
  link.silent_tick_count = 0;
  link.connection = Connection::create_tls_client(
      loop_, std::move(socket), tls_context_,
      {.on_frame = [this, &link](const Frame& frame) { handle_frame(link, frame); },
       .on_closed = [this, &link](const Status& error) { handle_link_failure(link, error); }},
      {.maximum_frame_size_bytes = kMaximumResponseSizeBytes});
  link.connection->send(session_request_.SerializeAsString());
}

void CoordinatorChannel::close_link(Link& link) {
  link.retry_timer.cancel();
  link.pending_connect.reset();
  link.connection.reset();
}

void CoordinatorChannel::handle_link_failure(Link& link, const Status& error) {
  last_link_error_ = error.with_context(fmt::format("coordinator {}", link.endpoint.to_string()));
  if (leader_ == &link) {
    leader_ = nullptr;
    for (auto& [request_id, request] : requests_) clear_wait_duration(request.message);
    connect_links();
  }
  close_link(link);
  link.retry_timer.start(link.retry_delay, [this, &link] { connect_link(link); });
  link.retry_delay = std::min(2 * link.retry_delay, kMaximumRetryDelay);

  const ErrorCode code = last_link_error_.code();
  if (code == ErrorCode::kPermissionDenied || code == ErrorCode::kInvalidArgument) {
    for (auto& [request_id, request] : std::exchange(requests_, {})) request.callback(last_link_error_);
  }
}

void CoordinatorChannel::handle_frame(Link& link, const Frame& frame) {
  link.silent_tick_count = 0;
  proto::ClientResponse response;
  if (!response.ParseFromString(frame.bytes)) {
    return handle_link_failure(link, make_error(ErrorCode::kInternal, "malformed response"));
  }
  const Status status = to_status(response.error());
  const uint64_t request_id = response.request_id();
  if (leader_ == &link) {
    complete_request(request_id, status.ok() ? Result<proto::ClientResponse>(std::move(response)) : status);
  } else if (status.ok()) {
    adopt_leader(link, std::move(response));
  } else {
    handle_link_failure(link, status);
  }
}

void CoordinatorChannel::adopt_leader(Link& link, proto::ClientResponse session_response) {
  leader_ = &link;
  session_response_ = std::move(session_response);
  for (Link& other : links_) {
    if (&other != leader_) close_link(other);
  }
  for (const auto& [request_id, request] : requests_) transmit_request(request.message);
}

void CoordinatorChannel::transmit_request(const proto::ClientRequest& request) {
  if (request.has_open_session()) {
    loop_.post(
        [this, request_id = request.request_id()] { complete_request(request_id, session_response_); });
  } else {
    leader_->connection->send(request.SerializeAsString());
  }
}

void CoordinatorChannel::complete_request(uint64_t request_id, Result<proto::ClientResponse> response) {
  if (auto entry = requests_.extract(request_id)) entry.mapped().callback(std::move(response));
}

void CoordinatorChannel::handle_tick() {
  for (Link& link : links_) {
    if (!link.connection) continue;
    if (++link.silent_tick_count >=
        (&link == leader_ ? kLeaderTimeoutTickCount : kHandshakeTimeoutTickCount)) {
      handle_link_failure(link, make_error(ErrorCode::kUnavailable, "no response for {} s",
                                           to_seconds(link.silent_tick_count * kTickInterval)));
    } else if (&link == leader_ && link.silent_tick_count == kPingTickCount) {
      proto::ClientRequest ping;
      ping.set_ping(true);
      transmit_request(ping);
    }
  }

  std::vector<uint64_t> expired_request_ids;
  for (auto& [request_id, request] : requests_) {
    if (request.elapsed >= request.timeout) expired_request_ids.push_back(request_id);
    request.elapsed += kTickInterval;
    if (request.message.has_open_session() && request.elapsed == kSessionWarningDelay &&
        !last_link_error_.ok()) {
      log_warning("the cluster is stopped, unreachable or electing a leader; retrying for up to {} s: {}",
                  to_seconds(request.timeout), last_link_error_.message());
    }
  }
  for (const uint64_t request_id : expired_request_ids) {
    const std::string cause =
        leader_ != nullptr || last_link_error_.ok() ? "" : "; " + last_link_error_.message();
    complete_request(request_id,
                     make_error(ErrorCode::kDeadlineExceeded, "no leading coordinator answered within {} s{}",
                                to_seconds(requests_.at(request_id).timeout), cause));
  }
}

}  // namespace lockstep
