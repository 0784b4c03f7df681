#pragma once

#include <list>
#include <map>

#include "common/identifiers.h"
#include "net/datagram_socket.h"
#include "net/tcp.h"
#include "proto/gang.pb.h"
#include "worker/server/deferred_calls.h"

namespace lockstep {

/// Returns where a worker accepts gang connections and datagrams.
inline Endpoint get_gang_endpoint(const proto::WorkerAddress& address) {
  return {address.host(), static_cast<uint16_t>(address.gang_port())};
}

/// A worker's port for the connections of all its gangs. It admits only authenticated connections of attempts
/// that have not ended, and holds those that arrive before their LaunchGang.
class GangPort {
 public:
  using Receiver = std::function<void(const proto::GangHello&, FileDescriptor socket)>;

  GangPort(EventLoop& loop, std::string key, std::function<bool(AttemptId)> has_attempt_ended);

  /// Opens a TCP and a UDP port with the same number, and returns it.
  Result<uint16_t> start_listening(const Endpoint& endpoint, const DatagramSocket::Handler& handle_datagram);
  void send_datagram(const Endpoint& endpoint, const proto::Datagram& datagram) {
    datagram_socket_->send_datagram(endpoint, datagram);
  }

  /// Passes the attempt's connections to `receiver`, but not inside this call, until remove_receiver.
  void add_receiver(AttemptId attempt_id, Receiver receiver);
  void remove_receiver(AttemptId attempt_id) { receivers_.erase(attempt_id); }
  /// Closes held connections whose attempt has ended or has not been launched in time.
  void close_expired_connections(TimePoint now);

  /// Connects to another worker's gang port. Fails with kAborted if the attempt has ended there.
  [[nodiscard]] PendingOperation connect_to_peer(const proto::WorkerAddress& address, proto::GangHello hello,
                                                 Duration timeout, SocketCallback on_connected);

 private:
  struct HeldConnection {
    proto::GangHello hello;
    FileDescriptor socket;
    TimePoint expiry_time;
  };

  Status check_hello(const std::string& bytes) const;
  void dispatch_connection(HeldConnection connection);

  EventLoop& loop_;
  std::string key_;
  std::function<bool(AttemptId)> has_attempt_ended_;
  std::map<AttemptId, Receiver> receivers_;
  std::list<HeldConnection> held_connections_;
  std::unique_ptr<TcpListener> listener_;
  std::unique_ptr<DatagramSocket> datagram_socket_;
  DeferredCalls deferred_;
};

}  // namespace lockstep
