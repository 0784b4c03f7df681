#include "ptycho/solver/gradient_pass.h"

#include <unistd.h>

namespace lockstep::ptycho {
namespace {

/// With fewer frames, an accumulator's cache misses and merge cost more than its frames.
constexpr size_t kMinimumFramesPerAccumulator = 16;
constexpr size_t kProbeMergeItemCount = 4;

void move_sums(int32_t* __restrict source, int32_t* __restrict destination, size_t count) {
  for (size_t index = 0; index < count; ++index) destination[index] += std::exchange(source[index], 0);
}

/// Selects a quarter of the frames by a hash of their positions.
bool is_validation_frame(const Rectangle& area) {
  constexpr uint64_t kHashFactor = 0x9E37'79B9'7F4A'7C15;
  return (area.row * kHashFactor + area.column) * kHashFactor >> 62 == 0;
}

}  // namespace

GradientPass::GradientPass(const NodeState& state)
    : state_(&state),
      kernel_(make_frame_kernel(state.frames.kernel_kind, state.frames.scan.frame_shape, state.mode_count)) {}

Result<GradientPass> GradientPass::create(Communicator& communicator, const NodeState& state) {
  GradientPass pass(state);
  const size_t core_count = std::max(1L, sysconf(_SC_NPROCESSORS_CONF));
  pass.accumulators_.resize(
      std::clamp<size_t>(state.frames.positions.size() / kMinimumFramesPerAccumulator, 1,
                         std::min<size_t>(communicator.local_rank_count(), core_count)));
  NodeArrayAllocator allocator;
  allocator.add_value(pass.counters_);
  for (Accumulator& accumulator : pass.accumulators_) allocator.add_value(accumulator.frame_counter);
  for (Accumulator& accumulator : std::span(pass.accumulators_).subspan(1)) {
    allocator.add_value(accumulator.used_pass_count);
    allocator.add_array(accumulator.changed_columns,
                        state.region.bounds.row_count / state.region.tiling.get_tile_height() + 1);
    allocator.add_array(accumulator.object_sums, state.object_sums.size());
    allocator.add_array(accumulator.probe_sums, state.probe.size());
  }
  LOCKSTEP_ASSIGN_OR_RETURN(pass.buffer_, allocator.allocate_arrays(communicator));
  return pass;
}

void GradientPass::accumulate_frames(const ProbeSums& probe_sums, bool refines_positions) {
  if (const auto accumulator_index = counters_->accumulators.claim_item(pass_index_, accumulators_.size())) {
    if (refines_positions) position_refiner_.emplace(*state_, *kernel_);
    const size_t processed_count = process_frames(*accumulator_index, probe_sums);
    position_refiner_.reset();
    if (processed_count > 0) {
      counters_->frames.finish_and_wait(pass_index_, state_->frames.positions.size(), processed_count);
      merge_accumulators(probe_sums);
    }
  }
  ++pass_index_;
}

size_t GradientPass::process_frames(size_t accumulator_index, const ProbeSums& probe_sums) {
  const Accumulator& accumulator = accumulators_[accumulator_index];
  const bool is_private = accumulator_index > 0;
  const std::span<int32_t> object_sums = is_private ? accumulator.object_sums : state_->object_sums;
  const std::span<SumBlock> probe_gradient = is_private ? accumulator.probe_sums : probe_sums.get_gradient();
  size_t processed_count = 0;
  int64_t error_sum = 0;
  for (size_t offset = 0; offset < accumulators_.size(); ++offset) {
    const size_t part_index = (accumulator_index + offset) % accumulators_.size();
    const IndexRange part = get_equal_part(state_->frames.positions.size(), part_index, accumulators_.size());
    while (const auto item = accumulators_[part_index].frame_counter->claim_item(pass_index_, part.size())) {
      if (is_private) mark_changed(accumulator, part.begin + *item);
      const float error = process_frame(part.begin + *item, object_sums, probe_gradient);
      error_sum += ProbeSums::quantize_error(error / state_->frames.scan.mean_frame_intensity);
      ++processed_count;
    }
  }
  if (processed_count > 0) probe_sums.add_error(error_sum);
  return processed_count;
}

float GradientPass::process_frame(size_t frame_index, std::span<int32_t> object_sums,
                                  std::span<SumBlock> probe_sums) {
  const NodeFrames& frames = state_->frames;
  const Position position = state_->get_position(frame_index);
  const Rectangle area = get_frame_area(position, frames.scan.frame_shape);
  FrameOperands operands{.pixels = frames.get_pixels(frame_index),
                         .pixel_type = frames.scan.pixel_type,
                         .object = state_->region.get_view<const float>(state_->object, area),
                         .object_sums = state_->region.get_view(object_sums, area),
                         .probe = state_->probe.data(),
                         .probe_sums = probe_sums.data(),
                         .object_quantization = state_->get_object_quantization(),
                         .probe_quantization = state_->get_probe_quantization()};
  const Position shift{position.row - area.row, position.column - area.column};
  const bool is_held_out = frame_usage_ == FrameUsage::kHoldOut && is_validation_frame(area);
  if (is_held_out) operands.object_quantization.limit = operands.probe_quantization.limit = 0;
  const float error = shift == Position{} && !position_refiner_ ? kernel_->accumulate_gradients(operands)
                                                                : process_shifted_frame(shift, operands);
  if (position_refiner_) position_refiner_->refine_position(frame_index, shifted_modes_);
  return is_held_out || frame_usage_ == FrameUsage::kAll ? error : 0;
}

// The frame sees the shifted probe, so its probe term is shifted back before it is added.
float GradientPass::process_shifted_frame(Position shift, FrameOperands operands) {
  const size_t mode_block_count = state_->get_probe_layout().get_block_count();
  const auto shift_modes = [&](Position distance) {
    for (size_t mode = 0; mode < state_->mode_count; ++mode) {
      kernel_->shift_mode(distance, &shifted_modes_[mode * mode_block_count]);
    }
  };
  shifted_modes_.assign(state_->probe.begin(), state_->probe.end());
  shifted_terms_.resize(shifted_modes_.size());
  shift_modes(shift);
  operands.probe = shifted_modes_.data();
  SumBlock* probe_sums = std::exchange(operands.probe_sums, shifted_terms_.data());
  const float error = kernel_->accumulate_gradients(operands);

  const std::span<float> values = get_block_values(std::span(shifted_modes_));
  const std::span<int32_t> terms = get_block_values(std::span(shifted_terms_));
  for (size_t index = 0; index < values.size(); ++index)
    values[index] = static_cast<float>(std::exchange(terms[index], 0));
  shift_modes({-shift.row, -shift.column});
  const std::span<int32_t> sums = get_block_values(std::span(probe_sums, shifted_terms_.size()));
  const Quantization rounding{1, operands.probe_quantization.limit};
  for (size_t index = 0; index < values.size(); ++index)
    sums[index] += quantize_term(values[index], rounding);
  return error;
}

void GradientPass::mark_changed(const Accumulator& accumulator, size_t frame_index) const {
  if (std::exchange(*accumulator.used_pass_count, pass_index_ + 1) != pass_index_ + 1) {
    std::ranges::fill(accumulator.changed_columns, ColumnRange{state_->region.bounds.end_column(), 0});
  }
  const Rectangle area = get_frame_area(state_->get_position(frame_index), state_->frames.scan.frame_shape);
  const int64_t tile_height = state_->region.tiling.get_tile_height();
  const int64_t first_row = area.row - state_->region.bounds.row;
  for (int64_t row = first_row / tile_height; row * tile_height < first_row + area.row_count; ++row) {
    ColumnRange& range = accumulator.changed_columns[row];
    range = {std::min(range.begin, area.column), std::max(range.end, area.end_column())};
  }
}

void GradientPass::merge_accumulators(const ProbeSums& probe_sums) const {
  const std::vector<Rectangle>& patches = state_->region.patches;
  while (const auto item =
             counters_->merge_items.claim_item(pass_index_, kProbeMergeItemCount + patches.size())) {
    for (const Accumulator& accumulator : std::span(accumulators_).subspan(1)) {
      if (*accumulator.used_pass_count != pass_index_ + 1) continue;
      if (*item >= kProbeMergeItemCount) {
        merge_patch(accumulator, patches[*item - kProbeMergeItemCount]);
        continue;
      }
      const std::span<int32_t> source = get_block_values(accumulator.probe_sums);
      const IndexRange part = get_equal_part(source.size(), *item, kProbeMergeItemCount);
      move_sums(&source[part.begin], &probe_sums.get_values()[part.begin], part.size());
    }
  }
}

void GradientPass::merge_patch(const Accumulator& accumulator, const Rectangle& patch) const {
  const ObjectRegion& region = state_->region;
  const ColumnRange range =
      accumulator.changed_columns[(patch.row - region.bounds.row) / region.tiling.get_tile_height()];
  const Rectangle area = patch.intersect({patch.row, range.begin, patch.row_count, range.end - range.begin});
  if (area.is_empty()) return;
  int32_t* source = region.get_view(accumulator.object_sums, area).data;
  int32_t* destination = region.get_view(state_->object_sums, area).data;
  for (int64_t row = 0; row < 2 * area.row_count; ++row) {
    move_sums(source + row * region.stride, destination + row * region.stride, area.column_count);
  }
}

}  // namespace lockstep::ptycho
