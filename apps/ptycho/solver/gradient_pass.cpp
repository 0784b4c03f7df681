#include "ptycho/solver/gradient_pass.h"

#include <numeric>

#include "ptycho/solver/node_cores.h"
#include "utilities/vector_clones.h"

namespace lockstep::ptycho {
namespace {

/// With fewer frames, an accumulator's cache misses and merge cost more than its frames.
constexpr size_t kMinimumFramesPerAccumulator = 16;
constexpr size_t kProbeMergeItemCount = 4;

LOCKSTEP_VECTOR_CLONES void move_sums(int32_t* __restrict source, int32_t* __restrict destination,
                                      size_t count) {
  for (size_t index = 0; index < count; ++index) destination[index] += std::exchange(source[index], 0);
}

}  // namespace

GradientPass::GradientPass(const NodeState& state)
    : state_(&state),
      kernel_(
          make_frame_kernel(state.frames.kernel_kind, state.frames.scan.frame_shape, state.model.mode_count)),
      node_tiles_(state.region.tiling.get_touched_tiles(state.region.bounds)) {}

Result<GradientPass> GradientPass::create(Communicator& communicator, const NodeState& state) {
  GradientPass pass(state);
  LOCKSTEP_ASSIGN_OR_RETURN(const size_t core_count, compute_node_core_count(communicator));
  pass.accumulators_.resize(
      std::clamp<size_t>(state.frames.positions.size() / kMinimumFramesPerAccumulator, 1,
                         std::min<size_t>(communicator.local_rank_count(), core_count)));
  pass.accumulator_index_ = communicator.local_rank_count() - 1 - communicator.local_rank();
  if (pass.is_computing_rank()) pass.divide_frames();
  NodeArrayAllocator allocator;
  allocator.add_value(pass.finished_ranks_);
  for (FrameGroup* group : {&pass.boundary_, &pass.interior_}) {
    allocator.add_array(group->frame_counters, pass.accumulators_.size());
    allocator.add_value(group->completion);
    allocator.add_value(group->merge_items);
  }
  for (Accumulator& accumulator : std::span(pass.accumulators_).subspan(1)) {
    allocator.add_array(accumulator.changed_tiles,
                        pass.node_tiles_.row_count * pass.node_tiles_.column_count);
    allocator.add_array(accumulator.object_sums, state.object_sums.size());
    allocator.add_array(accumulator.probe_sums, state.probe.size());
  }
  LOCKSTEP_ASSIGN_OR_RETURN(pass.buffer_, allocator.allocate_arrays(communicator));
  return pass;
}

void GradientPass::divide_frames() {
  const ObjectRegion& region = state_->region;
  const NodeFrames& frames = state_->frames;
  for (uint32_t index = 0; index < frames.positions.size(); ++index) {
    const Rectangle area = get_reachable_area(frames.positions[index], frames.positions[index], frames.scan);
    const bool is_interior = std::ranges::all_of(
        region.exchanged_patches, [&](const Rectangle& patch) { return patch.intersect(area).is_empty(); });
    (is_interior ? interior_ : boundary_).frame_indices.push_back(index);
  }
  if (boundary_.frame_indices.empty() || interior_.frame_indices.size() < kMinimumFramesPerAccumulator) {
    boundary_.frame_indices.resize(frames.positions.size());
    std::iota(boundary_.frame_indices.begin(), boundary_.frame_indices.end(), 0);
    interior_.frame_indices.clear();
  }
  boundary_.patches = has_interior_frames() ? region.exchanged_patches : region.patches;
  interior_.patches = region.interior_patches;
  (has_interior_frames() ? interior_ : boundary_).probe_merge_item_count = kProbeMergeItemCount;
}

void GradientPass::accumulate_boundary_frames(const ProbeSums& probe_sums, bool refines_positions) {
  if (refines_positions && is_computing_rank()) position_refiner_.emplace(*state_, *kernel_);
  accumulate_group(boundary_, probe_sums);
}

void GradientPass::accumulate_interior_frames(const ProbeSums& probe_sums) {
  accumulate_group(interior_, probe_sums);
  if (has_interior_frames()) finished_ranks_->finish_and_wait(pass_index_, accumulators_.size(), 1);
  position_refiner_.reset();
  ++pass_index_;
}

void GradientPass::accumulate_group(const FrameGroup& group, const ProbeSums& probe_sums) {
  if (group.frame_indices.empty()) return;
  const size_t processed_count = process_frames(group, probe_sums);
  if (accumulators_.size() == 1) return;
  // A rank without a frame waits too, because the next group's merge reads this group's terms.
  group.completion->finish_and_wait(pass_index_, group.frame_indices.size(), processed_count);
  merge_accumulators(group, probe_sums);
}

size_t GradientPass::process_frames(const FrameGroup& group, const ProbeSums& probe_sums) {
  const Accumulator& accumulator = accumulators_[accumulator_index_];
  const bool is_private = accumulator_index_ > 0;
  const std::span<int32_t> object_sums = is_private ? accumulator.object_sums : state_->object_sums;
  const std::span<SumBlock> probe_gradient = is_private ? accumulator.probe_sums : probe_sums.get_gradient();
  size_t processed_count = 0;
  int64_t error_sum = 0;
  for (size_t offset = 0; offset < accumulators_.size(); ++offset) {
    const size_t part_index = (accumulator_index_ + offset) % accumulators_.size();
    const IndexRange part = get_equal_part(group.frame_indices.size(), part_index, accumulators_.size());
    while (const auto item = group.frame_counters[part_index].claim_item(pass_index_, part.size())) {
      const size_t frame_index = group.frame_indices[part.begin + *item];
      if (is_private) mark_changed(accumulator, frame_index);
      const float error = process_frame(frame_index, object_sums, probe_gradient);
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
  const bool is_held_out = frame_index >= state_->get_fitted_positions().size();
  const bool is_shifted = shift != Position{} || position_refiner_;
  if (is_held_out) operands.object_quantization.limit = 0;
  if (is_held_out && !is_shifted) operands.probe_quantization.limit = 0;
  const float error = is_shifted ? process_shifted_frame(shift, operands, is_held_out)
                                 : kernel_->accumulate_gradients(operands);
  if (position_refiner_) position_refiner_->refine_position(frame_index, shifted_modes_);
  return is_held_out || !state_->held_out_frame_count ? error : 0;
}

// The frame sees the shifted probe, so its probe term is shifted back before it is added.
float GradientPass::process_shifted_frame(Position shift, FrameOperands operands, bool is_held_out) {
  const size_t mode_block_count = state_->get_probe_layout().get_block_count();
  const auto shift_modes = [&](Position distance) {
    for (size_t mode = 0; mode < state_->model.mode_count; ++mode) {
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
  if (is_held_out) return error;
  const std::span<int32_t> sums = get_block_values(std::span(probe_sums, shifted_terms_.size()));
  const Quantization rounding{1, operands.probe_quantization.limit};
  for (size_t index = 0; index < values.size(); ++index)
    sums[index] += quantize_term(values[index], rounding);
  return error;
}

std::span<bool> GradientPass::get_changed_tiles(const Accumulator& accumulator, const Rectangle& tiles,
                                                int64_t row) const {
  return accumulator.changed_tiles.subspan(
      (tiles.row + row - node_tiles_.row) * node_tiles_.column_count + tiles.column - node_tiles_.column,
      tiles.column_count);
}

void GradientPass::mark_changed(const Accumulator& accumulator, size_t frame_index) const {
  const Rectangle tiles = state_->region.tiling.get_touched_tiles(
      get_frame_area(state_->get_position(frame_index), state_->frames.scan.frame_shape));
  for (int64_t row = 0; row < tiles.row_count; ++row) {
    std::ranges::fill(get_changed_tiles(accumulator, tiles, row), true);
  }
}

void GradientPass::merge_accumulators(const FrameGroup& group, const ProbeSums& probe_sums) const {
  const size_t probe_item_count = group.probe_merge_item_count;
  while (const auto item =
             group.merge_items->claim_item(pass_index_, probe_item_count + group.patches.size())) {
    for (const Accumulator& accumulator : std::span(accumulators_).subspan(1)) {
      if (*item >= probe_item_count) {
        merge_patch(accumulator, group.patches[*item - probe_item_count]);
        continue;
      }
      const std::span<int32_t> source = get_block_values(accumulator.probe_sums);
      const IndexRange part = get_equal_part(source.size(), *item, probe_item_count);
      move_sums(&source[part.begin], &probe_sums.get_values()[part.begin], part.size());
    }
  }
}

void GradientPass::merge_patch(const Accumulator& accumulator, const Rectangle& patch) const {
  const ObjectRegion& region = state_->region;
  const Rectangle tiles = region.tiling.get_touched_tiles(patch);
  const std::span<bool> is_changed = get_changed_tiles(accumulator, tiles, 0);
  const auto begin = std::ranges::find(is_changed, true);
  if (begin == is_changed.end()) return;
  const auto end = std::find(is_changed.rbegin(), is_changed.rend(), true).base();
  std::fill(begin, end, false);
  const Rectangle area = patch.intersect(region.tiling.get_tile_pixels(
      {tiles.row, tiles.column + (begin - is_changed.begin()), 1, end - begin}));
  int32_t* source = region.get_view(accumulator.object_sums, area).data;
  int32_t* destination = region.get_view(state_->object_sums, area).data;
  for (int64_t row = 0; row < 2 * area.row_count; ++row) {
    move_sums(source + row * region.stride, destination + row * region.stride, area.column_count);
  }
}

}  // namespace lockstep::ptycho
