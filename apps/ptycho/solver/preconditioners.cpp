#include "ptycho/solver/preconditioners.h"

#include "ptycho/solver/node_memory.h"

namespace lockstep::ptycho {
namespace {

struct StepRule {
  float step_size;
  /// The share of the greatest weight in each pixel's denominator, which damps weakly constrained pixels.
  float regularization;

  /// `weight` and `maximum_weight` are `scale` times their true values.
  float get_step_size(int32_t weight, int32_t maximum_weight, float scale) const {
    return step_size * scale /
           ((1 - regularization) * static_cast<float>(weight) +
            regularization * static_cast<float>(std::max(maximum_weight, 1)));
  }
};

// The probe's step is shorter because its gradient is one round old. See journal/solver-step-rule.md.
constexpr StepRule kObjectStepRule{1, 0.05f};
constexpr StepRule kProbeStepRule{0.35f, 0.05f};
/// Greater object intensities are clamped in the probe's weights. The mean is about 1.
constexpr float kMaximumObjectIntensity = 64;

IndexRange get_rank_part(size_t item_count, const Communicator& communicator) {
  return get_equal_part(item_count, communicator.local_rank(), communicator.local_rank_count());
}

/// Returns the rows of the node's bounds that this rank processes.
Rectangle get_rank_area(const ObjectRegion& region, const Communicator& communicator) {
  const IndexRange rows = get_rank_part(region.bounds.row_count, communicator);
  return {region.bounds.row + static_cast<int64_t>(rows.begin), region.bounds.column,
          static_cast<int64_t>(rows.size()), region.bounds.column_count};
}

/// Adds each frame's illumination within `area` to the real parts of `object_sums`.
void accumulate_object_weights(const NodeState& state, const Rectangle& area) {
  const FrameShape shape = state.frames.scan.frame_shape;
  for (const Position& position : state.get_fitted_positions()) {
    const Rectangle frame = get_frame_area(position, shape);
    const Rectangle overlap = frame.intersect(area);
    const PlanarView<int32_t> sums = state.region.get_view(state.object_sums, frame);
    for (int64_t row = overlap.row - frame.row; row < overlap.end_row() - frame.row; ++row) {
      int32_t* __restrict weights = sums.get_real_row(row);
      const int32_t* illumination = &state.illumination[row * shape.width];
      for (size_t column = 0; column < shape.width; ++column) weights[column] += illumination[column];
    }
  }
}

/// Calls `visit(weights, step_sizes)` for each row of each patch within `area`.
template <typename Visitor>
void visit_weight_rows(const NodeState& state, const Rectangle& area, Visitor visit) {
  for (const Rectangle& patch : state.region.patches) {
    const Rectangle part = patch.intersect(area);
    for (int64_t row = 0; row < part.row_count; ++row) {
      const int32_t* weights = state.region.get_view(state.object_sums, part).get_real_row(row);
      visit(std::span(weights, part.column_count), state.get_object_step_sizes(part, row));
    }
  }
}

/// Adds the object's intensity under `rows` of each frame to the row-major `weights`.
void accumulate_probe_weights(const NodeState& state, IndexRange rows, Quantization quantization,
                              std::span<int32_t> weights) {
  const FrameShape shape = state.frames.scan.frame_shape;
  for (const Position& position : state.get_fitted_positions()) {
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

void convert_probe_weights(const NodeState& state, float scale, std::span<const int32_t> weights) {
  const FrameShape shape = state.frames.scan.frame_shape;
  const ProbeLayout layout = state.get_probe_layout();
  const int32_t maximum_weight = std::ranges::max(weights);
  for (size_t row = 0; row < shape.height; ++row) {
    for (size_t column = 0; column < shape.width; ++column) {
      state.probe_step_sizes[layout.get_pixel_index(row, column)] =
          kProbeStepRule.get_step_size(weights[row * shape.width + column], maximum_weight, scale);
    }
  }
}

}  // namespace

Status compute_object_step_sizes(Communicator& communicator, const NodeState& state) {
  const Rectangle area = get_rank_area(state.region, communicator);
  accumulate_object_weights(state, area);
  LOCKSTEP_RETURN_IF_ERROR(state.start_object_allreduce(communicator).wait());
  int32_t maximum_weight = 0;
  visit_weight_rows(state, area, [&](std::span<const int32_t> weights, float*) {
    maximum_weight = std::max(maximum_weight, std::ranges::max(weights));
  });
  LOCKSTEP_RETURN_IF_ERROR(communicator.allreduce(std::span(&maximum_weight, 1), Reduction::kMaximum));
  const float scale = state.scalars->illumination_scale;
  visit_weight_rows(state, area, [=](std::span<const int32_t> weights, float* step_sizes) {
    for (const int32_t weight : weights)
      *step_sizes++ = kObjectStepRule.get_step_size(weight, maximum_weight, scale);
  });
  std::fill_n(state.region.get_view(state.object_sums, area).data, 2 * area.row_count * state.region.stride,
              0);
  return communicator.node_barrier();
}

Status compute_step_sizes(Communicator& communicator, const NodeState& state, const ProbeSums& scratch) {
  const ScanSummary& scan = state.frames.scan;
  const Quantization quantization = make_quantization(kMaximumObjectIntensity, scan.frame_count);
  const std::span<int32_t> weights = scratch.get_values().first(scan.frame_shape.pixel_count());
  accumulate_probe_weights(state, get_rank_part(scan.frame_shape.height, communicator), quantization,
                           weights);
  Request request = communicator.start_node_allreduce(weights);
  LOCKSTEP_RETURN_IF_ERROR(compute_object_step_sizes(communicator, state));
  LOCKSTEP_RETURN_IF_ERROR(request.wait());
  if (communicator.local_rank() == 0) {
    convert_probe_weights(state, quantization.scale, weights);
    std::ranges::fill(weights, 0);
  }
  return communicator.node_barrier();
}

}  // namespace lockstep::ptycho
