#include "ptycho/solver/input/node_input.h"

#include <deque>
#include <unordered_set>

#include "ptycho/solver/node_cores.h"
#include "ptycho/solver/node_memory.h"

namespace lockstep::ptycho {
namespace {

/// A read takes several wakeups of the rank, its worker and the holder, which a starved machine delays by
/// tens of milliseconds each. One batch at a time, such a node fell seconds behind the scan.
constexpr size_t kMaximumReaderCount = 15;

/// The node's memory for its planned frames. It has room for the largest ones, but only the pages that are
/// written are committed.
struct HeldArrays {
  struct Header {
    size_t record_count;
    size_t size_bytes;
    size_t first_pending_slot;
    std::optional<PixelType> pixel_type;
  };

  Header* header = nullptr;
  std::span<size_t> record_sizes;
  MutableByteSpan bytes;
};

/// Collective over the node. Sets the buffers of `input`.
Result<HeldArrays> allocate_held_arrays(Communicator& communicator, const ShareLayout& layout,
                                        NodeInput& input) {
  const size_t frame_count = layout.count_held_frames(communicator.node_index());
  HeldArrays arrays;
  NodeArrayAllocator allocator;
  allocator.add_value(arrays.header);
  allocator.add_array(arrays.record_sizes, frame_count);
  allocator.add_array(arrays.bytes, frame_count * get_maximum_record_size_bytes(layout.frame_shape));
  LOCKSTEP_ASSIGN_OR_RETURN(input.record_buffer, allocator.allocate_arrays(communicator));
  LOCKSTEP_ASSIGN_OR_RETURN(
      input.decoded.buffer,
      communicator.allocate_node_buffer(frame_count * layout.frame_shape.pixel_count() * sizeof(float)));
  return arrays;
}

/// Runs on a node's first rank.
class BatchCollector {
 public:
  BatchCollector(Gang& gang, const ShareLayout& layout, const HeldArrays& held, NodeInput& input)
      : gang_(gang),
        layout_(layout),
        held_(held),
        input_(input),
        node_index_(gang.communicator().node_index()),
        accumulator_(layout.frame_shape, input.decoded.buffer.bytes(), input.thread_count) {}

  Status read_batches() {
    for (;;) {
      LOCKSTEP_RETURN_IF_ERROR(open_batches());
      if (readers_.empty()) break;
      const TimelineSpan span(gang_.communicator(), "read_frames");
      LOCKSTEP_RETURN_IF_ERROR(
          readers_.front()->visit_records([this](ByteSpan record) { return add_record(record); }));
      readers_.pop_front();
    }
    const TimelineSpan span(gang_.communicator(), "accumulate_frames");
    input_.rank_input = own_.take_input();
    LOCKSTEP_RETURN_IF_ERROR(accumulator_.finish(input_.rank_input.frames, input_.sums));
    held_.header->pixel_type = accumulator_.get_pixel_type();
    held_.header->first_pending_slot = accumulator_.get_first_pending_slot();
    return {};
  }

 private:
  /// Leaves `readers_` empty only at the end of the input. It waits for a batch only if there is nothing to
  /// read.
  Status open_batches() {
    while (readers_.empty() && next_batch_index_ >= available_count_) {
      LOCKSTEP_ASSIGN_OR_RETURN(const auto batch, gang_.wait_for_batch(kFrameInputIndex, next_batch_index_));
      input_.slowness.advance_window();
      if (!batch) return {};
      if (next_batch_index_ == 0) select_partitions(batch->partition_sizes.size());
      const auto has_records = [&](uint32_t index) { return batch->partition_sizes[index].record_count > 0; };
      if (std::ranges::any_of(partition_indices_, has_records)) {
        open_batch();
      } else {
        ++next_batch_index_;
      }
    }
    if (next_batch_index_ >= available_count_) {
      LOCKSTEP_ASSIGN_OR_RETURN(available_count_, gang_.get_available_batch_count(kFrameInputIndex));
    }
    while (next_batch_index_ < available_count_ && readers_.size() < kMaximumReaderCount) open_batch();
    return {};
  }

  void open_batch() {
    readers_.push_back(
        gang_.open_batch_partitions(kFrameInputIndex, next_batch_index_++, partition_indices_));
  }

