#include "common/signal_file.h"

#include <sys/signalfd.h>

#include <csignal>

namespace lockstep {

Result<FileDescriptor> create_signal_file(std::initializer_list<int> signal_numbers) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : signal_numbers) sigaddset(&signals, signal_number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  FileDescriptor file(signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK));
  if (!file.is_valid()) return make_errno_error("create signalfd");
  return file;
}

}  // namespace lockstep
