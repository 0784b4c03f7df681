#include "lockstep/round_loop.h"

#include "lockstep/gang.h"

namespace lockstep {

Result<std::optional<uint64_t>> RoundIterator::start_next_round() {
  if (has_ended_) return std::nullopt;
  LOCKSTEP_RETURN_IF_ERROR(round_ ? save_checkpoint() : restore_checkpoint());
  has_ended_ = *round_ >= loop_.round_count || (loop_.is_finished && loop_.is_finished());
  return has_ended_ ? std::nullopt : std::optional(++*round_);
}

Status RoundIterator::restore_checkpoint() {
  if (static_cast<bool>(loop_.get_state) != static_cast<bool>(loop_.restore_state)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "RoundLoop needs both get_state and restore_state, or neither");
  }
  LOCKSTEP_RETURN_IF_ERROR(gang_.enter_round_loop());
  const uint64_t restored_round = gang_.restored_round();
  if (restored_round > 0 && loop_.restore_state) LOCKSTEP_RETURN_IF_ERROR(loop_.restore_state());
  gang_.restore_loop_output();
  round_ = restored_round;
  return {};
}

Status RoundIterator::save_checkpoint() {
  if (loop_.checkpoint_interval == 0 || *round_ % loop_.checkpoint_interval != 0) return {};
  LOCKSTEP_ASSIGN_OR_RETURN(const CheckpointState state,
                            loop_.get_state ? loop_.get_state() : CheckpointState());
  return gang_.save_loop_checkpoint(*round_, state);
}

Status Gang::iterate_rounds(RoundLoop loop, const std::function<Status(uint64_t round)>& compute_round) {
  RoundIterator rounds(*this, std::move(loop));
  while (true) {
    LOCKSTEP_ASSIGN_OR_RETURN(const std::optional<uint64_t> round, rounds.start_next_round());
    if (!round) return {};
    LOCKSTEP_RETURN_IF_ERROR(compute_round(*round));
  }
}

}  // namespace lockstep
