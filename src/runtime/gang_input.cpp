// The functions of GangContext that read the stage's inputs.
#include <numeric>

#include "runtime/batch_reader.h"
#include "runtime/gang_context.h"

namespace lockstep {
namespace {

std::vector<PartitionSize> list_partition_sizes(const proto::InputSummary& summary) {
  std::vector<PartitionSize> sizes;
  for (int index = 0; index < summary.partition_record_counts_size(); ++index)
    sizes.push_back({summary.partition_record_counts(index), summary.partition_sizes_bytes(index)});
  return sizes;
}

}  // namespace

Result<std::vector<PartitionSize>> GangContext::get_partition_sizes(size_t input_index) const {
  LOCKSTEP_RETURN_IF_ERROR(get_partition_count(input_index).status());
  return list_partition_sizes(command_.inputs(static_cast<int>(input_index)));
}

std::unique_ptr<RecordReader> GangContext::open_input(size_t input_index) {
  if (is_batched(input_index)) return std::make_unique<BatchReader>(*this, input_index);
  const Result<uint32_t> partition_count = get_partition_count(input_index);
  if (!partition_count.ok()) return std::make_unique<FailedReader>(partition_count.status());
  return open_partitions(input_index, select_partitions(input_index, *partition_count));
}

std::unique_ptr<RecordReader> GangContext::open_partitions(size_t input_index,
                                                           std::span<const uint32_t> partition_indices) {
  const Result<uint32_t> partition_count = get_partition_count(input_index);
  if (!partition_count.ok()) return std::make_unique<FailedReader>(partition_count.status());
  for (const uint32_t partition_index : partition_indices) {
    if (partition_index < *partition_count) continue;
    return std::make_unique<FailedReader>(make_error(
        ErrorCode::kInvalidArgument, "partition index {} is not below the partition count {} of input {}",
        partition_index, *partition_count, input_index));
  }
  proto::Read selection;
  selection.set_input_index(input_index);
  return read_partitions(std::move(selection), partition_indices);
}

Result<std::optional<InputBatch>> GangContext::wait_for_batch(size_t input_index, uint64_t batch_index) {
  if (!is_batched(input_index)) return Gang::wait_for_batch(input_index, batch_index);
  proto::ProcessMessage request;
  request.mutable_wait_for_batch()->set_input_index(input_index);
  request.mutable_wait_for_batch()->set_batch_index(batch_index);
  LOCKSTEP_ASSIGN_OR_RETURN(const WorkerChannel::Message reply, channel().call_worker(std::move(request)));
  if (!reply.content.reply().has_batch()) return std::nullopt;
  uint64_t& known_count = known_batch_counts_[input_index];
  known_count = std::max(known_count, batch_index + 1);
  return InputBatch{list_partition_sizes(reply.content.reply().batch())};
}

Result<uint64_t> GangContext::get_available_batch_count(size_t input_index) {
  LOCKSTEP_RETURN_IF_ERROR(check_input_index(input_index));
  if (!is_batched(input_index)) return Gang::get_available_batch_count(input_index);
  proto::ProcessMessage request;
  request.set_count_batches(input_index);
  LOCKSTEP_ASSIGN_OR_RETURN(const WorkerChannel::Message reply, channel().call_worker(std::move(request)));
  return known_batch_counts_[input_index] = reply.content.reply().batch_count();
}

std::unique_ptr<RecordReader> GangContext::open_batch(size_t input_index, uint64_t batch_index) {
  if (!is_batched(input_index)) return Gang::open_batch(input_index, batch_index);
  const Result<std::optional<InputBatch>> batch = wait_for_batch(input_index, batch_index);
  if (!batch.ok()) return std::make_unique<FailedReader>(batch.status());
  // The worker reports a batch_index beyond the end.
  if (!*batch) return open_batch_partitions(input_index, batch_index, std::vector<uint32_t>{0});
  const size_t partition_count = (*batch)->partition_sizes.size();
  std::vector<uint32_t> partition_indices = select_partitions(input_index, partition_count);
  if (partition_count == 1 &&
      command_.inputs(static_cast<int>(input_index)).edge() == proto::EDGE_KIND_NARROW)
    partition_indices.resize(batch_index % rank_count() == rank() ? 1 : 0);
  return open_batch_partitions(input_index, batch_index, partition_indices);
}

std::unique_ptr<RecordReader> GangContext::open_batch_partitions(
    size_t input_index, uint64_t batch_index, std::span<const uint32_t> partition_indices) {
  if (!is_batched(input_index)) {
    if (batch_index == 0) return open_partitions(input_index, partition_indices);
    return std::make_unique<FailedReader>(make_error(
        ErrorCode::kInvalidArgument, "batch_index is {}, but input {} lacks is_batched and has only batch 0",
        batch_index, input_index));
  }
  proto::Read selection;
  selection.set_input_index(input_index);
  selection.set_batch_index(batch_index);
  return read_partitions(std::move(selection), partition_indices);
}

uint64_t GangContext::get_restored_batch_count(size_t input_index) const {
  return is_batched(input_index) ? command_.inputs(static_cast<int>(input_index)).restored_batch_count() : 0;
}

Status GangContext::wait_for_slots() {
  const TimelineSpan span(communicator_, "wait_for_slots");
  proto::ProcessMessage request;
  request.set_wait_for_slots(true);
  LOCKSTEP_RETURN_IF_ERROR(channel().call_worker(std::move(request)).status());
  if (command_.stage().defers_slots()) profiler_.exclude_loading();
  return {};
}

bool GangContext::is_batched(size_t input_index) const {
  return input_index < input_count() && command_.stage().inputs(static_cast<int>(input_index)).is_batched();
}

Result<uint32_t> GangContext::get_partition_count(size_t input_index) const {
  LOCKSTEP_RETURN_IF_ERROR(check_input_index(input_index));
  if (!is_batched(input_index))
    return command_.inputs(static_cast<int>(input_index)).partition_record_counts_size();
  return make_error(ErrorCode::kInvalidArgument,
                    "input {} has is_batched, so each batch has its own partitions; use wait_for_batch and "
                    "open_batch_partitions",
                    input_index);
}

std::vector<uint32_t> GangContext::select_partitions(size_t input_index, uint32_t partition_count) const {
  const bool is_broadcast =
      command_.inputs(static_cast<int>(input_index)).edge() == proto::EDGE_KIND_BROADCAST;
  const uint64_t begin = is_broadcast ? 0 : uint64_t{partition_count} * rank() / rank_count();
  const uint64_t end =
      is_broadcast ? partition_count : uint64_t{partition_count} * (rank() + 1) / rank_count();
  std::vector<uint32_t> partition_indices(end - begin);
  std::iota(partition_indices.begin(), partition_indices.end(), begin);
  return partition_indices;
}

std::unique_ptr<RecordReader> GangContext::read_partitions(proto::Read selection,
                                                           std::span<const uint32_t> partition_indices) {
  if (partition_indices.empty()) return std::make_unique<InputReader>(channel(), std::nullopt);
  selection.mutable_keys()->Add(partition_indices.begin(), partition_indices.end());
  const bool is_known_batch =
      selection.has_batch_index() && selection.batch_index() < known_batch_counts_[selection.input_index()];
  auto reader = std::make_unique<InputReader>(channel(), std::move(selection));
  // The worker would hold back the read of a later batch, and a rank may wait for only one request.
  if (const Status status = is_known_batch ? reader->prefetch_page() : Status(); !status.ok())
    return std::make_unique<FailedReader>(status);
  return reader;
}

}  // namespace lockstep
