// The rate at which the replicas of a lost worker are restored.
#include <thread>

#include "benchmarks.h"

namespace lockstep::storage_benchmark {
namespace {

using namespace std::chrono_literals;

constexpr size_t kRecordSizeBytes = 1'000'000;
constexpr char kStreamName[] = "repair-benchmark";
constexpr Duration kPollInterval = 50ms;
/// The workers report their used space at this interval.
constexpr Duration kUsageReportInterval = 6s;

Status append_records(Task& task) {
  const auto options = decode_options<RepairBenchmarkOptions>(task);
  LOCKSTEP_ASSIGN_OR_RETURN(const auto client, Client::connect());
  LOCKSTEP_ASSIGN_OR_RETURN(
      const auto writer,
      client->open_stream_writer(kStreamName, {.writer_name = std::to_string(task.task_index())}));
  std::vector<std::byte> record(kRecordSizeBytes);
  for (uint64_t id = task.task_index(); id < options.megabyte_count; id += options.writer_count) {
    fill_record(id, record);
    LOCKSTEP_RETURN_IF_ERROR(writer->append_record(record).status());
  }
  return writer->close();
}

Status verify_records(Task& task) {
  return task.open_input()->visit_records([](ByteSpan record) { return verify_record(record).status(); });
}

Status run_stage(Client& client, Stage stage) {
  LOCKSTEP_ASSIGN_OR_RETURN(const JobId job_id, client.submit_job({.stages = {std::move(stage)}}));
  return wait_for_success(client, job_id).status();
}

double get_metric(const ClusterInfo& cluster, const std::string& name) {
  return cluster.metrics.at("lockstep_storage_" + name);
}

Result<ClusterInfo> wait_for_cluster(Client& client,
                                     const std::function<bool(const ClusterInfo&)>& is_ready) {
  for (;; std::this_thread::sleep_for(kPollInterval)) {
    Result<ClusterInfo> cluster = client.get_cluster();
    if (!cluster.ok() || is_ready(*cluster)) return cluster;
  }
}

Status measure_repair(Client& client, const RepairBenchmarkOptions& options) {
  const auto is_replicated = [](const ClusterInfo& cluster) {
    return get_metric(cluster, "underreplicated_blocks") == 0;
  };
  std::this_thread::sleep_for(kUsageReportInterval);
  LOCKSTEP_ASSIGN_OR_RETURN(const ClusterInfo before, wait_for_cluster(client, is_replicated));
  if (options.fault_signal != 0) {
    LOCKSTEP_RETURN_IF_ERROR(signal_worker(client, 2, options.fault_signal));
  } else {
    fmt::print(stderr, "stop one worker now\n");
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const ClusterInfo degraded, wait_for_cluster(client, std::not_fn(is_replicated)));
  LOCKSTEP_RETURN_IF_ERROR(wait_for_cluster(client, [&](const ClusterInfo& cluster) {
                             return get_metric(cluster, "copies_in_flight") > 0 || is_replicated(cluster);
                           }).status());
  const TimePoint start_time = Clock::now();
  LOCKSTEP_RETURN_IF_ERROR(wait_for_cluster(client, is_replicated).status());
  const double seconds = get_seconds_since(start_time);
  std::this_thread::sleep_for(kUsageReportInterval);
  LOCKSTEP_ASSIGN_OR_RETURN(const ClusterInfo after, client.get_cluster());
  const auto has_received = [&](const WorkerInfo& worker) {
    const auto earlier = std::ranges::find(before.workers, worker.worker_id, &WorkerInfo::worker_id);
    return earlier != before.workers.end() &&
           worker.storage_used_bytes >= earlier->storage_used_bytes + kRecordSizeBytes;
  };
  const double megabyte_count =
      (get_metric(before, "replica_bytes") - get_metric(degraded, "replica_bytes")) / 1e6;
  fmt::print(
      "repair: {:.0f} MB in {:.2f} s after the first copy, {:.0f} MB/s, {} receivers, {:.0f} failed copies\n",
      megabyte_count, seconds, megabyte_count / seconds, std::ranges::count_if(after.workers, has_received),
      get_metric(after, "copy_failures_total") - get_metric(before, "copy_failures_total"));
  return {};
}

}  // namespace

Status run_repair_benchmark(const ClientOptions& client_options, const RepairBenchmarkOptions& options) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto client, Client::connect(client_options));
  LOCKSTEP_RETURN_IF_ERROR(client->create_stream(kStreamName));
  LOCKSTEP_RETURN_IF_ERROR(run_stage(*client, {.kind = StageKind::kService,
                                               .function = "append_records",
                                               .parameters = encode_options(options),
                                               .process_count = options.writer_count}));
  LOCKSTEP_RETURN_IF_ERROR(client->seal_stream(kStreamName));
  LOCKSTEP_RETURN_IF_ERROR(measure_repair(*client, options));
  LOCKSTEP_RETURN_IF_ERROR(
      run_stage(*client, {.function = "verify_records", .inputs = {{StreamSource{kStreamName}}}}));
  LOCKSTEP_ASSIGN_OR_RETURN(const DatasetInfo stream, client->get_dataset(kStreamName));
  LOCKSTEP_RETURN_IF_ERROR(check_equal("the number of records", stream.record_count, options.megabyte_count));
  return client->delete_dataset(kStreamName);
}

void register_repair_functions(FunctionRegistry& registry) {
  registry.task_functions["append_records"] = append_records;
  registry.task_functions["verify_records"] = verify_records;
}

}  // namespace lockstep::storage_benchmark
