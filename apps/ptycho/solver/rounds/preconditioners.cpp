#include "ptycho/solver/rounds/preconditioners.h"

#include "ptycho/solver/node_memory.h"
#include "utilities/vector_clones.h"

namespace lockstep::ptycho {
namespace {

/// The share of the greatest weight in each pixel's denominator, which damps weakly constrained pixels.
constexpr float kRegularization = 0.05f;
/// Greater object intensities are clamped in the probe's weights. The mean is about 1.
constexpr float kMaximumObjectIntensity = 64;
/// The resolution of a position's fraction in the object's weights.
constexpr int kShiftBitCount = 4;
constexpr int32_t kShiftUnit = 1 << kShiftBitCount;

/// Returns kShiftUnit times the linear interpolation.
int32_t interpolate_terms(int32_t term, int32_t previous_term, int32_t shift) {
  return kShiftUnit * term + shift * (previous_term - term);
}

/// `weight` includes `scales.scale`.
float compute_step_size(const StepGains& gains, float weight, const WeightScales& scales) {
  return gains.step_size * scales.scale /
         ((1 - kRegularization) * weight +
          kRegularization * std::max(scales.maximum_weight * scales.scale, 1.0f));
}

/// Returns the weights of `object_prior` in row `row` of `patch`, or null without a prior.
const float* get_prior_weights(const NodeState& state, const Rectangle& patch, int64_t row) {
  if (state.object_prior.weights.empty()) return nullptr;
  return &state.object_prior
              .weights[state.get_object_step_sizes(patch, row) - state.object_step_sizes.data()];
}

[[gnu::always_inline]] inline void add_prior_terms(int32_t* __restrict sums, const float* offsets,
                                                   const float* weights, const float* values, float stiffness,
                                                   float scale, size_t count) {
  constexpr float kMaximumSum = 0x1.fp30f;
  for (size_t index = 0; index < count; ++index) {
    const float sum = static_cast<float>(sums[index]) +
                      scale * (offsets[index] - stiffness * weights[index] * values[index]);
    sums[index] =
        static_cast<int32_t>(std::min(kMaximumSum, std::max(-kMaximumSum, sum + std::copysign(0.5f, sum))));
  }
}

}  // namespace

int32_t* get_weight_row(const ObjectRegion& region, std::span<int32_t> weights, const Rectangle& area,
                        int64_t row) {
  const int64_t tile_row = (area.row + row) & (region.tiling.get_tile_height() - 1);
  return region.get_view(weights, area).get_real_row(row) - tile_row * region.stride;
}

Quantization get_probe_weight_quantization(const NodeState& state) {
  return make_quantization(kMaximumObjectIntensity, state.frames.scan.frame_count);
}

LOCKSTEP_VECTOR_CLONES void accumulate_object_weights(const NodeState& state, WeightVersion version,
                                                      std::span<const uint32_t> frame_indices,
                                                      std::span<int32_t> weights, size_t part_index,
                                                      size_t part_count) {
  const Rectangle& bounds = state.region.bounds;
  const IndexRange rows = get_equal_part(bounds.row_count, part_index, part_count);
  const Rectangle area{bounds.row + static_cast<int64_t>(rows.begin), bounds.column,
                       static_cast<int64_t>(rows.size()), bounds.column_count};
  const FrameShape shape = state.frames.scan.frame_shape;
  const bool is_next = version == WeightVersion::kNext;
  const std::span<const int32_t> illumination = is_next ? state.next_illumination : state.illumination;
  for (const uint32_t frame_index : frame_indices) {
    if (state.is_held_out(frame_index)) continue;
    const Position position =
        state.get_position(frame_index, is_next ? state.next_corrections : state.corrections);
    const Rectangle frame = get_frame_area(position, shape);
    const auto row_shift = static_cast<int32_t>(kShiftUnit * (position.row - frame.row));
    const auto column_shift = static_cast<int32_t>(kShiftUnit * (position.column - frame.column));
    const Rectangle overlap = frame.intersect(area);
    for (int64_t row = overlap.row - frame.row; row < overlap.end_row() - frame.row; ++row) {
      int32_t* __restrict row_sums = get_weight_row(state.region, weights, frame, row);
      const int32_t* terms = &illumination[row * shape.width];
      if (row_shift == 0 && column_shift == 0) {
        for (size_t column = 0; column < shape.width; ++column) row_sums[column] += terms[column];
        continue;
      }
      // The probe is shifted cyclically by the position's fraction, so its intensity is too.
      const int32_t* previous_terms = &illumination[(row + shape.height - 1) % shape.height * shape.width];
      const auto add_term = [&](size_t column, size_t previous_column) {
        row_sums[column] +=
            interpolate_terms(
                interpolate_terms(terms[column], previous_terms[column], row_shift),
                interpolate_terms(terms[previous_column], previous_terms[previous_column], row_shift),
                column_shift) >>
            (2 * kShiftBitCount);
      };
      add_term(0, shape.width - 1);
      for (size_t column = 1; column < shape.width; ++column) add_term(column, column - 1);
    }
  }
}

LOCKSTEP_VECTOR_CLONES void measure_patch_weight(const NodeState& state, size_t patch_index, float scale) {
  const Rectangle patch = state.region.patches[patch_index];
  float maximum = 0;
  for (int64_t row = 0; row < patch.row_count; ++row) {
    const int32_t* weights = get_weight_row(state.region, state.object_weights, patch, row);
    if (const float* prior_weights = get_prior_weights(state, patch, row)) {
      for (int64_t column = 0; column < patch.column_count; ++column)
        maximum = std::max(maximum, static_cast<float>(weights[column]) + scale * prior_weights[column]);
    } else {
      maximum =
          std::max(maximum, static_cast<float>(std::ranges::max(std::span(weights, patch.column_count))));
    }
  }
  state.patch_weights[patch_index] = maximum / scale;
}

void convert_object_weights(const NodeState& state, const Rectangle& patch, const WeightScales& scales) {
  for (int64_t row = 0; row < patch.row_count; ++row) {
    int32_t* __restrict weights = get_weight_row(state.region, state.object_weights, patch, row);
    float* __restrict step_sizes = state.get_object_step_sizes(patch, row);
    const float* prior_weights = get_prior_weights(state, patch, row);
    for (int64_t column = 0; column < patch.column_count; ++column) {
      const float weight = static_cast<float>(std::exchange(weights[column], 0)) +
                           (prior_weights != nullptr ? scales.scale * prior_weights[column] : 0);
      step_sizes[column] = compute_step_size(state.rule.object_gains, weight, scales);
    }
  }
}

LOCKSTEP_VECTOR_CLONES void accumulate_probe_weights(const NodeState& state,
                                                     std::span<const uint32_t> frame_indices,
                                                     std::span<int32_t> weights, size_t part_index,
                                                     size_t part_count) {
  const FrameShape shape = state.frames.scan.frame_shape;
  const IndexRange rows = get_equal_part(shape.height, part_index, part_count);
  const Quantization quantization = get_probe_weight_quantization(state);
  for (const uint32_t frame_index : frame_indices) {
    if (state.is_held_out(frame_index)) continue;
    const Position position = state.frames.get_held_positions()[frame_index];
    const PlanarView<float> object = state.region.get_view(state.object, get_frame_area(position, shape));
    for (size_t row = rows.begin; row < rows.end; ++row) {
      const float* real = object.get_real_row(row);
      const float* imaginary = object.get_imaginary_row(row);
      int32_t* sums = &weights[row * shape.width];
      for (size_t column = 0; column < shape.width; ++column) {
        sums[column] +=
            quantize_term(real[column] * real[column] + imaginary[column] * imaginary[column], quantization);
      }
    }
  }
}

void convert_probe_weights(const NodeState& state, std::span<const int32_t> weights) {
  const FrameShape shape = state.frames.scan.frame_shape;
  const ProbeLayout layout = state.get_probe_layout();
  const float scale = get_probe_weight_quantization(state).scale;
  std::vector<float> totals(state.probe_step_sizes.size());
  std::ranges::transform(state.probe_prior.weights, totals.begin(),
                         [&](float weight) { return scale * weight; });
  for (size_t row = 0; row < shape.height; ++row) {
    for (size_t column = 0; column < shape.width; ++column)
      totals[layout.get_pixel_index(row, column)] += static_cast<float>(weights[row * shape.width + column]);
  }
  const WeightScales scales{scale, std::ranges::max(totals) / scale};
  for (size_t row = 0; row < shape.height; ++row) {
    for (size_t column = 0; column < shape.width; ++column) {
      const size_t index = layout.get_pixel_index(row, column);
      state.probe_step_sizes[index] = compute_step_size(state.rule.probe_gains, totals[index], scales);
    }
  }
}

LOCKSTEP_VECTOR_CLONES void add_object_prior_gradient(const NodeState& state, const Rectangle& patch,
                                                      std::span<int32_t> sums, float scale) {
  if (state.object_prior.weights.empty()) return;
  const size_t first_index = state.region.get_view(state.object, patch).data - state.object.data();
  for (int64_t row = 0; row < 2 * patch.row_count; ++row) {
    const size_t index = first_index + row * state.region.stride;
    add_prior_terms(&sums[index], &state.object_prior.offsets[index],
                    get_prior_weights(state, patch, row / 2), &state.object[index], kObjectPriorStiffness,
                    scale, patch.column_count);
  }
}

void add_probe_prior_gradient(const NodeState& state, std::span<SumBlock> sums, float scale) {
  const RetiredPrior<ComplexBlock>& prior = state.probe_prior;
  const size_t block_count = state.get_probe_layout().get_block_count();
  for (size_t block = 0; block < prior.offsets.size(); ++block) {
    const float* weights = &prior.weights[block % block_count * kBlockSize];
    add_prior_terms(sums[block].real, prior.offsets[block].real, weights, state.probe[block].real,
                    kProbePriorStiffness, scale, kBlockSize);
    add_prior_terms(sums[block].imaginary, prior.offsets[block].imaginary, weights,
                    state.probe[block].imaginary, kProbePriorStiffness, scale, kBlockSize);
  }
}

}  // namespace lockstep::ptycho
