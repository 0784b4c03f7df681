#pragma once

#include "common/file_descriptor.h"
#include "lockstep/types.h"

namespace lockstep {

/// Detects a TCP connection that delivers nothing, which answered datagrams would hide. A receiver that does
/// not read closes its window and is healthy; TCP_USER_TIMEOUT would fail that connection too.
struct ConnectionProgress {
  FileDescriptor socket;  ///< A duplicate of the descriptor that carries the data.
  Duration progress_time{};
  uint64_t acknowledged_size_bytes = UINT64_MAX;

  /// Returns for how long bytes or window probes have been unacknowledged. Call it periodically.
  Duration measure_stall(Duration active_time);
};

}  // namespace lockstep
