#pragma once

#include "common/file_descriptor.h"
#include "health/link_monitor.h"

namespace lockstep {

/// Detects a TCP connection that delivers nothing, which answered datagrams would hide. A receiver that does
/// not read closes its window and is healthy; TCP_USER_TIMEOUT would fail that connection too.
class ConnectionProgress {
 public:
  /// `socket` is a duplicate of the descriptor that carries the data, and keeps the connection open.
  ConnectionProgress(FileDescriptor socket, WorkerId peer_id)
      : socket_(std::move(socket)), peer_id_(peer_id) {}

  /// Returns for how long bytes have been waiting without any acknowledgement. Call it periodically with the
  /// time of an ActiveClock. It also tells `monitor` of more loss than congestion explains.
  Duration measure_stall(Duration active_time, LinkMonitor& monitor);

 private:
  FileDescriptor socket_;
  WorkerId peer_id_;
  std::optional<Duration> progress_time_;
  uint64_t acknowledged_size_bytes_ = 0;
  uint32_t segment_count_ = 0;
  uint32_t lost_segment_count_ = 0;
};

}  // namespace lockstep
