// The steps that apply the summed gradients. Every node computes the same bits for the state that it shares
// with others: the functions use only exactly rounded operations, in a fixed order.
#pragma once

#include "ptycho/solver/rounds/node_state.h"

namespace lockstep::ptycho {

/// Sets `patch` of the object to its initial value.
void reset_object_patch(const NodeState& state, const Rectangle& patch);

/// Applies and clears the object's sums of `round` within `patch`. `scale` is their Quantization::scale.
void update_object_patch(const NodeState& state, const Rectangle& patch, uint32_t round, float scale);

/// Sets the replicated state, which must be zero, to that of round 0.
void set_initial_probe(const NodeState& state, const Probe& probe);

/// Applies `gradient`, whose Quantization::scale is `scale`.
void update_probe(const NodeState& state, std::span<const SumBlock> gradient, float scale);

/// Derives `peak_intensity` from the probe with which `round` starts. If the preconditioners are out of date,
/// it also computes `next_illumination` and sets `next_weight_round` to `round`.
void analyze_probe(const NodeState& state, uint32_t round);

}  // namespace lockstep::ptycho
