#include <csignal>

#include "functions.h"
#include "lockstep/collectives.h"

namespace lockstep::testing {
namespace {

/// Writes equal records before, inside and after the loop. Attempts 1 to 3 are killed in round 3, in round 8
/// and after the loop.
Status write_around_rounds(Gang& gang) {
  const auto kill_in_attempt = [&](uint32_t attempt_number) -> Status {
    if (gang.attempt_number() != attempt_number || gang.rank() != 1) return {};
    LOCKSTEP_RETURN_IF_ERROR(gang.wait_for_checkpoint());
    std::raise(SIGKILL);
    return {};
  };
  // An early restore call must not make the loop keep the header that follows it.
  if (gang.restored_round() > 0) LOCKSTEP_RETURN_IF_ERROR(gang.restore_rank_state().status());
  LOCKSTEP_RETURN_IF_ERROR(gang.communicator().barrier());
  LOCKSTEP_RETURN_IF_ERROR(write_numbers(gang, 0));
  uint64_t sum = 0;
  const RoundLoop loop{.checkpoint_interval = 2,
                       .get_state = [&] { return CheckpointState{.rank_state = encode_value(sum)}; },
                       .restore_state = [&]() -> Status {
                         LOCKSTEP_ASSIGN_OR_RETURN(const std::string state, gang.restore_rank_state());
                         LOCKSTEP_ASSIGN_OR_RETURN(sum, decode_value<uint64_t>(to_bytes(state)));
                         return {};
                       },
                       .is_finished = [&] { return sum >= 55; }};
  LOCKSTEP_RETURN_IF_ERROR(gang.iterate_rounds(loop, [&](uint64_t round) -> Status {
    LOCKSTEP_RETURN_IF_ERROR(write_numbers(gang, 0));
    LOCKSTEP_RETURN_IF_ERROR(gang.communicator().barrier());
    LOCKSTEP_RETURN_IF_ERROR(write_numbers(gang, sum += round));
    return round == 3 || round == 8 ? kill_in_attempt(round == 3 ? 1 : 2) : Status();
  }));
  LOCKSTEP_RETURN_IF_ERROR(write_numbers(gang, 0));
  return kill_in_attempt(3);
}

Status misuse_round_loop(Gang& gang) {
  const std::string_view mode = gang.parameters();
  RoundLoop loop{.round_count = 2};
  if (mode == "no_restore") loop.get_state = [] { return CheckpointState(); };
  if (mode == "earlier_save") LOCKSTEP_RETURN_IF_ERROR(gang.save_checkpoint(1, {}));
  const auto compute_round = [&](uint64_t round) {
    return mode == "inner_save" ? gang.save_checkpoint(round, {}) : Status();
  };
  LOCKSTEP_RETURN_IF_ERROR(gang.iterate_rounds(loop, compute_round));
  return mode == "second_loop" ? gang.iterate_rounds(loop, compute_round) : Status();
}

/// Each round writes a constant record before it gets its number from rank 0, which is killed after the round
/// that the parameter names.
Status write_before_learning_round(Gang& gang) {
  uint64_t round = gang.rank() == 0 ? gang.restored_round() : 0;
  do {
    LOCKSTEP_RETURN_IF_ERROR(write_numbers(gang, 0));
    LOCKSTEP_RETURN_IF_ERROR(gang.communicator().broadcast(std::span(&++round, 1), /*root=*/0));
    LOCKSTEP_RETURN_IF_ERROR(gang.save_checkpoint(round, {}));
    LOCKSTEP_RETURN_IF_ERROR(gang.wait_for_checkpoint());
    if (gang.rank() == 0 && std::cmp_equal(round, parse_number(gang.parameters()))) std::raise(SIGKILL);
  } while (round < 3);
  return {};
}

}  // namespace

void register_round_loop_functions(FunctionRegistry& registry) {
  registry.gang_functions["write_around_rounds"] = write_around_rounds;
  registry.gang_functions["misuse_round_loop"] = misuse_round_loop;
  registry.gang_functions["write_before_learning_round"] = write_before_learning_round;
}

}  // namespace lockstep::testing
