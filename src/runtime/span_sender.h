#pragma once

#include "collectives/timeline_recorder.h"
#include "runtime/worker_channel.h"

namespace lockstep {

/// Returns the sink that sends a rank's timeline to `channel`. It is empty unless the rank is the first of
/// its node or LOCKSTEP_TIMELINE_ALL_RANKS is 1.
SpanSink create_span_sender(WorkerChannel& channel, const proto::StartRank& command);

}  // namespace lockstep
