// The step size of each pixel: the inverse of its weight, which is how strongly the frames constrain it
// (docs/solver.md).
#pragma once

#include "ptycho/solver/rounds/node_state.h"

namespace lockstep::ptycho {

enum class WeightVersion {
  kCurrent,  ///< Of `illumination` and `corrections`.
  kNext,     ///< Of `next_illumination` and `next_corrections`.
};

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

/// Converts the summed `weights` to `probe_step_sizes`.
void convert_probe_weights(const NodeState& state, std::span<const int32_t> weights);

}  // namespace lockstep::ptycho
