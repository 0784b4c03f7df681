#include "faults/workload/history.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include "faults/workload/parameters.h"
#include "lockstep/status.h"
#include "lockstep/types.h"

namespace lockstep::faults {
namespace {

std::string get_job_file(std::string_view extension) {
  return fmt::format("{}/{}.{}", get_parameters().history_directory, get_parameters().name, extension);
}

/// The injector removes its socket after the first connection, so a retried process does not block.
void wait_for_injector() {
  sockaddr_un address{.sun_family = AF_UNIX};
  get_job_file("socket").copy(address.sun_path, sizeof(address.sun_path) - 1);
  const int descriptor = ::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (::connect(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0) {
    char byte = 0;
    TEMP_FAILURE_RETRY(::read(descriptor, &byte, 1));
  }
  ::close(descriptor);
}

}  // namespace

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Parameters, name, history_directory, seed, record_count, partition_count,
                                   rank_count, round_count, checkpoint_interval, element_count,
                                   round_delay_milliseconds, uses_shared_buffers, uploads_program,
                                   keeps_output, keeps_task_output, trigger)

const Parameters& get_parameters() {
  static const Parameters parameters = [] {
    const char* text = std::getenv(kParametersVariable);
    LOCKSTEP_CHECK(text != nullptr);
    return Json::parse(text).get<Parameters>();
  }();
  return parameters;
}

void History::record_event(std::string_view event, Json fields) const {
  const char* worker_id = std::getenv("LOCKSTEP_WORKER_ID");
  fields.update({{"event", event},
                 {"time", to_seconds(std::chrono::system_clock::now().time_since_epoch())},
                 {"stage", stage_},
                 {"index", process_index_},
                 {"attempt", attempt_number_},
                 {"pid", ::getpid()},
                 {"worker_id", worker_id == nullptr ? 0 : std::stoi(worker_id)}});
  // SIGKILL can truncate a write. The leading newline keeps the next event on a line of its own.
  const std::string line = "\n" + fields.dump();
  const int descriptor =
      ::open(get_job_file("jsonl").c_str(), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600);
  LOCKSTEP_CHECK(::write(descriptor, line.data(), line.size()) == std::ssize(line));
  ::close(descriptor);
}

void History::enter_phase(std::string_view phase, uint64_t round) const {
  const bool is_trigger = get_parameters().trigger == fmt::format("{}:{}:{}", phase, process_index_, round);
  record_event("phase", {{"phase", phase}, {"round", round}, {"is_trigger", is_trigger}});
  if (is_trigger) wait_for_injector();
}

}  // namespace lockstep::faults
