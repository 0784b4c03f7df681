#include "collectives/shared_memory/local_reduction.h"

#include "collectives/shared_memory/non_temporal_copy.h"

namespace lockstep::collectives {
namespace {

/// A result of this size is still in the first-level cache when it is copied to further outputs.
constexpr size_t kResultBlockSizeBytes = 8 * kKibibyte;

using InputArray = std::array<const std::byte*, kMaximumLocalRankCount>;

/// Each rank reduces one slice of a range of the inputs, piece by piece. It reads shared inputs and its own
/// directly. Ranks with private inputs stage one piece of every other rank's slice per round.
class SlicedReduction {
 public:
  /// `slice_offsets` is empty if all slices have `slice_size_bytes`, which is otherwise the largest size.
  SlicedReduction(Context& context, const Operation& operation, size_t offset, size_t size_bytes,
                  size_t slice_size_bytes, std::span<const size_t> slice_offsets = {})
      : context_(context),
        operation_(operation),
        own_rank_(context.topology.local_rank),
        rank_count_(context.topology.local_rank_count),
        offset_(offset),
        size_bytes_(size_bytes),
        slice_size_bytes_(slice_size_bytes),
        slice_offsets_(slice_offsets),
        piece_size_bytes_(std::min(slice_size_bytes, LocalGroup::kRoundSizeBytes / rank_count_ /
                                                         kCacheLineSizeBytes * kCacheLineSizeBytes)) {
    for (uint32_t rank = 0; rank < rank_count_; ++rank) has_staged_input_ |= is_staged(rank);
  }

  /// Adds memory that receives this rank's slice.
  void add_slice_output(std::byte* output) {
    if (std::ranges::find(outputs_, output) == outputs_.end()) outputs_.push_back(output);
  }
  /// Adds shared memory that receives the whole range.
  void add_output(std::byte* output) { add_slice_output(output + get_piece(own_rank_, 0).offset); }

  /// If `has_private_output`, which is equal on all ranks, results also pass through the staging slots. A
  /// round carries the results of one piece and the inputs of the next, so it needs one barrier.
  Task reduce_slices(bool has_private_output) {
    LocalGroup& local = context_.local;
    if (has_staged_input_) {
      local.begin_round();
      stage_pieces(0);
      co_await local.synchronize();
    }
    for (size_t position = 0; position < slice_size_bytes_; position += piece_size_bytes_) {
      const size_t next_position = position + piece_size_bytes_;
      const bool has_round = has_private_output || (has_staged_input_ && next_position < slice_size_bytes_);
      locate_inputs(get_piece(own_rank_, position));
      if (has_round) local.begin_round();
      reduce_piece(position, has_private_output);
      if (!has_round) continue;
      if (next_position < slice_size_bytes_) stage_pieces(next_position);
      co_await local.synchronize();
      if (has_private_output && local.get_announcement(own_rank_).output_offset == Announcement::kPrivate) {
        collect_results(position);
      }
    }
  }

 private:
  struct Piece {
    size_t offset;  ///< In the range.
    size_t size_bytes;
  };

  bool is_staged(uint32_t local_rank) const {
    return context_.local.get_announcement(local_rank).input_offset == Announcement::kPrivate;
  }

  size_t get_slice_offset(uint32_t local_rank) const {
    return slice_offsets_.empty() ? std::min(size_bytes_, local_rank * slice_size_bytes_)
                                  : slice_offsets_[local_rank];
  }

  Piece get_piece(uint32_t local_rank, size_t position) const {
    const size_t end_offset = get_slice_offset(local_rank + 1);
    const size_t offset = std::min(end_offset, get_slice_offset(local_rank) + position);
    return {offset, std::min(piece_size_bytes_, end_offset - offset)};
  }

  /// A rank stages no input for itself, so that part of its slot holds its result.
  std::byte* get_staged_piece(uint32_t writer, uint32_t reducer) const {
    return context_.local.get_slot(writer) + reducer * piece_size_bytes_;
  }

  void stage_pieces(size_t position) const {
    if (!is_staged(own_rank_)) return;
    for (uint32_t reducer = 0; reducer < rank_count_; ++reducer) {
      if (reducer == own_rank_) continue;
      const Piece piece = get_piece(reducer, position);
      copy_to_staging_slot(operation_.input.subspan(offset_ + piece.offset, piece.size_bytes),
                           get_staged_piece(own_rank_, reducer), operation_.input.size());
    }
  }

