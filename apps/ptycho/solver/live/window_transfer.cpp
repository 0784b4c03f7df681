#include "ptycho/solver/live/window_transfer.h"

#include "ptycho/solver/kernel/frame_exposure.h"
#include "ptycho/solver/reduce_fields.h"
#include "ptycho/solver/rounds/updates.h"

namespace lockstep::ptycho {
namespace {

/// Equal on all nodes that have not been detached.
struct TermScales {
  float object_gradient = 0;
  float object_weight = 0;
  float probe_gradient = 0;
  float probe_weight = 0;
};

/// Results of quantize_error, relative to the window's mean frame.
struct FrameSums {
  int64_t intensity = 0;
  int64_t error = 0;
  int64_t fitted_error = 0;
  int64_t exposed_frame_count = 0;
};

struct FrameMaxima {
  double exposure = 1;
  double inverse_exposure = 1;
  // Of the pixels that the frames can reach.
  double negated_row = -HUGE_VAL;
  double negated_column = -HUGE_VAL;
  double end_row = -HUGE_VAL;
  double end_column = -HUGE_VAL;

  void include_area(const Rectangle& area) {
    if (area.is_empty()) return;
    negated_row = std::max(negated_row, static_cast<double>(-area.row));
    negated_column = std::max(negated_column, static_cast<double>(-area.column));
    end_row = std::max(end_row, static_cast<double>(area.end_row()));
    end_column = std::max(end_column, static_cast<double>(area.end_column()));
  }
  Rectangle get_area() const {
    if (end_row < 0) return {};
    return {static_cast<int64_t>(-negated_row), static_cast<int64_t>(-negated_column),
            static_cast<int64_t>(end_row + negated_row), static_cast<int64_t>(end_column + negated_column)};
  }
};

/// One node's sums over the retiring frames that it computed last.
struct RetiringFrames {
  RetiredTerms object_terms;
  std::vector<SumBlock> probe_gradient;
  std::vector<int32_t> probe_weights;  ///< Row-major.
  FrameSums sums;
  FrameMaxima maxima;
};

RetiringFrames measure_frames(const NodeState& state, std::span<const uint32_t> indices) {
  const ScanSummary& scan = state.frames.scan;
  RetiringFrames frames{.object_terms = {std::vector<int32_t>(state.object.size()),
                                         std::vector<int32_t>(state.object_step_sizes.size())},
                        .probe_gradient = std::vector<SumBlock>(state.probe.size()),
                        .probe_weights = std::vector<int32_t>(scan.frame_shape.pixel_count())};
  if (indices.empty()) return frames;
  const auto quantize = [&](float value) { return quantize_error(value / scan.mean_frame_intensity); };
  const bool fits_exposures = state.rule.round_count > state.rule.first_exposure_round;
  const bool shifts_probe = state.rule.shifts_probe(state.rule.round_count);
  // The last rounds have fitted the object to the result file's model, and the probe to the interpolated
  // object.
  FrameProcessor processor(state);
  processor.begin_pass({.computes_probe_gradient = !shifts_probe,
                        .fits_exposures = fits_exposures,
                        .shifts_probe = shifts_probe});
  for (const uint32_t index : indices) {
    frames.sums.fitted_error +=
        quantize(processor.process_frame(index, frames.object_terms.gradient, frames.probe_gradient));
    const double exposure = processor.get_exposure();
    frames.sums.exposed_frame_count += exposure != 1;
    frames.maxima.exposure = std::max(frames.maxima.exposure, exposure);
    frames.maxima.inverse_exposure = std::max(frames.maxima.inverse_exposure, 1 / exposure);
    frames.maxima.include_area(state.get_frame_reach(index));
    frames.sums.intensity += quantize(
        sum_frame_intensity(state.frames.get_pixels(index), scan.pixel_type, scan.frame_shape.pixel_count()));
  }
  if (shifts_probe) {
    processor.begin_pass({.computes_object_gradient = false, .fits_exposures = fits_exposures});
    for (const uint32_t index : indices) processor.process_frame(index, {}, frames.probe_gradient);
  }
  // The reported error has no exposures.
  processor.begin_pass(
      {.computes_object_gradient = false, .computes_probe_gradient = false, .shifts_probe = shifts_probe});
  for (const uint32_t index : indices) frames.sums.error += quantize(processor.process_frame(index, {}, {}));
  frames.object_terms.area = frames.maxima.get_area();
  std::vector<int32_t> weights(state.object_weights.size());
  accumulate_object_weights(state, WeightVersion::kCurrent, indices, weights, 0, 1);
  const ObjectRegion& region = state.region;
  for (int64_t row = 0; row < region.bounds.row_count; ++row)
    std::copy_n(get_weight_row(region, weights, region.bounds, row), region.bounds.column_count,
                &frames.object_terms.weights[row * region.stride]);
  accumulate_probe_weights(state, indices, frames.probe_weights, 0, 1);
  return frames;
}

Status add_to_probe_prior(Communicator& nodes, const NodeState& state, const TermScales& scales,
                          RetiringFrames& frames, ProbeState& probe) {
  LOCKSTEP_RETURN_IF_ERROR(
      nodes.allreduce<int32_t>(get_block_values(std::span(frames.probe_gradient)), Reduction::kSum));
  LOCKSTEP_RETURN_IF_ERROR(nodes.allreduce<int32_t>(frames.probe_weights, Reduction::kSum));
  const std::vector<ComplexBlock> values = convert_to_blocks(probe.probe);
  probe.prior_offsets.resize(values.size());
  probe.prior_weights.resize(state.probe_step_sizes.size());
  const ProbeLayout layout = state.get_probe_layout();
  const FrameShape shape = probe.probe.shape;
  for (size_t row = 0; row < shape.height; ++row) {
    for (size_t column = 0; column < shape.width; ++column) {
      const float weight =
          static_cast<float>(frames.probe_weights[row * shape.width + column]) / scales.probe_weight;
      probe.prior_weights[layout.get_pixel_index(row, column)] += weight;
      const size_t lane = column % kBlockSize;
      const auto compute_offset = [&](int32_t gradient, float value) {
        return static_cast<float>(gradient) / scales.probe_gradient + kProbePriorStiffness * weight * value;
      };
      for (size_t block = layout.get_block_index(row, column); block < values.size();
           block += layout.get_block_count()) {
        const SumBlock& gradient = frames.probe_gradient[block];
        probe.prior_offsets[block].real[lane] +=
            compute_offset(gradient.real[lane], values[block].real[lane]);
        probe.prior_offsets[block].imaginary[lane] +=
            compute_offset(gradient.imaginary[lane], values[block].imaginary[lane]);
      }
    }
  }
  return {};
}

Status add_to_totals(Communicator& nodes, const Window& window, const RetiringFrames& frames,
                     const ErrorScale& error_scale, RetiredTotals& totals) {
  LOCKSTEP_ASSIGN_OR_RETURN(const FrameSums sums,
                            reduce_fields<int64_t>(nodes, frames.sums, Reduction::kSum));
  LOCKSTEP_ASSIGN_OR_RETURN(const FrameMaxima maxima,
                            reduce_fields<double>(nodes, frames.maxima, Reduction::kMaximum));
  const auto convert_to_counts = [&](int64_t sum) {
    return compute_mean_error(sum, 1) * window.get_state().frames.scan.mean_frame_intensity;
  };
  const double intensity = convert_to_counts(sums.intensity);
  totals.intensity += intensity;
  totals.error += convert_to_counts(sums.error);
  totals.noise_floor += intensity * error_scale.noise_floor;
  totals.featureless_error += intensity * error_scale.featureless_error;
  ExposureSummary& exposures = totals.exposures;
  exposures = {exposures.frame_count + sums.exposed_frame_count,
               std::min(exposures.minimum, 1 / maxima.inverse_exposure),
               std::max(exposures.maximum, maxima.exposure),
               exposures.error + convert_to_counts(sums.fitted_error)};
  Rectangle area = maxima.get_area();
  area.row += window.get_area().row;
  area.column += window.get_area().column;
  FrameMaxima bounds;
  bounds.include_area(area);
  bounds.include_area(totals.used_area);
  totals.used_area = bounds.get_area();
  return {};
}

/// Returns the corrections of the `block_frame_count` frames from `first_frame_index`.
Result<std::vector<Position>> gather_corrections(Communicator& nodes, const NodeState& state,
                                                 std::span<const uint32_t> indices,
                                                 uint64_t first_frame_index, uint64_t block_frame_count) {
  if (state.model.placement.position_mode != PositionMode::kRefined) return std::vector<Position>();
  std::vector<Position> corrections(block_frame_count);
  for (const uint32_t index : indices)
    corrections.at(state.frames.frame_indices[index] - first_frame_index) = state.corrections[index];
  // One node writes each value, so the sum is exact.
  LOCKSTEP_RETURN_IF_ERROR(
      nodes.allreduce<double>({&corrections.front().row, 2 * corrections.size()}, Reduction::kSum));
  return corrections;
}

}  // namespace

Status load_window_state(const LiveState& state, uint64_t first_frame_index, ObjectCanvas& canvas,
                         const Window& window) {
  const NodeState& node = window.get_state();
  for (const Rectangle& patch : node.region.patches) reset_object_patch(node, patch);
  set_initial_probe(node, state.probe.probe);
  std::ranges::copy(state.probe.prior_offsets, node.probe_prior.offsets.begin());
  std::ranges::copy(state.probe.prior_weights, node.probe_prior.weights.begin());
  for (size_t index = 0; index < node.corrections.size(); ++index) {
    if (const uint64_t offset = node.frames.frame_indices[index] - first_frame_index;
        offset < state.corrections.size())
      node.corrections[index] = node.next_corrections[index] = state.corrections[offset];
  }
  return canvas.load_window(node, window.get_area());
}

Status retire_block(Gang& gang, Communicator& nodes, const Window& window, FrameBlock retiring_block,
                    const ErrorScale& error_scale, ObjectCanvas& canvas, LiveState& state) {
  const NodeState& node = window.get_state();
  const Reconstruction& reconstruction = window.get_reconstruction();
  const Rectangle& area = window.get_area();
  TermScales scales{node.get_object_quantization().scale, node.scalars->weight_scales.scale,
                    node.get_probe_quantization().scale, get_probe_weight_quantization(node).scale};
  state.probe.probe = convert_to_probe(node.probe, node.frames.scan.frame_shape);
  if (reconstruction.has_detached_nodes()) {
    LOCKSTEP_RETURN_IF_ERROR(nodes.broadcast(std::as_writable_bytes(std::span(&scales, 1)), 0));
    LOCKSTEP_RETURN_IF_ERROR(nodes.broadcast(std::as_writable_bytes(std::span(state.probe.probe.values)), 0));
  }

  std::vector<uint32_t> retiring_indices;
  std::vector<uint32_t> remaining_indices;
  std::ranges::partition_copy(reconstruction.get_result_frames(), std::back_inserter(retiring_indices),
                              std::back_inserter(remaining_indices), [&](uint32_t index) {
                                return retiring_block.contains(node.frames.frame_indices[index]);
                              });
  FrameList list;
  for (const uint32_t index : retiring_indices) {
    const Position position = node.get_position(index);
    list.used_frames.push_back(
        {node.frames.frame_indices[index],
         {position.row + static_cast<double>(area.row), position.column + static_cast<double>(area.column)}});
  }
  if (!list.used_frames.empty())
    LOCKSTEP_RETURN_IF_ERROR(gang.write_record(to_bytes(encode_frame_list_record(list))));

  RetiringFrames frames = measure_frames(node, retiring_indices);
  frames.object_terms.gradient_scale = scales.object_gradient;
  frames.object_terms.weight_scale = scales.object_weight;
  LOCKSTEP_RETURN_IF_ERROR(canvas.store_window(node, area, reconstruction.get_result_patches(),
                                               frames.object_terms, retiring_block.begin));
  LOCKSTEP_RETURN_IF_ERROR(add_to_totals(nodes, window, frames, error_scale, state.totals));
  if (retiring_block.is_last()) return {};
  LOCKSTEP_RETURN_IF_ERROR(add_to_probe_prior(nodes, node, scales, frames, state.probe));
  LOCKSTEP_ASSIGN_OR_RETURN(
      state.corrections,
      gather_corrections(nodes, node, remaining_indices, retiring_block.end, state.cursor.block_frame_count));
  return {};
}

}  // namespace lockstep::ptycho
