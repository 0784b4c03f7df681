// A shuffle whose partition sizes are skewed: partition i gets a share of about 1 / sqrt(i + 1).
#include <random>
#include <thread>

#include "benchmarks.h"

namespace lockstep::storage_benchmark {
namespace {

uint64_t get_record_count(const ShuffleBenchmarkOptions& options) {
  return static_cast<uint64_t>(options.megabyte_count * 1e6) / options.record_size_bytes;
}

Status write_partitions(Task& task) {
  const auto options = decode_options<ShuffleBenchmarkOptions>(task);
  std::mt19937 engine(task.task_index());
  std::uniform_real_distribution<double> distribution;
  std::vector<std::byte> record(options.record_size_bytes);
  for (uint64_t id = task.task_index() + 1; id <= get_record_count(options); id += options.task_count) {
    fill_record(id, record);
    const double value = distribution(engine);
    LOCKSTEP_RETURN_IF_ERROR(
        task.write_record(static_cast<uint32_t>(value * value * options.task_count), record));
  }
  return {};
}

Status sum_record_ids(Task& task) {
  uint64_t id_sum = 0;
  LOCKSTEP_RETURN_IF_ERROR(task.open_input()->visit_records([&](ByteSpan record) -> Status {
    LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t record_id, verify_record(record));
    id_sum += record_id;
    return {};
  }));
  return task.write_record(encode_value(id_sum));
}

/// Returns when the job has ended.
Result<std::vector<double>> time_requests(const ClientOptions& client_options, JobId job_id) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto client, Client::connect(client_options));
  for (std::vector<double> seconds;; std::this_thread::sleep_for(std::chrono::milliseconds(20))) {
    const TimePoint start_time = Clock::now();
    LOCKSTEP_ASSIGN_OR_RETURN(const JobInfo job, client->wait_for_job(job_id, Duration()));
    seconds.push_back(get_seconds_since(start_time));
    if (job.has_ended()) return seconds;
  }
}

}  // namespace

Status run_shuffle_benchmark(const ClientOptions& client_options, const ShuffleBenchmarkOptions& options) {
  Job job{.name = "shuffle benchmark"};
  const StageIndex writers = job.add_stage({.name = "shuffle write",
                                            .function = "write_partitions",
                                            .parameters = encode_options(options),
                                            .process_count = options.task_count,
                                            .output_partition_count = options.task_count});
  const StageIndex readers = job.add_stage(
      {.name = "shuffle read", .function = "sum_record_ids", .inputs = {{writers}}, .is_output = true});

  LOCKSTEP_ASSIGN_OR_RETURN(const auto client, Client::connect(client_options));
  LOCKSTEP_ASSIGN_OR_RETURN(const JobId job_id, client->submit_job(job));
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<double> request_seconds, time_requests(client_options, job_id));
  fmt::print("another client's get_job: {}\n", describe_durations(request_seconds));
  LOCKSTEP_ASSIGN_OR_RETURN(const JobInfo info, wait_for_success(*client, job_id));
  const double read_time = info.stages[readers.value].start_time;
  fmt::print("shuffle write: {:.0f} MB/s\nshuffle read: {:.0f} MB/s\n",
             options.megabyte_count / (read_time - info.stages[writers.value].start_time),
             options.megabyte_count / (info.end_time - read_time));
  LOCKSTEP_ASSIGN_OR_RETURN(const ClusterInfo cluster, client->get_cluster());
  fmt::print("leader: {:.1f} CPU seconds, {:.0f} MB, longest step {:.0f} ms, epoch {:.0f}\n",
             cluster.metrics.at("process_cpu_seconds_total"),
             cluster.metrics.at("process_max_resident_memory_bytes") / 1e6,
             1000 * cluster.metrics.at("lockstep_leader_longest_step_seconds"),
             cluster.metrics.at("lockstep_leader_epoch"));

  LOCKSTEP_ASSIGN_OR_RETURN(const auto output, client->open_output(job_id, readers));
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<std::string> sums, output->read_all());
  uint64_t id_sum = 0;
  for (const std::string& sum : sums) id_sum += decode_value<uint64_t>(to_bytes(sum)).value();
  const uint64_t record_count = get_record_count(options);
  return check_equal("the sum of the record identifiers", id_sum, record_count * (record_count + 1) / 2);
}

void register_shuffle_functions(FunctionRegistry& registry) {
  registry.task_functions["write_partitions"] = write_partitions;
  registry.task_functions["sum_record_ids"] = sum_record_ids;
}

}  // namespace lockstep::storage_benchmark
