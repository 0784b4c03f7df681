#include <sys/resource.h>

#include "cli/commands.h"

namespace {

// A coordinator has a connection for each worker, and a worker has several descriptors for each process.
void raise_descriptor_limit() {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace

int main(int argument_count, char** arguments) {
  raise_descriptor_limit();
  return lockstep::cli::run_command_line(argument_count, arguments);
}
