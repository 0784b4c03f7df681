// The steps that apply the summed gradients. Every node computes the same bits for the state that it shares
// with others: the functions use only exactly rounded operations, in a fixed order.
#pragma once

#include "ptycho/solver/node_state.h"

namespace lockstep::ptycho {

/// Sets `patch` of the object to its initial value.
void reset_object_patch(const NodeState& state, const Rectangle& patch);

/// Applies and clears `object_sums` within `patch`. `scale` is their Quantization::scale.
void update_object_patch(const NodeState& state, const Rectangle& patch, float scale);

/// Applies `gradient`, whose Quantization::scale is `scale`.
void update_probe(const NodeState& state, std::span<const SumBlock> gradient, float scale);

/// Derives `peak_intensity` from the probe with which `round` starts. If the preconditioners are out of date,
/// it also replaces `illumination` and sets `weight_round` to `round`.
void analyze_probe(const NodeState& state, uint32_t round);

}  // namespace lockstep::ptycho
