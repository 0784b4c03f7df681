// A job whose gang reads an open stream, and its client. faults/stream_job.py controls it.
//
// Usage: lockstep-stream-workload NAME RANK_COUNT running|loading direct|shuffle [PRIORITY]
// The client prints the job's ID. For each line "SEGMENT_COUNT RECORD_COUNT" of standard input, it appends
// that many segments of consecutive numbers and prints the total. It then seals the stream, and prints the
// output.
#include <iostream>
#include <random>

#include "lockstep/client.h"
#include "lockstep/collectives.h"
#include "lockstep/program.h"

namespace {

using namespace lockstep;

struct Record {
  uint64_t number = 0;
  uint64_t tag = 0;  ///< Random for each attempt of a task.
};

Status tag_records(Task& task) {
  const uint64_t tag = std::random_device()();
  return task.open_input()->visit_records([&](ByteSpan bytes) -> Status {
    LOCKSTEP_ASSIGN_OR_RETURN(const Record record, decode_value<Record>(bytes));
    return task.write_record(record.number % task.output_partition_count(),
                             encode_value(Record{record.number, tag}));
  });
}

/// Returns a hash of the rank's share. Only a batch that the state lacks is copied to the output.
Result<uint64_t> read_batch(Gang& gang, uint64_t batch_index, bool is_new) {
  uint64_t hash = 0;
  LOCKSTEP_RETURN_IF_ERROR(gang.open_batch(0, batch_index)->visit_records([&](ByteSpan bytes) -> Status {
    LOCKSTEP_ASSIGN_OR_RETURN(const Record record, decode_value<Record>(bytes));
    hash = hash * 31 + record.number + record.tag;
    return is_new ? gang.write_record(to_bytes(std::to_string(record.number))) : Status();
  }));
  return hash;
}

/// The state is the hash of each batch so far, and the round is their record count. A retry reads the last
/// batch again, or all of them if the gang loads, and fails if one has changed.
Status copy_batches(Gang& gang) {
  uint64_t record_count = gang.restored_round();
  std::vector<uint64_t> hashes;
  if (record_count > 0) {
    LOCKSTEP_ASSIGN_OR_RETURN(const std::string state, gang.restore_rank_state());
    hashes.resize(state.size() / sizeof(uint64_t));
    std::ranges::copy(to_bytes(state), std::as_writable_bytes(std::span(hashes)).begin());
  }
  for (uint64_t batch_index = gang.get_restored_batch_count(0);; ++batch_index) {
    LOCKSTEP_ASSIGN_OR_RETURN(const std::optional<InputBatch> batch, gang.wait_for_batch(0, batch_index));
    if (!batch) break;
    const bool is_new = batch_index == hashes.size();
    LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t hash, read_batch(gang, batch_index, is_new));
    if (is_new) hashes.push_back(hash);
    if (hashes[batch_index] != hash)
      return make_error(ErrorCode::kInvalidArgument, "batch {} has changed", batch_index);
    if (!is_new) continue;
    for (const PartitionSize& size : batch->partition_sizes) record_count += size.record_count;
    LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t available_count, gang.get_available_batch_count(0));
    uint64_t backlog_count = available_count - hashes.size();
    LOCKSTEP_RETURN_IF_ERROR(gang.communicator().allreduce(std::span(&backlog_count, 1)));
    if (backlog_count > 0) continue;
    LOCKSTEP_RETURN_IF_ERROR(gang.save_checkpoint(
        record_count, {.rank_state = std::as_bytes(std::span(hashes)),
                       .consumed_batch_counts = {gang.parameters() == "loading" ? 0 : batch_index}}));
  }
  LOCKSTEP_RETURN_IF_ERROR(gang.wait_for_slots());
  return gang.communicator().barrier();
}

Job make_job(std::span<const std::string> arguments) {
  const auto rank_count = static_cast<uint32_t>(std::stoul(arguments[1]));
  Job job{.name = arguments[0], .priority = arguments.size() > 4 ? std::stoi(arguments[4]) : 0};
  const Program program{.executable = {}, .arguments = {std::filesystem::read_symlink("/proc/self/exe")}};
  Input input{.source = StreamSource{job.name}};
  if (arguments[3] == "shuffle") {
    input = {job.add_stage({.program = program,
                            .function = "tag_records",
                            .inputs = {input},
                            .output_partition_count = rank_count})};
  }
  input.is_batched = true;
  job.add_stage({.kind = StageKind::kGang,
                 .program = program,
                 .function = "copy_batches",
                 .parameters = arguments[2],
                 .inputs = {input},
                 .process_count = rank_count,
                 .is_output = true,
                 .defers_slots = arguments[2] == "loading"});
  return job;
}

Status write_stream(Client& client, const std::string& name) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto writer, client.open_stream_writer(name));
  uint64_t number = 0;
  for (uint64_t segment_count = 0, record_count = 0; std::cin >> segment_count >> record_count;) {
    for (uint64_t index = 0; index < segment_count * record_count; ++index) {
      LOCKSTEP_RETURN_IF_ERROR(writer->append_record(encode_value(Record{number++})).status());
      if ((index + 1) % record_count != 0) continue;
      writer->end_segment();
      LOCKSTEP_RETURN_IF_ERROR(writer->flush());
    }
    std::cout << number << std::endl;
  }
  LOCKSTEP_RETURN_IF_ERROR(writer->close());
  return client.seal_stream(name);
}

Status run_client(std::span<const std::string> arguments) {
  const Job job = make_job(arguments);
  LOCKSTEP_ASSIGN_OR_RETURN(const auto client, Client::connect());
  LOCKSTEP_RETURN_IF_ERROR(client->create_stream(job.name));
  LOCKSTEP_ASSIGN_OR_RETURN(const JobId job_id, client->submit_job(job));
  std::cout << job_id.value << std::endl;
  LOCKSTEP_RETURN_IF_ERROR(write_stream(*client, job.name));
  LOCKSTEP_ASSIGN_OR_RETURN(const JobInfo info, client->wait_for_job(job_id, Duration::max()));
  LOCKSTEP_RETURN_IF_ERROR(info.error);
  const StageIndex gang_index{static_cast<uint32_t>(job.stages.size() - 1)};
  LOCKSTEP_ASSIGN_OR_RETURN(const auto output, client->open_output(job_id, gang_index));
  return output->visit_records([](ByteSpan number) {
    std::cout << to_string_view(number) << '\n';
    return Status();
  });
}

}  // namespace

int main(int argument_count, char** arguments) {
  serve_functions(
      {.task_functions = {{"tag_records", tag_records}}, .gang_functions = {{"copy_batches", copy_batches}}});
  LOCKSTEP_CHECK(argument_count >= 5);
  const Status status = run_client(std::vector<std::string>(arguments + 1, arguments + argument_count));
  if (!status.ok()) std::cerr << status.to_string() << '\n';
  return status.ok() ? 0 : 1;
}
