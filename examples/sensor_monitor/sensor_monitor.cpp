// Reads lines "SENSOR VALUE" from standard input, and reports each value that exceeds three times its
// sensor's mean so far. Tasks parse the stream and a gang checks it, both while it is being written.
#include <lockstep/client.h>
#include <lockstep/collectives.h>
#include <lockstep/program.h>

#include <iostream>
#include <sstream>

namespace {

using namespace lockstep;

constexpr uint32_t kRankCount = 3;
constexpr uint32_t kSensorCount = 1024;

struct Reading {
  uint32_t sensor_id = 0;
  float value = 0;
};

struct SensorTotal {
  uint64_t count = 0;
  double sum = 0;
};
using SensorTotals = std::array<SensorTotal, kSensorCount>;

Status parse_readings(Task& task) {
  return task.open_input()->visit_records([&](ByteSpan line) -> Status {
    Reading reading;
    std::istringstream fields{std::string(to_string_view(line))};
    if (fields >> reading.sensor_id >> reading.value && reading.sensor_id < kSensorCount)
      return task.write_record(reading.sensor_id % kRankCount, encode_value(reading));
    return make_error(ErrorCode::kInvalidArgument, "\"{}\" is not a sensor ID below {} and a value",
                      to_string_view(line), kSensorCount);
  });
}

Status check_reading(Gang& gang, ByteSpan record, SensorTotals& totals) {
  LOCKSTEP_ASSIGN_OR_RETURN(const Reading reading, decode_value<Reading>(record));
  SensorTotal& total = totals[reading.sensor_id];
  const bool is_outlier = total.count > 0 && reading.value > 3 * total.sum / static_cast<double>(total.count);
  total = {total.count + 1, total.sum + reading.value};
  if (!is_outlier) return {};
  const std::string line =
      fmt::format("sensor {}: reading {} is {}", reading.sensor_id, total.count, reading.value);
  std::cout << line
            << std::endl;  // For `lockstep job logs`. Unlike the output, a log can repeat after a retry.
  return gang.write_record(to_bytes(line));
}

Status monitor_sensors(Gang& gang) {
  SensorTotals totals{};
  uint64_t batch_count = 0;  // Round n reads batch n - 1.
  const auto get_state = [&] {
    return CheckpointState{.rank_state = encode_value(totals), .consumed_batch_counts = {batch_count}};
  };
  const auto restore_state = [&]() -> Status {
    LOCKSTEP_ASSIGN_OR_RETURN(const std::string state, gang.restore_rank_state());
    LOCKSTEP_ASSIGN_OR_RETURN(totals, decode_value<SensorTotals>(to_bytes(state)));
    return {};
  };
  RoundIterator rounds(gang, {.get_state = get_state, .restore_state = restore_state});
  while (true) {
    LOCKSTEP_ASSIGN_OR_RETURN(const std::optional<uint64_t> round, rounds.start_next_round());
    batch_count = *round;
    LOCKSTEP_ASSIGN_OR_RETURN(const std::optional<InputBatch> batch, gang.wait_for_batch(0, batch_count - 1));
    if (!batch) break;
    LOCKSTEP_RETURN_IF_ERROR(gang.open_batch(0, batch_count - 1)->visit_records([&](ByteSpan record) {
      return check_reading(gang, record, totals);
    }));
  }
  uint64_t reading_count = 0;
  for (const SensorTotal& total : totals) reading_count += total.count;
  LOCKSTEP_RETURN_IF_ERROR(gang.communicator().allreduce(std::span(&reading_count, 1)));
  return gang.rank() == 0 ? gang.write_record(to_bytes(fmt::format("{} readings", reading_count))) : Status();
}

Status write_stream(Client& client, const std::string& stream_name) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto writer, client.open_stream_writer(stream_name));
  for (std::string line; std::getline(std::cin, line);) {
    if (!line.empty()) LOCKSTEP_RETURN_IF_ERROR(writer->append_record(to_bytes(line)).status());
  }
  LOCKSTEP_RETURN_IF_ERROR(writer->close());
  return client.seal_stream(stream_name);
}

Status run_client(const std::string& stream_name) {
  Job job{.name = "sensor monitor"};
  const StageIndex readings = job.add_stage({.function = "parse_readings",
                                             .inputs = {{StreamSource{stream_name}}},
                                             .output_partition_count = kRankCount});
  const StageIndex outliers = job.add_stage({.kind = StageKind::kGang,
                                             .function = "monitor_sensors",
                                             .inputs = {{.source = readings, .is_batched = true}},
                                             .process_count = kRankCount,
                                             .is_output = true});

  LOCKSTEP_ASSIGN_OR_RETURN(const auto client, Client::connect());
  LOCKSTEP_RETURN_IF_ERROR(client->create_stream(stream_name));
  LOCKSTEP_ASSIGN_OR_RETURN(const JobId job_id, client->submit_job(job));
  std::cerr << "job " << job_id.value << std::endl;
  LOCKSTEP_RETURN_IF_ERROR(write_stream(*client, stream_name));
  LOCKSTEP_ASSIGN_OR_RETURN(const JobInfo info, client->wait_for_job(job_id, Duration::max()));
  LOCKSTEP_RETURN_IF_ERROR(info.error);
  LOCKSTEP_ASSIGN_OR_RETURN(const auto output, client->open_output(job_id, outliers));
  return output->visit_records([](ByteSpan line) {
    std::cout << to_string_view(line) << '\n';
    return Status();
  });
}

}  // namespace

int main(int argument_count, char** arguments) {
  serve_functions({.task_functions = {{"parse_readings", parse_readings}},
                   .gang_functions = {{"monitor_sensors", monitor_sensors}}});
  const Status status = argument_count == 2
                            ? run_client(arguments[1])
                            : Status(ErrorCode::kInvalidArgument, "usage: sensor_monitor NEW_STREAM_NAME");
  if (!status.ok()) std::cerr << status.to_string() << '\n';
  return status.ok() ? 0 : 1;
}
