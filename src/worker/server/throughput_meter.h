#pragma once

#include "net/connection.h"
#include "proto/health.pb.h"
#include "worker/server/gang_port.h"

namespace lockstep {

/// Both ends of the throughput measurements between gang ports (docs/formats/gang-protocol.md).
class ThroughputMeter {
 public:
  using ResultCallback = std::function<void(const proto::HealthReport&)>;

  ThroughputMeter(EventLoop& loop, GangPort& port, ResultCallback on_measured);

  /// Sends to one peer after another, for at most 1 s each, and passes each rate to `on_measured`.
  /// Cancels the previous measurements.
  void measure_peers(std::vector<proto::WorkerAddress> peers);

 private:
  void accept_connection(FileDescriptor socket);
  void connect_to_next_peer();
  void start_sending(FileDescriptor socket);
  void send_frame();
  void finish_peer();

  EventLoop& loop_;
  GangPort& port_;
  ResultCallback on_measured_;
  std::list<std::unique_ptr<Connection>> incoming_connections_;

  std::vector<proto::WorkerAddress> peers_;  ///< The first is being measured.
  PendingOperation connect_operation_;
  std::unique_ptr<Connection> connection_;
  TimePoint start_time_;
  TimePoint acknowledgement_time_;
  Duration longest_wait_{};  ///< For one acknowledgement.
  size_t acknowledged_frame_count_ = 0;
  Timer timeout_;
};

}  // namespace lockstep
