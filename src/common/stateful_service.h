// What coordinators, workers and the runtime share about stateful services (docs/services.md).
#pragma once

#include <csignal>
#include <string>

namespace lockstep {

/// The signals with which a worker delivers a StopRequest.
inline constexpr int kRelocationSignal = SIGUSR1;
inline constexpr int kWorkerShutdownSignal = SIGTERM;

/// In a worker's data directory, it holds USER/STATE_NAME for each stateful service.
inline constexpr char kStateDirectoryName[] = "state";

/// Returns the relative path of a state directory, which also names it in the worker protocol.
inline std::string make_state_directory_name(const std::string& user, const std::string& state_name) {
  return user + "/" + state_name;
}

}  // namespace lockstep