  void select_partitions(uint32_t partition_count) {
    std::vector<bool> is_selected(partition_count);
    for (uint64_t index = 0; index < layout_.frames.size(); ++index) {
      if (layout_.is_held(index, node_index_)) is_selected.at(layout_.frames[index].partition_index) = true;
    }
    is_selected.back() = node_index_ == 0;
    for (uint32_t index = 0; index < partition_count; ++index) {
      if (layout_.is_planned() ? is_selected[index]
                               : index % gang_.communicator().node_count() == node_index_)
        partition_indices_.push_back(index);
    }
  }

  Status check_frame(const InputRecord& frame) const {
    if (frame.shape != layout_.frame_shape) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the frames' shapes vary: frame {} is {} x {}, not {} x {}", frame.frame_index,
                        frame.shape.height, frame.shape.width, layout_.frame_shape.height,
                        layout_.frame_shape.width);
    }
    if (!layout_.is_planned() || !layout_.get_holders(frame.frame_index).empty()) return {};
    return make_error(ErrorCode::kInvalidArgument, "frame {} has no planned position", frame.frame_index);
  }

  Status add_record(ByteSpan record) {
    LOCKSTEP_ASSIGN_OR_RETURN(const InputRecord view, parse_input_record(record));
    if (!view.is_frame()) return own_.add_record(record).status();
    LOCKSTEP_RETURN_IF_ERROR(check_frame(view));
    if (layout_.is_planned() && layout_.get_holders(view.frame_index)[0] != node_index_) {
      // The frame's owner compares its copies.
      if (layout_.is_held(view.frame_index, node_index_) && borrowed_indices_.insert(view.frame_index).second)
        accumulator_.add_borrowed_frame(parse_input_record(hold_record(record)).value());
      return {};
    }
    LOCKSTEP_ASSIGN_OR_RETURN(const bool is_new, own_.add_record(record));
    if (!is_new) return {};
    accumulator_.add_own_frame(own_.get_input().frames.back().view);
    if (layout_.is_planned()) hold_record(record);
    return {};
  }

  /// Returns the copy.
  ByteSpan hold_record(ByteSpan record) const {
    const MutableByteSpan free_bytes = held_.bytes.subspan(held_.header->size_bytes);
    LOCKSTEP_CHECK(record.size() <= free_bytes.size());
    std::ranges::copy(record, free_bytes.begin());
    held_.record_sizes[held_.header->record_count++] = record.size();
    held_.header->size_bytes += record.size();
    return free_bytes.first(record.size());
  }

  Gang& gang_;
  const ShareLayout& layout_;
  const HeldArrays& held_;
  NodeInput& input_;
  const uint32_t node_index_;
  std::vector<uint32_t> partition_indices_;
  uint64_t next_batch_index_ = 0;
  uint64_t available_count_ = 0;
  std::deque<std::unique_ptr<RecordReader>> readers_;
  std::unordered_set<uint64_t> borrowed_indices_;
  RankInputBuilder own_;
  FrameAccumulator accumulator_;  ///< Refers to `own_`.
};

}  // namespace

Result<NodeInput> read_node_input(Gang& gang, const ShareLayout& layout) {
  Communicator& communicator = gang.communicator();
  LOCKSTEP_ASSIGN_OR_RETURN(const size_t core_count, compute_node_core_count(communicator));
  NodeInput input{.sums = PixelSums(layout.frame_shape),
                  .thread_count = std::min<size_t>(core_count, communicator.local_rank_count())};
  LOCKSTEP_ASSIGN_OR_RETURN(const HeldArrays held, allocate_held_arrays(communicator, layout, input));
  if (communicator.local_rank() == 0)
    LOCKSTEP_RETURN_IF_ERROR(BatchCollector(gang, layout, held, input).read_batches());
  // Unlike a collective, this wait has no timeout that a long scan could exceed.
  LOCKSTEP_RETURN_IF_ERROR(gang.wait_for_slots());
  LOCKSTEP_RETURN_IF_ERROR(communicator.node_barrier());
  for (size_t offset = 0; const size_t size_bytes : held.record_sizes.first(held.header->record_count))
    input.records.emplace_back(held.bytes.subspan(std::exchange(offset, offset + size_bytes), size_bytes));
  input.decoded.pixel_type = held.header->pixel_type;
  input.decoded.first_pending_slot = held.header->first_pending_slot;
  return input;
}

}  // namespace lockstep::ptycho
