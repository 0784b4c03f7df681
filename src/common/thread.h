// Threads that a library starts inside an application's process.
#pragma once

#include <csignal>
#include <functional>
#include <thread>
#include <utility>

namespace lockstep {

/// Starts a thread that blocks every signal. The application's threads therefore handle all signals, and the
/// thread's write to a closed connection fails instead of raising SIGPIPE.
inline std::thread start_thread_without_signals(std::function<void()> function) {
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  std::thread thread(std::move(function));
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  return thread;
}

}  // namespace lockstep
