// What the senders and receivers of ZeroMQ messages share.
#pragma once

#include <malloc.h>

#include <zmq.hpp>

#include "lockstep/status.h"

namespace lockstep::ptycho {

/// Returns the Status or Result of `function`, or the ZeroMQ error that it throws.
template <typename Function>
std::invoke_result_t<Function> call_zmq(std::string_view context, const Function& function) {
  try {
    return function();
  } catch (const zmq::error_t& error) {
    return make_error(ErrorCode::kUnavailable, "{}: {}", context, error.what());
  }
}

/// Makes malloc reuse the memory of frame-sized messages. By default it returns that memory to the kernel,
/// and each message faults in new pages.
inline void retain_message_memory() {
  ::mallopt(M_MMAP_THRESHOLD, 32 << 20);
  ::mallopt(M_TRIM_THRESHOLD, 256 << 20);
  ::mallopt(M_TOP_PAD, 64 << 20);
}

}  // namespace lockstep::ptycho
