// The solver's arrays, of which the ranks of a node share one copy.
#pragma once

#include <array>

#include "ptycho/solver/model/scan_model.h"
#include "ptycho/solver/rounds/object_region.h"
#include "ptycho/solver/rounds/probe_sums.h"
#include "ptycho/solver/rounds/update_rule.h"

namespace lockstep::ptycho {

struct WeightScales {
  float scale = 0;           ///< Quantization::scale of the weights.
  float maximum_weight = 0;  ///< Regularizes the step sizes. Not scaled.
};

struct ProbeSumHeader {
  float scale = 0;  ///< Quantization::scale of the gradient.
  bool has_weights = false;
};

struct ReplicatedScalars {
  float peak_intensity = 0;  ///< The probe's greatest intensity, summed over its modes.

  // From the latest ProbeSums that were applied.
  std::optional<double> latest_error;
  float residual_amplitude = 0;     ///< The RMS over all pixels; 0 without `latest_error`.
  float latest_maximum_weight = 0;  ///< Of the object.

  WeightScales weight_scales;       ///< Of NodeState::illumination.
  WeightScales next_weight_scales;  ///< Of NodeState::next_illumination.
  /// The round that sums the weights of `next_illumination`. They are applied with that round's object sums.
  std::optional<uint32_t> next_weight_round;
  uint32_t scheduled_weight_round =
      0;  ///< From this round, the weights are replaced even if the probe is constant.
  bool needs_probe_weights = false;  ///< The next probe round computes them.

  // By slot.
  std::array<float, kMaximumObjectDelay + 1> object_sum_scales{};
  std::array<ProbeSumHeader, kMaximumPendingProbeSumCount> probe_sum_headers{};
};

/// What a retry knows without a collective. Equal on all ranks.
struct KnownLayout {
  FramePlacement placement;
  std::shared_ptr<const SharedRegion> region;        ///< ObjectRegion::gang_region for `placement`, or null.
  std::vector<std::optional<uint32_t>> node_shares;  ///< Empty if each node has the share of its own index.
  std::vector<uint32_t> joining_nodes;               ///< They start the rounds late, as followers.
  std::vector<SpeedReport> speeds;                   ///< For each node, or empty. Zero for a joining one.
  std::vector<uint32_t> detached_nodes;              ///< In a trial, those without frames that take no part.
};

/// What the retired frames of the live schedule contribute to one array: `weights` to its preconditioner, and
/// offsets - stiffness * weights * values to its gradient. Empty in the batch schedule.
template <typename Value>
struct RetiredPrior {
  std::span<Value> offsets;  ///< In the layout of the array.
  std::span<float> weights;  ///< In the layout of its step sizes.
};

struct NodeState {
  SolverParameters parameters;
  UpdateRule rule;
  NodeFrames frames;
  bool has_shared_groups = false;  ///< Whether any frame of the scan has several holders.
  /// Whether the object's sums are dense sums, as they also are on a single node.
  bool has_dense_sums = false;
  bool checks_sums = false;  ///< Whether there are sums between nodes, outside a trial.
  KnownLayout known_layout;
  ObjectRegion region;
  ScanModel model;
  /// Set in a trial: this many last frames add only to the error, and the others only to the gradients.
  std::optional<size_t> held_out_frame_count;

  // Identical on all nodes, and stored together in `replicated_buffer`.
  ReplicatedScalars* scalars = nullptr;
  std::span<ComplexBlock> probe;
  std::span<ComplexBlock> probe_velocity;
  std::span<float> probe_step_sizes;  ///< In ProbeLayout, for all modes.
  /// The quantized, row-major probe intensity from which `object_step_sizes` were computed.
  std::span<int32_t> illumination;
  std::span<int32_t> next_illumination;  ///< Replaces `illumination` when its weights are applied.
  SharedBuffer replicated_buffer;

