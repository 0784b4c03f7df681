#include "ptycho/solver/rounds/updates.h"

#include <numeric>

#include "ptycho/solver/rounds/preconditioners.h"
#include "ptycho/solver/rounds/short_float.h"
#include "utilities/vector_clones.h"

namespace lockstep::ptycho {
namespace {

/// The preconditioners are replaced when this fraction of the probe's intensity has changed.
constexpr float kMaximumIlluminationChange = 0.1;
/// Where a frame is dark, every mode has curvature 1, and a step that is one round late diverges above
/// about 2.2.
constexpr double kMaximumModeStepFactor = 2;
/// The probe's weights follow the object, which changes ever more slowly. They are replaced after each power
/// of this number of rounds.
constexpr uint32_t kWeightScheduleBase = 4;

/// One partial result per lane, so that a reduction is vectorized with a fixed order.
using LaneValues = std::array<float, kBlockSize>;

void add_steps(float* __restrict values, const int32_t* sums, const float* step_sizes, float inverse_scale,
               size_t count) {
  for (size_t index = 0; index < count; ++index) {
    values[index] += static_cast<float>(sums[index]) * inverse_scale * step_sizes[index];
  }
}

void add_steps_with_momentum(float* __restrict values, float* __restrict velocities, StepGains gains,
                             const int32_t* sums, const float* step_sizes, float inverse_scale,
                             size_t count) {
  for (size_t index = 0; index < count; ++index) {
    const float step = static_cast<float>(sums[index]) * inverse_scale * step_sizes[index];
    velocities[index] = gains.momentum * velocities[index] + gains.velocity_gain * step;
    values[index] += step + velocities[index];
  }
}

/// The hardware prefetcher starts again on each page, and a row is only a part of one.
template <typename Value>
[[gnu::always_inline]] inline void prefetch_values(const Value* values, size_t count) {
  for (size_t index = 0; index < count; index += kBlockSize) __builtin_prefetch(values + index);
}

template <typename Format, typename Value>
void round_values(Value* values, size_t count) {
  for (size_t index = 0; index < count; ++index) {
    values[index] = static_cast<Value>(Format::round_value(static_cast<float>(values[index])));
  }
}

/// Computes `probe_intensity` and returns its maximum.
LOCKSTEP_VECTOR_CLONES float compute_probe_intensity(const NodeState& state) {
  const size_t block_count = state.get_probe_layout().get_block_count();
  LaneValues maxima{};
  for (size_t block = 0; block < block_count; ++block) {
    LaneValues intensities{};
    for (size_t mode = 0; mode < state.model.mode_count; ++mode) {
      const ComplexBlock& values = state.probe[mode * block_count + block];
#pragma omp simd
      for (size_t lane = 0; lane < kBlockSize; ++lane) {
        intensities[lane] +=
            values.real[lane] * values.real[lane] + values.imaginary[lane] * values.imaginary[lane];
      }
    }
#pragma omp simd
    for (size_t lane = 0; lane < kBlockSize; ++lane) {
      maxima[lane] = intensities[lane] > maxima[lane] ? intensities[lane] : maxima[lane];
    }
    std::ranges::copy(intensities, &state.probe_intensity[block * kBlockSize]);
  }
  return std::ranges::max(maxima);
}

/// The error's curvature for a mode is proportional to its share of the intensity, so a weak mode needs a
/// longer step. Where its far field dominates, the curvature is higher, which the square root allows for.
std::vector<float> compute_mode_step_factors(const NodeState& state) {
  if (state.model.mode_count == 1) return {1};
  const size_t block_count = state.get_probe_layout().get_block_count();
  std::vector<double> intensities;
  for (size_t mode = 0; mode < state.model.mode_count; ++mode) {
    const std::span<const ComplexBlock> blocks = state.probe.subspan(mode * block_count, block_count);
    intensities.push_back(compute_inner_product(blocks, blocks));
  }
  const double maximum = std::ranges::max(intensities);
  std::vector<float> factors(intensities.size());
  std::ranges::transform(intensities, factors.begin(), [&](double intensity) {
    return static_cast<float>(std::fmin(kMaximumModeStepFactor, std::sqrt(maximum / intensity)));
  });
  return factors;
}

/// Calls `visit(intensity, next_illumination, lane)` for each pixel of the probe.
template <typename Visitor>
void visit_illumination(const NodeState& state, Visitor visit) {
  const FrameShape shape = state.frames.scan.frame_shape;
  const ProbeLayout layout = state.get_probe_layout();
  for (size_t row = 0; row < shape.height; ++row) {
    for (size_t column = 0; column < shape.width; column += kBlockSize) {
      const float* intensities = &state.probe_intensity[layout.get_pixel_index(row, column)];
      int32_t* illumination = &state.next_illumination[row * shape.width + column];
      const size_t lane_count = std::min(kBlockSize, shape.width - column);
#pragma omp simd
      for (size_t lane = 0; lane < lane_count; ++lane) visit(intensities[lane], illumination[lane], lane);
    }
  }
}

LOCKSTEP_VECTOR_CLONES bool has_illumination_changed(const NodeState& state) {
  const Quantization rounding{state.scalars->next_weight_scales.scale, 0x1p22f};
  LaneValues changes{};
  LaneValues totals{};
  visit_illumination(state, [&](float intensity, int32_t illumination, size_t lane) {
    changes[lane] += std::abs(static_cast<float>(quantize_term(intensity, rounding) - illumination));
    totals[lane] += static_cast<float>(illumination);
  });
  return std::accumulate(changes.begin(), changes.end(), 0.0f) >
         kMaximumIlluminationChange * std::accumulate(totals.begin(), totals.end(), 0.0f);
}

void compute_next_illumination(const NodeState& state) {
  ReplicatedScalars& scalars = *state.scalars;
  const Quantization quantization = make_quantization(scalars.peak_intensity, state.region.maximum_overlap);
  visit_illumination(state, [=](float intensity, int32_t& illumination, size_t) {
    illumination = quantize_term(intensity, quantization);
  });
  scalars.next_weight_scales = {quantization.scale, scalars.latest_maximum_weight};
  scalars.needs_probe_weights = true;
}

}  // namespace

void reset_object_patch(const NodeState& state, const Rectangle& patch) {
  const auto fill_patch = [&](std::span<float> array, Complex value) {
    const PlanarView<float> view = state.region.get_view(array, patch);
    for (int64_t row = 0; row < patch.row_count; ++row) {
      std::fill_n(view.get_real_row(row), patch.column_count, value.real());
      std::fill_n(view.get_imaginary_row(row), patch.column_count, value.imag());
    }
  };
  fill_patch(state.object, kInitialObjectValue);
  if (!state.object_velocity.empty()) fill_patch(state.object_velocity, 0);
}

LOCKSTEP_VECTOR_CLONES void update_object_patch(const NodeState& state, const Rectangle& patch,
                                                uint32_t round, float scale) {
  const size_t first_index = state.region.get_view(state.object, patch).data - state.object.data();
  const UpdateRule& rule = state.rule;
  const std::span<int32_t> object_sums = state.get_object_sums(round);
  add_object_prior_gradient(state, patch, object_sums, scale);
  for (int64_t row = 0; row < 2 * patch.row_count; ++row) {
    const size_t index = first_index + row * state.region.stride;
    const float* step_sizes = state.get_object_step_sizes(patch, row / 2);
    int32_t* sums = &object_sums[index];
    const size_t prefetch_offset = state.region.stride;
    prefetch_values(&state.object[index] + 2 * prefetch_offset, patch.column_count);
    prefetch_values(sums + 2 * prefetch_offset, patch.column_count);
    if (!state.object_velocity.empty())
      prefetch_values(&state.object_velocity[index] + 2 * prefetch_offset, patch.column_count);
    if (row % 2 == 0) prefetch_values(step_sizes + prefetch_offset, patch.column_count);
    if (rule.rounds_object_sum(round)) round_values<SumFormat>(sums, patch.column_count);
    if (state.object_velocity.empty()) {
      add_steps(&state.object[index], sums, step_sizes, 1 / scale, patch.column_count);
    } else {
      add_steps_with_momentum(&state.object[index], &state.object_velocity[index], rule.object_gains, sums,
                              step_sizes, 1 / scale, patch.column_count);
    }
    std::fill_n(sums, patch.column_count, 0);
    if (!rule.rounds_object(round + rule.object_delay)) continue;
    round_values<ObjectFormat>(&state.object[index], patch.column_count);
    if (!state.object_velocity.empty())
      round_values<VelocityFormat>(&state.object_velocity[index], patch.column_count);
  }
}

LOCKSTEP_VECTOR_CLONES void update_probe(const NodeState& state, std::span<const SumBlock> gradient,
                                         float scale) {
  const size_t block_count = state.get_probe_layout().get_block_count();
  const std::vector<float> factors = compute_mode_step_factors(state);
  for (size_t mode = 0; mode < state.model.mode_count; ++mode) {
    const size_t first_block = mode * block_count;
    const float inverse_scale = factors[mode] / scale;
    for (size_t block = 0; block < block_count; ++block) {
      const float* step_sizes = &state.probe_step_sizes[block * kBlockSize];
      ComplexBlock& values = state.probe[first_block + block];
      ComplexBlock& velocities = state.probe_velocity[first_block + block];
      const SumBlock& sums = gradient[first_block + block];
      add_steps_with_momentum(values.real, velocities.real, state.rule.probe_gains, sums.real, step_sizes,
                              inverse_scale, kBlockSize);
      add_steps_with_momentum(values.imaginary, velocities.imaginary, state.rule.probe_gains, sums.imaginary,
                              step_sizes, inverse_scale, kBlockSize);
    }
  }
}

void set_initial_probe(const NodeState& state, const Probe& probe) {
  std::ranges::copy(convert_to_blocks(probe), state.probe.begin());
  ReplicatedScalars& scalars = *state.scalars = {};
  scalars.peak_intensity = compute_probe_intensity(state);
  compute_next_illumination(state);
  std::ranges::copy(state.next_illumination, state.illumination.begin());
  scalars.weight_scales = scalars.next_weight_scales;
  scalars.scheduled_weight_round = kWeightScheduleBase;
}

void analyze_probe(const NodeState& state, uint32_t round) {
  ReplicatedScalars& scalars = *state.scalars;
  scalars.peak_intensity = compute_probe_intensity(state);
  if (scalars.next_weight_round) return;
  const UpdateRule& rule = state.rule;
  if (round >= scalars.scheduled_weight_round) {
    scalars.scheduled_weight_round *= kWeightScheduleBase;
  } else if (!has_illumination_changed(state)) {
    // Any `position_interval` consecutive rounds contain one multiple of it.
    if (rule.can_refine_positions(round) && round % rule.position_interval < rule.probe_interval)
      scalars.next_weight_round = round;
    return;
  }
  compute_next_illumination(state);
  scalars.next_weight_round = round;
}

}  // namespace lockstep::ptycho
