#include "ptycho/solver/rounds/round_views.h"

#include "ptycho/solver/node_memory.h"

namespace lockstep::ptycho {

Result<RoundViews> RoundViews::create(Communicator& communicator, const NodeState& state) {
  RoundViews views;
  views.state_ = &state;
  views.views_.resize(state.can_hand_off_frames() ? state.rule.get_object_slot_count() : 1, state);
  views.has_latest_probe_.resize(views.views_.size());
  if (views.views_.size() == 1) return views;
  NodeArrayAllocator allocator;
  for (NodeState& view : views.views_) {
    if (&view != views.views_.data()) allocator.add_array(view.object, state.object.size());
    allocator.add_array(view.probe, state.probe.size());
    allocator.add_array(view.corrections, state.corrections.size());
    allocator.add_value(view.scalars);
  }
  LOCKSTEP_ASSIGN_OR_RETURN(views.buffer_, allocator.allocate_arrays(communicator));
  return views;
}

void RoundViews::restart_at_round(uint32_t round) {
  first_round_ = round;
  mark_probe_changed();
  copy_state(round);
}

void RoundViews::copy_state(uint32_t round) {
  if (views_.size() == 1) return;
  const NodeState& view = views_[get_view_index(round)];
  *view.scalars = *state_->scalars;
  std::ranges::copy(state_->corrections, view.corrections.begin());
  if (!std::exchange(has_latest_probe_[get_view_index(round)], true))
    std::ranges::copy(state_->probe, view.probe.begin());
}

}  // namespace lockstep::ptycho
