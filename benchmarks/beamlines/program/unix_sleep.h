#pragma once

#include <thread>

#include "lockstep/interruption.h"
#include "utilities/unix_time.h"

namespace lockstep::ptycho {

/// `unix_time` is in seconds since the Unix epoch. An interruption ends the sleep with an error.
inline Status sleep_until_time(double unix_time) {
  constexpr double kInterruptionCheckSeconds = 0.1;
  for (double seconds = 0; (seconds = unix_time - get_unix_time()) > 0;) {
    LOCKSTEP_RETURN_IF_ERROR(check_interruption());
    std::this_thread::sleep_for(from_seconds(std::min(seconds, kInterruptionCheckSeconds)));
  }
  return {};
}

}  // namespace lockstep::ptycho
