// How a buffer crosses the network. journal/decisions/collective-schedules.md has the measurements behind the
// choices.
#pragma once

#include "collectives/operation.h"

namespace lockstep::collectives {

/// Divides a buffer into segments, which cross the network concurrently. The first local ranks, the drivers,
/// take turns to transfer one, each through its own connections.
struct Pipeline {
  Pipeline(const Topology& topology, const Operation& operation, MutableByteSpan buffer);

  MutableByteSpan get_segment(size_t index) const {
    return clip_span(bytes, index * segment_size_bytes, segment_size_bytes);
  }

  MutableByteSpan bytes;
  AllreduceSchedule schedule;  ///< kAutomatic selects by the size of each segment.
  bool uses_forest = false;    ///< Replaces `schedule` by allreduce_over_forest.
  uint32_t driver_count;
  size_t segments_per_driver;  ///< In the network at a time.
  size_t segment_size_bytes;
  size_t segment_count;
};

}  // namespace lockstep::collectives
