// The C++ side of the checkpoint and stream rows of benchmarks/python/interfaces.py.
#include "benchmarks.h"
#include "lockstep/collectives.h"
#include "utilities/statistics.h"

namespace lockstep::storage_benchmark {
namespace {

constexpr uint32_t kRankCount = 8;
constexpr uint64_t kCheckpointCount = 9;
constexpr size_t kRecordSizeBytes = size_t{128} << 10;

/// The first attempt saves the checkpoints and fails. The second verifies the last one.
Status save_checkpoints(Gang& gang) {
  if (gang.restored_round() == kCheckpointCount + 1) {
    LOCKSTEP_ASSIGN_OR_RETURN(const std::string state, gang.restore_shared_state());
    LOCKSTEP_RETURN_IF_ERROR(verify_record(to_bytes(state)).status());
    LOCKSTEP_ASSIGN_OR_RETURN(const std::string median_seconds, gang.restore_rank_state());
    return gang.rank() == 0 ? gang.write_record(to_bytes(median_seconds)) : Status();
  }
  std::vector<std::byte> state(decode_options<size_t>(gang));
  fill_record(1, state);
  std::vector<double> seconds;
  for (uint64_t round = 1; round <= kCheckpointCount; ++round) {
    LOCKSTEP_RETURN_IF_ERROR(gang.communicator().barrier());
    const TimePoint start_time = Clock::now();
    LOCKSTEP_RETURN_IF_ERROR(gang.save_checkpoint(round, {.shared_state = state}));
    LOCKSTEP_RETURN_IF_ERROR(gang.wait_for_checkpoint());
    seconds.push_back(get_seconds_since(start_time));
  }
  const double median_seconds = compute_median(seconds);
  LOCKSTEP_RETURN_IF_ERROR(gang.save_checkpoint(
      kCheckpointCount + 1, {.shared_state = state, .rank_state = encode_value(median_seconds)}));
  LOCKSTEP_RETURN_IF_ERROR(gang.wait_for_checkpoint());
  return {ErrorCode::kAborted, "the next attempt verifies the checkpoint"};
}

}  // namespace

Status run_checkpoint_benchmark(const ClientOptions& client_options, size_t size_bytes) {
  const Stage stage{.kind = StageKind::kGang,
                    .function = "save_checkpoints",
                    .parameters = encode_options(size_bytes),
                    .process_count = kRankCount,
                    .is_output = true};
  LOCKSTEP_ASSIGN_OR_RETURN(const auto client, Client::connect(client_options));
  LOCKSTEP_ASSIGN_OR_RETURN(const JobId job_id, client->submit_job({.stages = {stage}}));
  LOCKSTEP_RETURN_IF_ERROR(wait_for_success(*client, job_id).status());
  LOCKSTEP_ASSIGN_OR_RETURN(const auto output, client->open_output(job_id, {0}));
  return output->visit_records([](ByteSpan record) -> Status {
    LOCKSTEP_ASSIGN_OR_RETURN(const double seconds, decode_value<double>(record));
    fmt::print("{}\n", seconds);
    return {};
  });
}

Status run_seal_benchmark(const ClientOptions& client_options, uint64_t record_count) {
  std::vector<std::byte> record(kRecordSizeBytes);
  fill_record(1, record);
  LOCKSTEP_ASSIGN_OR_RETURN(const auto client, Client::connect(client_options));
  const std::string name = fmt::format("benchmark-{}", get_unix_time());
  const TimePoint start_time = Clock::now();
  LOCKSTEP_RETURN_IF_ERROR(client->create_stream(name));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto writer, client->open_stream_writer(name));
  for (uint64_t index = 0; index < record_count; ++index)
    LOCKSTEP_RETURN_IF_ERROR(writer->append_record(record).status());
  LOCKSTEP_RETURN_IF_ERROR(writer->close());
  LOCKSTEP_RETURN_IF_ERROR(client->seal_stream(name));
  fmt::print("{}\n", get_seconds_since(start_time));

  LOCKSTEP_ASSIGN_OR_RETURN(const auto reader, client->open_dataset(name));
  uint64_t stored_count = 0;
  LOCKSTEP_RETURN_IF_ERROR(reader->visit_records([&](ByteSpan stored) {
    ++stored_count;
    return verify_record(stored).status();
  }));
  LOCKSTEP_RETURN_IF_ERROR(check_equal("the number of stored records", stored_count, record_count));
  return client->delete_dataset(name);
}

void register_interface_functions(FunctionRegistry& registry) {
  registry.gang_functions["save_checkpoints"] = save_checkpoints;
}

}  // namespace lockstep::storage_benchmark
