// The boundary between the runtime and user code.
#pragma once

#include <cstdio>
#include <exception>

#include "common/error_message.h"
#include "runtime/worker_channel.h"

namespace lockstep {

/// Calls `function`, and converts an exception to a Status.
template <typename Context>
Status call_user_function(const std::function<Status(Context&)>& function, Context& context) {
  try {
    return function(context);
  } catch (const std::exception& exception) {
    return make_error(ErrorCode::kInternal, "uncaught exception: {}", exception.what());
  }
}

inline Status send_finish(WorkerChannel& channel, const Status& outcome, proto::Finish finish) {
  std::fflush(nullptr);  // The worker forwards the log before it reports the outcome.
  if (!outcome.ok()) *finish.mutable_error() = to_proto(outcome);
  proto::ProcessMessage message;
  *message.mutable_finish() = std::move(finish);
  return channel.send_message(message);
}

inline Status send_finish(WorkerChannel& channel, const Status& outcome, uint64_t collective_hash = 0,
                          bool had_stop_request = false) {
  proto::Finish finish;
  finish.set_collective_hash(collective_hash);
  finish.set_had_stop_request(had_stop_request);
  return send_finish(channel, outcome, std::move(finish));
}

}  // namespace lockstep
