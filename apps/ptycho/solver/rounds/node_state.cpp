#include "ptycho/solver/rounds/node_state.h"

#include "ptycho/solver/node_memory.h"

namespace lockstep::ptycho {
namespace {

/// More bits do not lower the error.
constexpr uint64_t kMaximumQuantizedTerm = uint64_t{1} << 16;
/// A gradient term is clamped at the value that would change the object, or the probe's peak, by this factor.
constexpr float kMaximumRelativeTerm = 2;
/// The quantization step, relative to a term's RMS. Coarser terms are shorter on the network, and the
/// rounding errors of a sum stay at a tenth of its noise. See journal/decisions/integer-packing.md.
constexpr float kRelativeStep = 0.25f;

/// The modes share the residual, and each one's terms are rounded separately.
float get_residual_step(const NodeState& state) {
  return kRelativeStep * state.scalars->residual_amplitude /
         std::sqrt(static_cast<float>(state.model.mode_count));
}

}  // namespace

Quantization make_quantization(float maximum_term, uint64_t term_count, float minimum_step) {
  const auto limit = static_cast<float>(std::min(kMaximumQuantizedTerm, INT32_MAX / term_count));
  if (minimum_step * limit <= maximum_term) return {limit / maximum_term, limit};
  return {1 / minimum_step, std::min(limit, std::ceil(maximum_term / minimum_step))};
}

Quantization NodeState::get_object_quantization() const {
  const auto probe_amplitude =
      static_cast<float>(std::sqrt(frames.scan.mean_frame_intensity / frames.scan.frame_shape.pixel_count()));
  return make_quantization(kMaximumRelativeTerm * scalars->peak_intensity, region.maximum_overlap,
                           get_residual_step(*this) * probe_amplitude);
}

Quantization NodeState::get_probe_quantization() const {
  return make_quantization(kMaximumRelativeTerm * std::sqrt(scalars->peak_intensity), frames.scan.frame_count,
                           get_residual_step(*this));
}

Result<NodeState> allocate_node_state(Communicator& communicator, const SolverParameters& parameters,
                                      const NodeFrames& input, const ScanModel& model,
                                      const KnownLayout& known) {
  NodeState state{.parameters = parameters, .rule = make_update_rule(parameters, model), .model = model};
  LOCKSTEP_ASSIGN_OR_RETURN(state.frames, place_frames(communicator, input, model.placement));
  LOCKSTEP_ASSIGN_OR_RETURN(state.region,
                            plan_object_region(communicator, state.frames, parameters.allreduce_mode,
                                               known.placement == model.placement ? known.region : nullptr));
  state.known_layout = known;
  state.has_shared_groups =
      std::ranges::any_of(input.groups, [](const WorkGroup& group) { return group.holder_count > 1; });
  state.has_dense_sums = state.is_dense() || communicator.node_count() == 1;
  state.checks_sums = communicator.node_count() > 1 && !input.groups.empty();
  const ScanSummary& scan = state.frames.scan;
  const size_t padded_pixel_count = state.get_probe_layout().get_block_count() * kBlockSize;
  const size_t block_count = model.mode_count * state.get_probe_layout().get_block_count();
  const bool refines_positions = model.placement.position_mode == PositionMode::kRefined;

  NodeArrayAllocator replicated;
  replicated.add_value(state.scalars);
  replicated.add_array(state.probe, block_count);
  replicated.add_array(state.probe_velocity, block_count);
  replicated.add_array(state.probe_step_sizes, padded_pixel_count);
  replicated.add_array(state.illumination, scan.frame_shape.pixel_count());
  replicated.add_array(state.next_illumination, scan.frame_shape.pixel_count());
  LOCKSTEP_ASSIGN_OR_RETURN(state.replicated_buffer, replicated.allocate_arrays(communicator));

  const size_t element_count = state.region.get_element_count();
  const ProbeSums::Shape sum_shape{block_count, scan.frame_shape.pixel_count(), communicator.node_count(),
                                   state.has_shared_groups ? communicator.node_count() : 0};
  std::vector<std::span<int32_t>> probe_sums(state.rule.get_probe_slot_count());
  state.object_sums.resize(state.rule.get_object_slot_count());
  NodeArrayAllocator local;
  local.add_array(state.object, element_count);
  local.add_array(state.object_velocity, state.rule.object_gains.momentum > 0 ? element_count : 0);
  local.add_array(state.object_weights, element_count);
  for (std::span<int32_t>& sums : state.object_sums) local.add_array(sums, element_count);
  local.add_array(state.discarded_terms, state.has_shared_groups ? element_count : 0);
  local.add_array(state.patch_weights, state.region.patches.size());
  local.add_array(state.node_errors, parameters.round_count + 1);
  local.add_array(state.error_sums, parameters.round_count + 1);
  local.add_array(state.error_history, parameters.round_count);
  local.add_array(state.object_step_sizes, element_count / 2);
  for (std::span<Position>* corrections : {&state.corrections, &state.next_corrections}) {
    local.add_array(*corrections, refines_positions ? state.frames.get_held_positions().size() : 0);
  }
  local.add_array(state.probe_intensity, padded_pixel_count);
  for (std::span<int32_t>& values : probe_sums) {
    local.add_array(values, sum_shape.get_value_count());
  }
  LOCKSTEP_ASSIGN_OR_RETURN(state.buffer, local.allocate_arrays(communicator));
  for (const std::span<int32_t> values : probe_sums) state.probe_sums.emplace_back(values, sum_shape);
  return state;
}

}  // namespace lockstep::ptycho
