// Counts the words of standard input with a shuffle, and computes their frequencies in a gang.
// The same executable is the client and, sent to the workers, the program of all three stages.
#include <lockstep/client.h>
#include <lockstep/collectives.h>
#include <lockstep/program.h>
#include <lockstep/shuffle.h>

#include <iostream>
#include <sstream>

namespace {

using namespace lockstep;

constexpr uint32_t kPartitionCount = 8;

void add_count(std::string& total, std::string_view count) {
  const uint64_t sum = *decode_value<uint64_t>(to_bytes(total)) + *decode_value<uint64_t>(to_bytes(count));
  total = to_string_view(encode_value(sum));
}

Status split_words(Task& task) {
  return PairWriter::write_pairs(task, add_count, [&](PairWriter& writer) {
    return task.open_input()->visit_records([&](ByteSpan line) -> Status {
      std::istringstream words{std::string(to_string_view(line))};
      for (std::string word; words >> word;) {
        LOCKSTEP_RETURN_IF_ERROR(writer.write_pair(word, to_string_view(encode_value(uint64_t{1}))));
      }
      return {};
    });
  });
}

Status sum_counts(Task& task) {
  return reduce_pairs(*task.open_input(), add_count, [&](std::string_view word, std::string_view count) {
    return task.write_record(to_bytes(std::string(count).append(word)));
  });
}

Status compute_frequencies(Gang& gang) {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<std::string> records, gang.open_input()->read_all());
  const auto get_count = [](std::string_view record) {
    return *decode_value<uint64_t>(to_bytes(record.substr(0, sizeof(uint64_t))));
  };
  uint64_t total = 0;
  for (const std::string& record : records) total += get_count(record);
  LOCKSTEP_RETURN_IF_ERROR(gang.communicator().allreduce(std::span(&total, 1)));
  for (const std::string& record : records) {
    const std::string line =
        fmt::format("{} {}/{}", record.substr(sizeof(uint64_t)), get_count(record), total);
    LOCKSTEP_RETURN_IF_ERROR(gang.write_record(to_bytes(line)));
  }
  return {};
}

Status run_client() {
  UploadedDataset lines;
  lines.partitions.resize(kPartitionCount);
  size_t line_index = 0;
  for (std::string line; std::getline(std::cin, line);)
    lines.partitions[line_index++ % kPartitionCount].push_back(line);

  Job job{.name = "word count"};
  const StageIndex words = job.add_stage(
      {.function = "split_words", .inputs = {{std::move(lines)}}, .output_partition_count = kPartitionCount});
  const StageIndex counts = job.add_stage({.function = "sum_counts", .inputs = {{words}}});
  const StageIndex frequencies = job.add_stage({.kind = StageKind::kGang,
                                                .function = "compute_frequencies",
                                                .inputs = {{counts}},
                                                .process_count = 3,
                                                .is_output = true});

  LOCKSTEP_ASSIGN_OR_RETURN(const auto client, Client::connect());
  LOCKSTEP_ASSIGN_OR_RETURN(const JobId job_id, client->submit_job(job));
  LOCKSTEP_ASSIGN_OR_RETURN(const JobInfo info, client->wait_for_job(job_id, Duration::max()));
  LOCKSTEP_RETURN_IF_ERROR(info.error);
  LOCKSTEP_ASSIGN_OR_RETURN(const auto output, client->open_output(job_id, frequencies));
  return output->visit_records([](ByteSpan line) {
    std::cout << to_string_view(line) << '\n';
    return Status();
  });
}

}  // namespace

int main() {
  serve_functions({.task_functions = {{"split_words", split_words}, {"sum_counts", sum_counts}},
                   .gang_functions = {{"compute_frequencies", compute_frequencies}}});
  std::ios::sync_with_stdio(false);
  const Status status = run_client();
  if (!status.ok()) std::cerr << status.to_string() << '\n';
  return status.ok() ? 0 : 1;
}
