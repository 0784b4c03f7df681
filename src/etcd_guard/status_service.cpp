#include "etcd_guard/status_service.h"

#include "proto/etcd_guard.pb.h"

namespace lockstep::etcd_guard {
namespace {

constexpr Duration kQueryTimeout = std::chrono::seconds(2);
constexpr size_t kMaximumConnectionCount = 64;
constexpr ConnectionOptions kConnectionOptions{.maximum_frame_size_bytes = 1024,
                                               .maximum_queued_size_bytes = 1024};

}  // namespace

Status StatusServer::start_listening(const Endpoint& endpoint) {
  LOCKSTEP_ASSIGN_OR_RETURN(
      listener_,
      TcpListener::listen(loop_, endpoint, std::bind_front(&StatusServer::serve_connection, this)));
  thread_ = std::jthread([this] { loop_.run(); });
  return {};
}

void StatusServer::set_status(const MemberStatus& status) {
  const std::scoped_lock lock(mutex_);
  status_ = status;
}

void StatusServer::serve_connection(FileDescriptor socket) {
  if (connections_.size() >= kMaximumConnectionCount) connections_.pop_front();
  const auto entry = connections_.emplace(connections_.end());
  *entry =
      Connection::create_tls_server(loop_, std::move(socket), context_,
                                    {.on_frame = [this, entry](Frame) { (*entry)->send(encode_status()); },
                                     .on_closed = [this, entry](Status) { connections_.erase(entry); }},
                                    kConnectionOptions);
}

std::string StatusServer::encode_status() {
  const std::scoped_lock lock(mutex_);
  proto::GuardStatus message;
  message.set_state(static_cast<uint32_t>(status_.state));
  message.set_is_bootstrapping(status_.is_bootstrapping);
  message.set_log_term(status_.position.term);
  message.set_log_index(status_.position.index);
  return message.SerializeAsString();
}

std::optional<MemberStatus> query_member_status(const TlsContext& context, const EtcdMember& member) {
  EventLoop loop;
  std::optional<MemberStatus> status;
  const auto decode_status = [&](Frame frame) {
    proto::GuardStatus message;
    if (!message.ParseFromString(frame.bytes)) return;
    status = {static_cast<MemberState>(message.state()),
              message.is_bootstrapping(),
              {message.log_term(), message.log_index()}};
  };
  std::unique_ptr<Connection> connection;
  const PendingOperation operation =
      connect_tcp(loop, member.guard_endpoint, kQueryTimeout, [&](Result<FileDescriptor> socket) {
        if (!socket.ok()) return loop.stop();
        connection = Connection::create_tls_client(
            loop, *std::move(socket), context,
            {.on_frame = decode_status, .on_closed = [&](Status) { loop.stop(); }}, kConnectionOptions);
        connection->send({});
      });
  loop.run_until([&] { return status.has_value(); }, kQueryTimeout);
  return status;
}

}  // namespace lockstep::etcd_guard
