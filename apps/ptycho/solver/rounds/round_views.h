// The state with which each of the latest rounds started.
#pragma once

#include "ptycho/solver/rounds/node_state.h"

namespace lockstep::ptycho {

/// A node may be handed frames of a round until that round's sum is complete, which can be `object_delay`
/// rounds later. A view is a NodeState whose `object`, `probe`, `scalars` and `corrections` keep their values
/// of one round for that long. If no frame is handed off, the only view is the state itself.
class RoundViews {
 public:
  /// Collective over the node. `state` must outlive the result.
  static Result<RoundViews> create(Communicator& communicator, const NodeState& state);

  /// The first one has the state's own `object`.
  std::span<const NodeState> get_views() const { return views_; }

  // The methods of the node's first rank.

  /// Makes the first view that of `round`.
  void restart_at_round(uint32_t round);
  uint32_t get_view_index(uint32_t round) const { return (round - first_round_) % views_.size(); }
  /// Copies the state, except for its `object`, to the view of `round`.
  void copy_state(uint32_t round);
  void mark_probe_changed() { std::ranges::fill(has_latest_probe_, false); }

 private:
  const NodeState* state_ = nullptr;
  std::vector<NodeState> views_;
  SharedBuffer buffer_;
  uint32_t first_round_ = 0;
  std::vector<uint8_t> has_latest_probe_;
};

}  // namespace lockstep::ptycho