  // Complex arrays over `region`.
  std::span<float> object;
  std::span<float> object_velocity;             ///< Empty without momentum.
  std::vector<std::span<int32_t>> object_sums;  ///< By slot.
  /// For the frames that only measure the node's speed. Empty without `has_shared_groups`.
  std::span<int32_t> discarded_terms;
  std::span<int32_t> object_weights;   ///< Real. Zero unless new weights are being summed.
  std::span<float> object_step_sizes;  ///< Real, with rows of region.stride.
  std::span<float> patch_weights;      ///< The greatest weight in each of the region's patches.

  // For each held frame. Empty unless positions are refined.
  std::span<Position> corrections;
  std::span<Position> next_corrections;  ///< Replace `corrections` together with `next_illumination`.

  std::span<float> probe_intensity;   ///< In ProbeLayout, summed over the modes.
  std::vector<ProbeSums> probe_sums;  ///< By slot.
  /// The quantized errors of the frames that the node computed in each round, and in the final state.
  std::span<int64_t> node_errors;
  std::span<int64_t> error_sums;    ///< Over all nodes, as far as they are known.
  std::span<double> error_history;  ///< After the last round.
  SharedBuffer buffer;

  RetiredPrior<float> object_prior;
  RetiredPrior<ComplexBlock> probe_prior;

  bool is_dense() const { return parameters.allreduce_mode == AllreduceMode::kDense; }
  /// A dense sum takes each node's terms only once.
  bool can_hand_off_frames() const { return has_shared_groups && !has_dense_sums; }
  /// Returns the pixels that the frame can touch, with any correction.
  Rectangle get_frame_reach(size_t frame_index) const {
    const Position position = frames.get_held_positions()[frame_index];
    return get_reachable_area(position, position, frames.scan);
  }
  ProbeLayout get_probe_layout() const {
    return {frames.scan.frame_shape.height, frames.scan.frame_shape.width};
  }
  std::span<const Position> get_fitted_positions() const {
    return frames.positions.first(frames.positions.size() - held_out_frame_count.value_or(0));
  }
  bool is_held_out(size_t frame_index) const {
    return held_out_frame_count && frame_index >= get_fitted_positions().size();
  }
  Position get_position(size_t frame_index) const { return get_position(frame_index, corrections); }
  /// `offsets` is `corrections` or `next_corrections`.
  Position get_position(size_t frame_index, std::span<const Position> offsets) const {
    const Position position = frames.get_held_positions()[frame_index];
    const Position correction = offsets.empty() ? Position{} : offsets[frame_index];
    return {position.row + correction.row, position.column + correction.column};
  }
  const ProbeSums& get_probe_sums(uint32_t round) const { return probe_sums[rule.get_probe_slot(round)]; }
  std::span<int32_t> get_object_sums(uint32_t round) const {
    return object_sums[rule.get_object_slot(round)];
  }
  float get_maximum_node_weight() const {
    return patch_weights.empty() ? 0 : std::ranges::max(patch_weights);
  }
  /// The step sizes of `area`'s row `row`.
  float* get_object_step_sizes(const Rectangle& area, int64_t row) const {
    return &object_step_sizes[(area.row + row - region.bounds.row) * region.stride + area.column -
                              region.bounds.column];
  }

  /// The quantizations of the gradient terms for the current probe.
  Quantization get_object_quantization() const;
  Quantization get_probe_quantization() const;
};

/// Returns the quantization of terms up to `maximum_term` with which a sum of `term_count` terms fits 32
/// bits. Consecutive integers stand for terms that are at least `minimum_step` apart.
Quantization make_quantization(float maximum_term, uint64_t term_count, float minimum_step = 0);

/// Collective. Places the frames of `input`. All arrays start as zeros. With a `known` region for the
/// placement of `model`, it involves no other node.
Result<NodeState> allocate_node_state(Communicator& communicator, const SolverParameters& parameters,
                                      const NodeFrames& input, const ScanModel& model,
                                      const KnownLayout& known = {});

}  // namespace lockstep::ptycho
