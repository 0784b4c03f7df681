// The solver's arrays, of which the ranks of a node share one copy.
#pragma once

#include <array>

#include "ptycho/solver/object_region.h"
#include "ptycho/solver/probe_sums.h"
#include "ptycho/solver/scan_model.h"

namespace lockstep::ptycho {

struct ReplicatedScalars {
  float peak_intensity = 0;       ///< The probe's greatest intensity, summed over its modes.
  float pending_probe_scale = 0;  ///< Quantization::scale of the previous round's probe gradient.
  float illumination_scale = 0;   ///< Quantization::scale of NodeState::illumination.
  float residual_amplitude =
      0;                      ///< The RMS over all pixels, from the latest known error; 0 before the first.
  uint32_t weight_round = 0;  ///< The latest round that starts with new preconditioners.
};

struct NodeState {
  SolverParameters parameters;
  NodeFrames frames;
  ObjectRegion region;
  ScanModel model;
  /// Set in a trial: this many last frames add only to the error, and the others only to the gradients.
  std::optional<size_t> held_out_frame_count;

  // Identical on all nodes, and stored together in `replicated_buffer`: a checkpoint's shared state.
  ScanModel* saved_model =
      nullptr;  ///< In a checkpoint: `model`. It comes first, because it determines the rest.
  ReplicatedScalars* scalars = nullptr;
  std::span<ComplexBlock> probe;
  std::span<ComplexBlock> probe_velocity;
  std::span<float> probe_step_sizes;  ///< In ProbeLayout, for all modes.
  /// The quantized, row-major probe intensity from which `object_step_sizes` were computed.
  std::span<int32_t> illumination;
  std::span<int32_t> saved_probe_sums;    ///< In a checkpoint: the previous round's ProbeSums.
  std::span<Position> saved_corrections;  ///< In a checkpoint: the `corrections` of each input record.
  std::span<double> error_history;
  SharedBuffer replicated_buffer;

  // Complex arrays over `region`.
  std::span<float> object;
  std::span<float> object_velocity;  ///< Empty without momentum.
  std::span<int32_t> object_sums;
  std::span<float> object_step_sizes;  ///< Real, with rows of region.stride.

  // For each of the node's frames. Empty unless positions are refined.
  std::span<Position> corrections;
  std::span<Position> next_corrections;

  std::span<float> probe_intensity;  ///< In ProbeLayout, summed over the modes.
  /// Rounds alternate between them, so that one is reduced while the other is accumulated.
  std::array<ProbeSums, 2> probe_sums;
  SharedBuffer buffer;
  RegionPlanId object_plan;

  ProbeLayout get_probe_layout() const {
    return {frames.scan.frame_shape.height, frames.scan.frame_shape.width};
  }
  std::span<const Position> get_fitted_positions() const {
    return frames.positions.first(frames.positions.size() - held_out_frame_count.value_or(0));
  }
  Position get_position(size_t frame_index) const {
    const Position position = frames.positions[frame_index];
    const Position correction = corrections.empty() ? Position{} : corrections[frame_index];
    return {position.row + correction.row, position.column + correction.column};
  }
  const ProbeSums& get_probe_sums(uint32_t round) const { return probe_sums[round % 2]; }
  /// The step sizes of `area`'s row `row`.
  float* get_object_step_sizes(const Rectangle& area, int64_t row) const {
    return &object_step_sizes[(area.row + row - region.bounds.row) * region.stride + area.column -
                              region.bounds.column];
  }

  /// The arrays over `region` that a checkpoint stores.
  std::vector<std::span<float>> get_checkpoint_arrays() const {
    if (parameters.momentum > 0) return {object, object_velocity};
    return {object};
  }

  /// The quantizations of the gradient terms for the current probe.
  Quantization get_object_quantization() const;
  Quantization get_probe_quantization() const;

  /// Collective. Sums `object_sums` over the nodes.
  Request start_object_allreduce(Communicator& communicator) const;
};

/// Returns the quantization of terms up to `maximum_term` with which a sum of `term_count` terms fits 32
/// bits. Consecutive integers stand for terms that are at least `minimum_step` apart.
Quantization make_quantization(float maximum_term, uint64_t term_count, float minimum_step = 0);

/// Collective. Places the frames of `input`. All arrays start as zeros.
Result<NodeState> allocate_node_state(Communicator& communicator, const SolverParameters& parameters,
                                      const NodeFrames& input, const ScanModel& model);

}  // namespace lockstep::ptycho
