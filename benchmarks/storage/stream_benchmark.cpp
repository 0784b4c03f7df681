// Acknowledged appends: their rate, their latency, and the delay until a task reads them.
#include <future>
#include <thread>

#include "benchmarks.h"

namespace lockstep::storage_benchmark {
namespace {

struct Arrival {
  uint64_t record_id = 0;
  double unix_time = 0;
};

Status consume_segment(Task& task) {
  return task.open_input()->visit_records([&](ByteSpan record) -> Status {
    LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t record_id, verify_record(record));
    return task.write_record(encode_value(Arrival{record_id, get_unix_time()}));
  });
}

/// Writer i appends the records whose identifier modulo writer_count is i.
class StreamBenchmark {
 public:
  StreamBenchmark(const ClientOptions& client_options, const StreamBenchmarkOptions& options)
      : client_options_(client_options),
        options_(options),
        record_count_(static_cast<size_t>(options.megabyte_count * 1e6) / options.record_size_bytes),
        append_times_(record_count_),
        acknowledgement_seconds_(record_count_),
        lag_seconds_(record_count_) {}

  Status run_phases(Client& client) {
    LOCKSTEP_RETURN_IF_ERROR(client.create_stream(name_));
    std::optional<JobId> consumer_id;
    if (options_.megabytes_per_second > 0) {
      const Stage stage{.function = "consume_segment", .inputs = {{StreamSource{name_}}}, .is_output = true};
      LOCKSTEP_ASSIGN_OR_RETURN(consumer_id, client.submit_job({.stages = {stage}}));
    }
    LOCKSTEP_RETURN_IF_ERROR(measure_appends());
    const TimePoint seal_time = Clock::now();
    LOCKSTEP_RETURN_IF_ERROR(client.seal_stream(name_));
    fmt::print("seal: {:.1f} ms\n", 1e3 * get_seconds_since(seal_time));
    LOCKSTEP_RETURN_IF_ERROR(consumer_id ? measure_arrivals(client, *consumer_id) : Status());
    LOCKSTEP_RETURN_IF_ERROR(measure_read(client));
    return client.delete_dataset(name_);
  }

 private:
  Status measure_appends() {
    start_time_ = Clock::now();
    std::vector<std::future<Status>> writers;
    for (uint32_t index = 0; index < options_.writer_count; ++index) {
      writers.push_back(std::async(std::launch::async, &StreamBenchmark::write_records, this, index));
    }
    for (std::future<Status>& writer : writers) LOCKSTEP_RETURN_IF_ERROR(writer.get());
    fmt::print("append: {:.0f} MB/s\n", options_.megabyte_count / get_seconds_since(start_time_));
    fmt::print("append to acknowledgement: {}\n", describe_durations(acknowledgement_seconds_));
    return {};
  }

  Status write_records(uint32_t writer_index) {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto client, Client::connect(client_options_));
    LOCKSTEP_ASSIGN_OR_RETURN(const auto writer, client->open_stream_writer(name_));
    const uint64_t writer_count = options_.writer_count;
    uint64_t unacknowledged_id = writer_index;
    const auto record_acknowledgements = [&] {
      const uint64_t end_id = writer->get_acknowledged_sequence_number() * writer_count;
      for (const double now = get_unix_time(); unacknowledged_id < end_id;
           unacknowledged_id += writer_count) {
        acknowledgement_seconds_[unacknowledged_id] = now - append_times_[unacknowledged_id];
      }
    };
    std::vector<std::byte> record(options_.record_size_bytes);
    for (uint64_t record_id = writer_index; record_id < record_count_; record_id += writer_count) {
      if (record_id == record_count_ / 2 && options_.fault_signal != 0) {
        LOCKSTEP_RETURN_IF_ERROR(signal_worker(*client, 2, options_.fault_signal));
      }
      fill_record(record_id, record);
      if (options_.megabytes_per_second > 0) wait_for_schedule(record_id);
      append_times_[record_id] = get_unix_time();
      LOCKSTEP_RETURN_IF_ERROR(writer->append_record(record).status());
      record_acknowledgements();
    }
    LOCKSTEP_RETURN_IF_ERROR(writer->flush());
    record_acknowledgements();
    return writer->close();
  }

  void wait_for_schedule(uint64_t record_id) {
    const double megabyte_count = static_cast<double>(record_id * options_.record_size_bytes) / 1e6;
    const TimePoint due_time = start_time_ + from_seconds(megabyte_count / options_.megabytes_per_second);
    std::this_thread::sleep_until(due_time);
    lag_seconds_[record_id] = get_seconds_since(due_time);
  }

  Status measure_arrivals(Client& client, JobId consumer_id) const {
    LOCKSTEP_RETURN_IF_ERROR(wait_for_success(client, consumer_id).status());
    LOCKSTEP_ASSIGN_OR_RETURN(const auto output, client.open_output(consumer_id, {0}));
    std::vector<double> delay_seconds;
    LOCKSTEP_RETURN_IF_ERROR(output->visit_records([&](ByteSpan record) -> Status {
      LOCKSTEP_ASSIGN_OR_RETURN(const Arrival arrival, decode_value<Arrival>(record));
      delay_seconds.push_back(arrival.unix_time - append_times_.at(arrival.record_id));
      return {};
    }));
    fmt::print("append to task: {}\nwriter lag: {}\n", describe_durations(delay_seconds),
               describe_durations(lag_seconds_));
    return check_equal("the number of consumed records", delay_seconds.size(), record_count_);
  }

  Status measure_read(Client& client) const {
    const TimePoint start_time = Clock::now();
    LOCKSTEP_ASSIGN_OR_RETURN(const auto reader, client.open_dataset(name_));
    std::vector<uint64_t> sequence_numbers(options_.writer_count);
    uint64_t record_count = 0;
    LOCKSTEP_RETURN_IF_ERROR(reader->visit_records([&](ByteSpan record) -> Status {
      LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t record_id, verify_record(record));
      ++record_count;
      return check_equal("the sequence number", record_id / options_.writer_count,
                         sequence_numbers[record_id % options_.writer_count]++);
    }));
    fmt::print("client read: {:.0f} MB/s\n", options_.megabyte_count / get_seconds_since(start_time));
    return check_equal("the number of stored records", record_count, record_count_);
  }

  const ClientOptions client_options_;
  const StreamBenchmarkOptions options_;
  const std::string name_ = fmt::format("benchmark-{}", get_unix_time());
  const size_t record_count_;
  TimePoint start_time_;
  // By record identifier.
  std::vector<double> append_times_;
  std::vector<double> acknowledgement_seconds_;
  std::vector<double> lag_seconds_;
};

}  // namespace

Status run_stream_benchmark(const ClientOptions& client_options, const StreamBenchmarkOptions& options) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto client, Client::connect(client_options));
  return StreamBenchmark(client_options, options).run_phases(*client);
}

void register_stream_functions(FunctionRegistry& registry) {
  registry.task_functions["consume_segment"] = consume_segment;
}

}  // namespace lockstep::storage_benchmark
