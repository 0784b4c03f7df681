// The step size of each pixel: the inverse of its weight, which is how strongly the frames constrain it
// (docs/solver.md).
#pragma once

#include "ptycho/solver/rounds/node_state.h"

namespace lockstep::ptycho {

enum class WeightVersion {
  kCurrent,  ///< Of `illumination` and `corrections`.
  kNext,     ///< Of `next_illumination` and `next_corrections`.
};

/// Returns row `row` of `area` in an array of weights, which are real. They fill the upper half of each tile
/// of a complex array, so that the zeros of the other half pack to nothing.
int32_t* get_weight_row(const ObjectRegion& region, std::span<int32_t> weights, const Rectangle& area,
                        int64_t row);

/// Adds the illumination at each frame's corrected position to one part of the rows of `weights`, which is
/// like `object_weights`.
void accumulate_object_weights(const NodeState& state, WeightVersion version,
                               std::span<const uint32_t> frame_indices, std::span<int32_t> weights,
                               size_t part_index, size_t part_count);

/// Sets `patch_weights[patch_index]` from the summed `object_weights`, which are `scale` times the true ones.
void measure_patch_weight(const NodeState& state, size_t patch_index, float scale);

/// Converts the summed `object_weights` within `patch` to `object_step_sizes`, and clears them.
void convert_object_weights(const NodeState& state, const Rectangle& patch, const WeightScales& scales);

/// Adds the object's intensity under each frame to `weights`, within one part of its rows.
void accumulate_probe_weights(const NodeState& state, std::span<const uint32_t> frame_indices,
                              std::span<int32_t> weights, size_t part_index, size_t part_count);

/// Of the terms of accumulate_probe_weights.
Quantization get_probe_weight_quantization(const NodeState& state);

/// Converts the summed `weights` to `probe_step_sizes`.
void convert_probe_weights(const NodeState& state, std::span<const int32_t> weights);

/// The curvature of a RetiredPrior, relative to its weights. See journal/decisions/live-schedule.md.
inline constexpr float kObjectPriorStiffness = 0.25f;
inline constexpr float kProbePriorStiffness = 0.5f;

/// Adds the gradient of `object_prior`, if there is one, to the complete `sums` within `patch`. `scale` is
/// their Quantization::scale.
void add_object_prior_gradient(const NodeState& state, const Rectangle& patch, std::span<int32_t> sums,
                               float scale);
/// The same for `probe_prior`.
void add_probe_prior_gradient(const NodeState& state, std::span<SumBlock> sums, float scale);

}  // namespace lockstep::ptycho
