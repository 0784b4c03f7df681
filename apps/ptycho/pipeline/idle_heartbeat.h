// Makes a detector close the connection of a receiver whose machine was lost between two series. It would
// otherwise send the next start message or frames into that connection.
#pragma once

#include <thread>
#include <zmq.hpp>

#include "lockstep/types.h"

namespace lockstep::ptycho {

/// Sends ZMTP PING commands (ZeroMQ RFC 37) with a time to live, but only while no series is open.
/// ZMQ_HEARTBEAT_IVL cannot be suspended: during a series its time to live would discard the frames of a
/// stalled connection, and a PING to a sender that has just closed would discard its unsent bytes.
class IdleHeartbeat {
 public:
  /// `socket` is a PULL socket, to whose connection ZeroMQ writes nothing after the handshake. It must not be
  /// connected yet. It and `is_idle` must outlive this object.
  IdleHeartbeat(zmq::context_t& context, zmq::socket_t& socket, const std::atomic<bool>& is_idle);
  ~IdleHeartbeat();

 private:
  void read_connection_event();
  void close_connection();
  void send_due_ping();

  zmq::socket_t& socket_;
  zmq::socket_t monitor_;
  const std::atomic<bool>& is_idle_;
  int descriptor_ = -1;  ///< A duplicate of the connection's.
  bool has_completed_handshake_ = false;
  bool has_time_to_live_ = false;
  TimePoint first_ping_time_;
  TimePoint ping_time_;
  TimePoint idle_time_;  ///< The latest at which no series was open.
  TimePoint cancel_time_;
  std::jthread thread_;
};

}  // namespace lockstep::ptycho
