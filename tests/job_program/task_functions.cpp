#include <unistd.h>

#include <csignal>
#include <fstream>
#include <stdexcept>

#include "functions.h"
#include "lockstep/client.h"
#include "lockstep/shuffle.h"

namespace lockstep::testing {
namespace {

Status square_numbers(Task& task) {
  return task.open_input()->visit_records([&](ByteSpan record) {
    const int64_t number = parse_number(to_string_view(record));
    return write_numbers(task, number * number);
  });
}

/// In its first attempt, task 1 raises the signal whose number the parameters hold.
Status partition_by_remainder(Task& task) {
  LOCKSTEP_RETURN_IF_ERROR(task.open_input()->visit_records([&](ByteSpan record) {
    return task.write_record(parse_number(to_string_view(record)) % task.output_partition_count(), record);
  }));
  if (task.task_index() == 1 && task.attempt_number() == 1) {
    std::raise(static_cast<int>(parse_number(task.parameters())));
  }
  return {};
}

Status sum_numbers(Task& task) {
  LOCKSTEP_ASSIGN_OR_RETURN(const int64_t sum, sum_records(*task.open_input()));
  return write_numbers(task, sum);
}

/// Writes the numbers below 80 as records of 1 MB, which is more than one block and one page of a read.
Status write_large_records(Task& task) {
  for (int number = 0; number < 80; ++number) {
    std::string record = std::to_string(number);
    record.resize(1'000'000, ' ');
    LOCKSTEP_RETURN_IF_ERROR(task.write_record(to_bytes(record)));
  }
  return {};
}

/// Appends the numbers below 1,000 to the stream that the parameters name, and seals it.
Status append_to_stream(Task& service) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto client, Client::connect());
  LOCKSTEP_ASSIGN_OR_RETURN(const auto writer,
                            client->open_stream_writer(service.parameters(), {.segment_size_bytes = 1024}));
  for (int number = 0; number < 1000; ++number) {
    LOCKSTEP_RETURN_IF_ERROR(writer->append_record(to_bytes(std::to_string(number))).status());
  }
  LOCKSTEP_RETURN_IF_ERROR(writer->close());
  return client->seal_stream(service.parameters());
}

/// Runs the parameters as a shell command.
Status run_command(Task& task) {
  const int wait_status = std::system(std::string(task.parameters()).c_str());
  return wait_status == 0 ? Status() : make_error(ErrorCode::kInternal, "the wait status is {}", wait_status);
}

/// Marks its state directory, and returns when it is asked to stop or finds a file named "succeed" or "fail".
Status keep_state(Task& service) {
  const std::filesystem::path directory = service.state_directory();
  std::ofstream(directory / "pids", std::ios::app) << getpid() << "\n";
  service.report_progress({.metrics = {{"instance_count", 1}}});
  while (service.get_stop_request() == StopRequest::kNone) {
    if (exists(directory / "succeed")) return {};
    if (exists(directory / "fail")) return {ErrorCode::kInternal, "the test requested a failure"};
    usleep(10'000);
  }
  if (service.get_stop_request() == StopRequest::kRelocation) {
    remove_all(directory);
  } else {
    std::ofstream(directory / "shutdown").flush();
  }
  return {};
}

Status report_latin1_metric(Task& task) {
  task.report_progress({.metrics = {{"caf\xe9", 1}}});
  return {};
}

Status write_pair_values(Task& task) {
  return reduce_pairs(
      *task.open_input(), [](std::string& accumulator, std::string_view value) { accumulator += value; },
      [&](std::string_view /*key*/, std::string_view values) { return task.write_record(to_bytes(values)); });
}

}  // namespace

void register_task_functions(FunctionRegistry& registry) {
  registry.task_functions = {
      {"square_numbers", square_numbers},
      {"partition_by_remainder", partition_by_remainder},
      {"sum_numbers", sum_numbers},
      {"write_large_records", write_large_records},
      {"append_to_stream", append_to_stream},
      {"keep_state", keep_state},
      {"report_latin1_metric", report_latin1_metric},
      {"write_pair_values", write_pair_values},
      {"run_command", run_command},
      {"write_pid", [](Task& task) { return write_numbers(task, getpid()); }},
      {"throw_exception", [](Task&) -> Status { throw std::out_of_range("frame 7 is missing"); }}};
}

}  // namespace lockstep::testing
