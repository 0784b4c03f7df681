#include "ptycho/solver/input/node_input.h"

#include <set>

#include "ptycho/solver/node_cores.h"
#include "ptycho/solver/node_memory.h"

namespace lockstep::ptycho {
namespace {

bool is_holder(std::span<const uint32_t> holders, uint32_t node_index) {
  return std::ranges::count(holders, node_index) > 0;
}

/// The first rank's records.
class BatchCollector {
 public:
  BatchCollector(Gang& gang, const ShareLayout& layout, PixelSums& sums, MutableByteSpan pixels)
      : gang_(gang),
        layout_(layout),
        node_index_(gang.communicator().node_index()),
        accumulator_(layout.frame_shape, sums, pixels) {
    for (uint64_t index = 0; index < layout.frames.size(); ++index) {
      if (is_holder(layout.get_holders(index), node_index_))
        held_partitions_.insert(layout.frames[index].partition_index);
    }
  }

  Result<FrameAccumulator::Progress> read_batches() {
    for (uint64_t batch_index = 0;; ++batch_index) {
      LOCKSTEP_ASSIGN_OR_RETURN(const auto batch, gang_.wait_for_batch(kFrameInputIndex, batch_index));
      if (!batch) return accumulator_.stop();
      const std::vector<uint32_t> partition_indices = select_partitions(batch->partition_sizes);
      if (partition_indices.empty()) continue;
      const TimelineSpan span(gang_.communicator(), "read_frames");
      LOCKSTEP_RETURN_IF_ERROR(gang_.open_batch_partitions(kFrameInputIndex, batch_index, partition_indices)
                                   ->visit_records([this](ByteSpan record) { return add_record(record); }));
    }
  }

  RankInput take_own_input() { return own_.take_input(); }
  RankInput take_borrowed_input() { return borrowed_.take_input(); }

 private:
  std::vector<uint32_t> select_partitions(std::span<const PartitionSize> sizes) const {
    const auto is_selected = [&](uint32_t index) {
      if (!layout_.is_planned()) return index % gang_.communicator().node_count() == node_index_;
      return index + 1 == sizes.size() ? node_index_ == 0 : held_partitions_.contains(index);
    };
    std::vector<uint32_t> indices;
    for (uint32_t index = 0; index < sizes.size(); ++index) {
      if (sizes[index].record_count > 0 && is_selected(index)) indices.push_back(index);
    }
    return indices;
  }

  Status add_record(ByteSpan record) {
    LOCKSTEP_ASSIGN_OR_RETURN(const InputRecord view, parse_input_record(record));
    if (view.is_frame() && view.shape != layout_.frame_shape) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the frames' shapes vary: frame {} is {} x {}, not {} x {}", view.frame_index,
                        view.shape.height, view.shape.width, layout_.frame_shape.height,
                        layout_.frame_shape.width);
    }
    if (view.is_frame() && layout_.is_planned()) {
      const std::span<const uint32_t> holders = layout_.get_holders(view.frame_index);
      if (holders.empty())
        return make_error(ErrorCode::kInvalidArgument, "frame {} has no planned position", view.frame_index);
      if (holders[0] != node_index_)
        return is_holder(holders, node_index_) ? borrowed_.add_record(record).status() : Status();
    }
    LOCKSTEP_ASSIGN_OR_RETURN(const bool is_new_frame, own_.add_record(record));
    if (is_new_frame) accumulator_.add_frame(own_.get_input().frames.back().view);
    return {};
  }

  Gang& gang_;
  const ShareLayout& layout_;
  const uint32_t node_index_;
  std::set<uint32_t> held_partitions_;
  RankInputBuilder own_;
  RankInputBuilder borrowed_;
  FrameAccumulator accumulator_;  ///< Refers to `own_`.
};

/// What the first rank tells the others.
struct InputHeader {
  size_t own_count = 0;
  size_t held_count = 0;
  size_t size_bytes = 0;
  FrameAccumulator::Progress progress;
};

size_t count_held_frames(const ShareLayout& layout, uint32_t node_index) {
  size_t count = 0;
  for (const WorkGroup& group : layout.groups)
    count += is_holder(group.get_holders(), node_index) ? group.item_count : 0;
  return count;
}