  /// Sets `inputs_` to the operands of `piece`. Staged ones are in the slots of the current round.
  void locate_inputs(const Piece& piece) {
    const size_t offset = offset_ + piece.offset;
    for (uint32_t rank = 0; rank < rank_count_; ++rank) {
      inputs_[rank] =
          is_staged(rank)
              ? get_staged_piece(rank, own_rank_)
              : context_.memory->get_address(context_.local.get_announcement(rank).input_offset + offset);
    }
    inputs_[own_rank_] = operation_.input.data() + offset;
  }

  void reduce_piece(size_t position, bool stages_result) const {
    const Piece piece = get_piece(own_rank_, position);
    std::byte* staged_result = get_staged_piece(own_rank_, own_rank_);
    InputArray inputs;
    for (size_t offset = 0; offset < piece.size_bytes; offset += kResultBlockSizeBytes) {
      for (uint32_t rank = 0; rank < rank_count_; ++rank) inputs[rank] = inputs_[rank] + offset;
      const MutableByteSpan result((stages_result ? staged_result : outputs_[0] + position) + offset,
                                   std::min(kResultBlockSizeBytes, piece.size_bytes - offset));
      operation_.kernel({inputs.data(), rank_count_}, result.data(), result.size());
      for (std::byte* output : outputs_) copy_bytes(result, output + position + offset);
    }
  }

  void collect_results(size_t position) const {
    for (uint32_t distance = 0; distance < rank_count_; ++distance) {
      const uint32_t reducer = (own_rank_ + distance) % rank_count_;
      const Piece piece = get_piece(reducer, position);
      copy_bytes({get_staged_piece(reducer, reducer), piece.size_bytes},
                 operation_.output.data() + piece.offset);
    }
  }

  Context& context_;
  const Operation& operation_;
  uint32_t own_rank_;
  uint32_t rank_count_;
  size_t offset_;
  size_t size_bytes_;
  size_t slice_size_bytes_;
  std::span<const size_t> slice_offsets_;
  size_t piece_size_bytes_;
  bool has_staged_input_ = false;
  std::vector<const std::byte*> inputs_ = std::vector<const std::byte*>(rank_count_);
  std::vector<std::byte*> outputs_;
};

size_t get_slice_size(const Context& context, size_t size_bytes) {
  return round_up(divide_rounding_up(size_bytes, context.topology.local_rank_count), kCacheLineSizeBytes);
}

}  // namespace

Task reduce_within_node(Context& context, const Operation& operation) {
  LocalGroup& local = context.local;
  co_await local.announce_operation(operation);
  const size_t size_bytes = operation.input.size();
  const bool is_scattered = operation.kind == CollectiveKind::kReduceScatter;
  size_t slice_size_bytes = is_scattered ? 0 : get_slice_size(context, size_bytes);
  for (uint32_t rank = 0; is_scattered && rank < context.topology.rank_count; ++rank)
    slice_size_bytes = std::max(slice_size_bytes, operation.get_input_block(rank).size());
  SlicedReduction reduction(context, operation, 0, size_bytes, slice_size_bytes, operation.input_offsets);
  bool has_private_output = false;
  if (is_scattered) {
    reduction.add_slice_output(operation.output.data());
  } else {
    for (uint32_t local_rank = 0; local_rank < context.topology.local_rank_count; ++local_rank) {
      const Announcement& announcement = local.get_announcement(local_rank);
      has_private_output |= announcement.output_offset == Announcement::kPrivate;
      if (announcement.output_offset <= Announcement::kPrivate) continue;
      reduction.add_output(context.memory->get_address(announcement.output_offset));
    }
  }
  co_await reduction.reduce_slices(has_private_output);
  if (!has_private_output) co_await local.synchronize();
}

Task reduce_into_node_buffer(Context& context, const Operation& operation, size_t offset,
                             MutableByteSpan result) {
  SlicedReduction reduction(context, operation, offset, result.size(),
                            get_slice_size(context, result.size()));
  reduction.add_output(result.data());
  co_await reduction.reduce_slices(/*has_private_output=*/false);
}

void reduce_slots(Context& context, ReductionKernel kernel, size_t offset, MutableByteSpan result) {
  if (result.empty()) return;
  const uint32_t rank_count = context.topology.local_rank_count;
  InputArray inputs;
  for (uint32_t rank = 0; rank < rank_count; ++rank) inputs[rank] = context.local.get_slot(rank) + offset;
  kernel({inputs.data(), rank_count}, result.data(), result.size());
}

}  // namespace lockstep::collectives
