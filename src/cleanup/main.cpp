// The program that a worker's watcher executes when that worker has died (src/process/descendant_guard.h).
#include <charconv>
#include <cstdlib>

#include "lockstep/status.h"
#include "process/descendant_cleanup.h"

namespace {

template <typename Integer>
bool parse_integer(std::string_view text, Integer& value) {
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  return error == std::errc() && end == text.end();
}

}  // namespace

int main(int argument_count, char** arguments) {
  lockstep::DescendantMark mark;
  if (argument_count != 3 || !parse_integer(arguments[1], mark.owner_pid) ||
      !parse_integer(arguments[2], mark.marker) || mark.marker > INT64_MAX || mark.marker == 0) {
    fmt::print(stderr, "usage: lockstep-cleanup WORKER_PID MARKER; only a worker starts this program\n");
    return EXIT_FAILURE;
  }
  lockstep::kill_marked_descendants(mark);
  return EXIT_SUCCESS;
}