/// Runs on the first rank. Returns the held frames, and leaves the other records in `input`.
Result<std::vector<OwnedInputRecord>> collect_frames(Gang& gang, const ShareLayout& layout, NodeInput& input,
                                                     InputHeader& header) {
  BatchCollector collector(gang, layout, input.sums, input.decoded.buffer.bytes());
  LOCKSTEP_ASSIGN_OR_RETURN(header.progress, collector.read_batches());
  input.rank_input = collector.take_own_input();
  std::vector<OwnedInputRecord> frames = std::exchange(input.rank_input.frames, {});
  header.own_count = frames.size();
  RankInput borrowed = collector.take_borrowed_input();
  std::ranges::move(borrowed.frames, std::back_inserter(frames));
  header.held_count = frames.size();
  for (const OwnedInputRecord& frame : frames) header.size_bytes += frame.bytes.size();
  return frames;
}

/// Collective over the node. Copies the first rank's `frames` to `input.records`.
Status share_records(Communicator& communicator, const InputHeader& header,
                     std::vector<OwnedInputRecord> frames, NodeInput& input) {
  const TimelineSpan span(communicator, "share_records");
  std::span<size_t> offsets;
  MutableByteSpan bytes;
  NodeArrayAllocator allocator;
  allocator.add_array(offsets, header.held_count + 1);
  allocator.add_array(bytes, header.size_bytes);
  LOCKSTEP_ASSIGN_OR_RETURN(input.record_buffer, allocator.allocate_arrays(communicator));
  for (size_t index = 0; index < frames.size(); ++index) {
    std::ranges::copy(frames[index].bytes, &bytes[offsets[index]]);
    offsets[index + 1] = offsets[index] + frames[index].bytes.size();
  }
  LOCKSTEP_RETURN_IF_ERROR(communicator.node_barrier());
  for (size_t index = 0; index < header.held_count; ++index)
    input.records.emplace_back(bytes.subspan(offsets[index], offsets[index + 1] - offsets[index]));
  return {};
}

}  // namespace

Result<NodeInput> read_node_input(Gang& gang, const ShareLayout& layout) {
  Communicator& communicator = gang.communicator();
  NodeInput input{.sums = PixelSums(layout.frame_shape)};
  LOCKSTEP_ASSIGN_OR_RETURN(const size_t core_count, compute_node_core_count(communicator));
  // Only the pages that a frame is decoded to are committed.
  LOCKSTEP_ASSIGN_OR_RETURN(input.decoded.buffer, communicator.allocate_node_buffer(
                                                      count_held_frames(layout, communicator.node_index()) *
                                                      layout.frame_shape.pixel_count() * sizeof(float)));
  LOCKSTEP_ASSIGN_OR_RETURN(const SharedBuffer header_buffer,
                            communicator.allocate_node_buffer(sizeof(InputHeader)));
  InputHeader& header = header_buffer.as_span<InputHeader>().front();
  std::vector<OwnedInputRecord> frames;
  if (communicator.local_rank() == 0) {
    LOCKSTEP_ASSIGN_OR_RETURN(frames, collect_frames(gang, layout, input, header));
  }
  // Unlike a collective, this wait has no timeout that a long scan could exceed.
  LOCKSTEP_RETURN_IF_ERROR(gang.wait_for_slots());
  LOCKSTEP_RETURN_IF_ERROR(communicator.node_barrier());
  LOCKSTEP_RETURN_IF_ERROR(share_records(communicator, header, std::move(frames), input));
  input.decoded.pixel_type = header.progress.pixel_type;
  input.decoded.frame_count = header.progress.frame_count;

  // Screening has a fixed cost for each rank with frames, so one rank for each core takes part.
  const size_t part_count = std::min<size_t>(core_count, communicator.local_rank_count());
  if (communicator.local_rank() >= part_count) return input;
  RankInputBuilder part;
  for (size_t index = communicator.local_rank(); index < header.own_count; index += part_count) {
    LOCKSTEP_RETURN_IF_ERROR(part.add_record(input.records[index]).status());
    if (index >= header.progress.frame_count)
      LOCKSTEP_RETURN_IF_ERROR(input.sums.add_frame(part.get_input().frames.back().view));
  }
  input.rank_input.frames = part.take_input().frames;
  return input;
}

}  // namespace lockstep::ptycho
