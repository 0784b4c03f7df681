#include "ptycho/solver/input/rank_input.h"

#include "ptycho/solver/node_cores.h"
#include "ptycho/solver/node_memory.h"

namespace lockstep::ptycho {
namespace {

struct PartitionSelection {
  uint32_t partition_index = 0;
  uint64_t first_record_index = 0;
  uint64_t record_count = 0;
  IndexRange selected_records;
};

std::vector<PartitionSelection> select_partitions(std::span<const PartitionSize> sizes,
                                                  const Communicator& communicator, size_t reader_count) {
  uint64_t total_count = 0;
  for (const PartitionSize& size : sizes) total_count += size.record_count;
  const uint32_t first_rank = communicator.rank() - communicator.local_rank();
  const IndexRange node_range{
      total_count * first_rank / communicator.rank_count(),
      total_count * (first_rank + communicator.local_rank_count()) / communicator.rank_count()};
  std::vector<PartitionSelection> selections;
  uint64_t start = 0;
  for (uint32_t index = 0; index < sizes.size(); start += sizes[index++].record_count) {
    const uint64_t begin = std::max(start, node_range.begin);
    const uint64_t end = std::min(start + sizes[index].record_count, node_range.end);
    if (begin >= end) continue;
    const uint64_t middle = (begin + end) / 2 - node_range.begin;
    if (middle * reader_count / node_range.size() != communicator.local_rank()) continue;
    selections.push_back({index, start, sizes[index].record_count, {begin - start, end - start}});
  }
  return selections;
}

bool are_conflicting_frames(const OwnedInputRecord& first, const OwnedInputRecord& second) {
  return first.view.frame_index == second.view.frame_index &&
         second.view.kind != InputRecordKind::kRejection && first.bytes != second.bytes;
}

/// Returns the next `record_count` records in an order that is independent of their arrival.
Result<std::vector<OwnedInputRecord>> read_sorted_records(RecordReader& reader, uint64_t record_count) {
  std::vector<OwnedInputRecord> records(record_count);
  for (OwnedInputRecord& record : records) {
    LOCKSTEP_ASSIGN_OR_RETURN(const std::optional<ByteSpan> bytes, reader.read_next());
    if (!bytes) {
      return make_error(ErrorCode::kDataLoss, "an input partition has fewer than its {} records",
                        record_count);
    }
    record.bytes.assign(bytes->begin(), bytes->end());
    LOCKSTEP_ASSIGN_OR_RETURN(record.view, parse_input_record(record.bytes));
  }
  std::ranges::sort(records, {}, [](const OwnedInputRecord& record) {
    return std::pair(record.view.frame_index, to_string_view(record.bytes));
  });
  const auto conflict = std::ranges::adjacent_find(records, are_conflicting_frames);
  if (conflict == records.end()) return records;
  return make_error(ErrorCode::kInvalidArgument,
                    "the scan has two different frames with index {}, so it mixes two series",
                    conflict->view.frame_index);
}

}  // namespace

Result<RankInput> read_rank_input(Gang& gang) {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<PartitionSize> sizes, gang.get_partition_sizes(0));
  Communicator& communicator = gang.communicator();
  LOCKSTEP_ASSIGN_OR_RETURN(const size_t core_count, compute_node_core_count(communicator));
  const std::vector<PartitionSelection> selections =
      select_partitions(sizes, communicator, std::min<size_t>(core_count, communicator.local_rank_count()));
  std::vector<uint32_t> partition_indices;
  for (const PartitionSelection& selection : selections)
    partition_indices.push_back(selection.partition_index);
  const TimelineSpan span(communicator, "read_frames");
  const std::unique_ptr<RecordReader> reader = gang.open_partitions(0, partition_indices);

  RankInput input;
  for (const PartitionSize& size : sizes) input.total_record_count += size.record_count;
  for (const PartitionSelection& selection : selections) {
    LOCKSTEP_ASSIGN_OR_RETURN(auto records, read_sorted_records(*reader, selection.record_count));
    for (size_t index = selection.selected_records.begin; index < selection.selected_records.end; ++index) {
      const InputRecord& record = records[index].view;
      // A frame sorts before the rejections with its index, because the kind is the first byte that differs.
      if (record.kind == InputRecordKind::kRejection) {
        input.rejected_frames.push_back({record.frame_index, std::string(to_string_view(record.payload))});
      } else if (record.kind == InputRecordKind::kBeamCenter) {
        input.beam_center = record.position;
      } else if (index > 0 && records[index - 1].view.frame_index == record.frame_index) {
        ++input.duplicate_count;
      } else {
        records[index].record_index = selection.first_record_index + index;
        input.frames.push_back(std::move(records[index]));
      }
    }
  }
  return input;
}

}  // namespace lockstep::ptycho
