#include <unistd.h>

#include <array>
#include <csignal>
#include <numeric>

#include "functions.h"
#include "lockstep/collectives.h"
#include "lockstep/shuffle.h"

namespace lockstep::testing {
namespace {

constexpr int64_t kRoundCount = 9;
constexpr int64_t kFaultRound = 5;
constexpr int64_t kTileSize = 4;
constexpr int64_t kColumnCount = 6;
constexpr int64_t kFillValue = -1;

struct IterationState {
  /// A rank holds two rows of tiles, the second of which is the next rank's first.
  explicit IterationState(const Gang& gang) : first_row(gang.rank() * kTileSize) {}

  ArrayPatch get_patch() {
    return {{first_row, 0, 2 * kTileSize, kColumnCount}, elements.data(), kColumnCount * sizeof(int64_t)};
  }

  int64_t first_row;
  int64_t shared_value = 0;
  int64_t rank_value = 0;
  std::vector<int64_t> elements = std::vector<int64_t>(2 * kTileSize * kColumnCount);
};

/// No rank holds the last row.
int64_t get_row_count(const Gang& gang) { return (gang.rank_count() + 1) * kTileSize + 1; }

Status save_state(Gang& gang, int64_t round, IterationState& state) {
  const RegionArray array{
      get_row_count(gang), kColumnCount, kTileSize, encode_value(kFillValue), {state.get_patch()}};
  return gang.save_checkpoint(round,
                              {encode_value(state.shared_value), encode_value(state.rank_value), {array}});
}

/// The writers of the shared state and of the tiles that two ranks hold change with every round.
Status save_state_with_moving_owners(Gang& gang, int64_t round, IterationState& state) {
  ArrayPatch patch = state.get_patch();
  const bool stores_second_row = round % 2 == 1;
  if (gang.rank() != (stores_second_row ? 0 : gang.rank_count() - 1)) {
    const int64_t row = stores_second_row ? kTileSize : 0;
    patch = {{state.first_row + row, 0, kTileSize, kColumnCount},
             &state.elements[row * kColumnCount],
             patch.row_stride_bytes};
  }
  const RegionArray array{get_row_count(gang),
                          kColumnCount,
                          kTileSize,
                          encode_value(kFillValue),
                          {patch},
                          /*stored_tile_count=*/2 * (gang.rank_count() + 1)};
  const auto writer = static_cast<uint32_t>(3 * round % gang.rank_count());
  return gang.save_checkpoint(
      round, {.shared_state = encode_value(gang.rank() == writer ? state.shared_value : kFillValue),
              .rank_state = encode_value(state.rank_value),
              .arrays = {array},
              .shared_state_rank = writer});
}

Status restore_state(Gang& gang, IterationState& state) {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string shared_state, gang.restore_shared_state());
  LOCKSTEP_ASSIGN_OR_RETURN(state.shared_value, decode_value<int64_t>(to_bytes(shared_state)));
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string rank_state, gang.restore_rank_state());
  LOCKSTEP_ASSIGN_OR_RETURN(state.rank_value, decode_value<int64_t>(to_bytes(rank_state)));
  int64_t unsaved_element = 0;
  const ArrayPatch patches[] = {state.get_patch(),
                                {{get_row_count(gang) - 1, 0, 1, 1}, &unsaved_element, sizeof(int64_t)}};
  LOCKSTEP_RETURN_IF_ERROR(gang.restore_array(0, patches));
  LOCKSTEP_CHECK(unsaved_element == kFillValue);
  return {};
}

Status raise_signal_in_first_attempt(Gang& gang) {
  if (gang.attempt_number() > 1 || gang.rank() + 1 < gang.rank_count()) return {};
  LOCKSTEP_RETURN_IF_ERROR(gang.wait_for_checkpoint());
  std::raise(static_cast<int>(parse_number(gang.parameters())));
  return {};
}

Status iterate_and_save(Gang& gang, Status (*save)(Gang&, int64_t, IterationState&)) {
  IterationState state(gang);
  if (gang.restored_round() > 0) LOCKSTEP_RETURN_IF_ERROR(restore_state(gang, state));
  LOCKSTEP_ASSIGN_OR_RETURN(const int64_t input_sum, sum_records(*gang.open_input()));
  for (auto round = static_cast<int64_t>(gang.restored_round()) + 1; round <= kRoundCount; ++round) {
    int64_t total = input_sum;
    LOCKSTEP_RETURN_IF_ERROR(gang.communicator().allreduce(std::span(&total, 1)));
    state.shared_value += total;
    state.rank_value += gang.rank();
    for (int64_t index = state.first_row * kColumnCount; int64_t & element : state.elements)
      element += index++;
    LOCKSTEP_RETURN_IF_ERROR(save(gang, round, state));
    if (round == kFaultRound) LOCKSTEP_RETURN_IF_ERROR(raise_signal_in_first_attempt(gang));
  }
  return write_numbers(gang, gang.restored_round(), state.shared_value, state.rank_value,
                       state.elements.front(), state.elements.back());
}

}  // namespace

Status iterate_with_checkpoints(Gang& gang) { return iterate_and_save(gang, save_state); }
Status iterate_with_moving_owners(Gang& gang) {
  return iterate_and_save(gang, save_state_with_moving_owners);
}

Status restore_array_after_worker_loss(Gang& gang) {
  constexpr int64_t kElementCount = 8;
  std::array<int64_t, kElementCount> elements{};
  const ArrayPatch patch{{0, 0, 1, kElementCount}, elements.data(), sizeof(elements)};
  if (gang.restored_round() == 0) {
    std::iota(elements.begin(), elements.end(), 100);
    const RegionArray array{1, kElementCount, /*tile_size=*/1, encode_value(kFillValue), {patch}};
    LOCKSTEP_RETURN_IF_ERROR(gang.save_checkpoint(1, {.arrays = {array}}));
    LOCKSTEP_RETURN_IF_ERROR(gang.wait_for_checkpoint());
    if (gang.rank() == 0) ::kill(static_cast<pid_t>(parse_number(gang.parameters())), SIGKILL);
    ::pause();
  }
  LOCKSTEP_RETURN_IF_ERROR(gang.restore_array(0, std::span(&patch, 1)));
  return write_numbers(gang, elements.front(), elements.back());
}

Status write_pairs_with_checkpoints(Gang& gang) {
  const Combiner concatenate = [](std::string& accumulator, std::string_view value) { accumulator += value; };
  return PairWriter::write_pairs(gang, concatenate, [&](PairWriter& writer) -> Status {
    const auto write_round = [&](uint64_t round) {
      return writer.write_pair("rounds", fmt::format("{} ", 100 * round + gang.rank()));
    };
    const uint64_t restored_round = gang.restored_round();
    LOCKSTEP_RETURN_IF_ERROR(write_round(0));
    if (restored_round > 0) LOCKSTEP_RETURN_IF_ERROR(gang.restore_shared_state().status());
    for (uint64_t round = restored_round + 1; round <= kRoundCount; ++round) {
      LOCKSTEP_RETURN_IF_ERROR(write_round(round));
      LOCKSTEP_RETURN_IF_ERROR(gang.save_checkpoint(round, {}));
      if (round == kFaultRound) LOCKSTEP_RETURN_IF_ERROR(raise_signal_in_first_attempt(gang));
    }
    return {};
  });
}

Status write_input_as_header(Gang& gang) {
  const auto run_rounds = [&](const RecordVisitor& write_header) -> Status {
    LOCKSTEP_RETURN_IF_ERROR(gang.open_input()->visit_records(write_header));
    const bool restores =
        gang.rank() == 0 && (gang.parameters() != "retry_only" || gang.attempt_number() > 1);
    uint64_t round = restores ? gang.restored_round() : 0;
    LOCKSTEP_RETURN_IF_ERROR(gang.communicator().broadcast(std::span(&round, 1), /*root=*/0));
    LOCKSTEP_RETURN_IF_ERROR(gang.save_checkpoint(round + 1, {}));
    LOCKSTEP_RETURN_IF_ERROR(gang.wait_for_checkpoint());
    if (gang.rank() != 0 || gang.attempt_number() > 1) return {};
    const pid_t pid = std::atoi(std::string(gang.parameters()).c_str());
    ::kill(pid > 0 ? pid : ::getpid(), SIGKILL);
    ::pause();
    return {};
  };
  if (gang.output_partition_count() == 0)
    return run_rounds([&](ByteSpan record) { return gang.write_record(record); });
  const Combiner concatenate = [](std::string& accumulator, std::string_view value) { accumulator += value; };
  return PairWriter::write_pairs(gang, concatenate, [&](PairWriter& writer) {
    return run_rounds([&](ByteSpan record) {
      return writer.write_pair("header", fmt::format("{} ", to_string_view(record)));
    });
  });
}

Status write_header_and_rounds(Gang& gang) {
  const std::string_view mode = gang.parameters();
  if (mode != "late_header" && mode != "periodic_marker") LOCKSTEP_RETURN_IF_ERROR(write_numbers(gang, 0));
  uint64_t round = gang.rank() == 0 ? gang.restored_round() : 0;
  Communicator& communicator = gang.communicator();
  LOCKSTEP_RETURN_IF_ERROR(communicator.broadcast(std::span(&round, 1), /*root=*/0));
  if (mode == "late_header") LOCKSTEP_RETURN_IF_ERROR(write_numbers(gang, 0));
  while (++round <= kRoundCount) {
    const bool starts_period = round % 4 == 1;
    if (mode == "periodic_marker" && starts_period) LOCKSTEP_RETURN_IF_ERROR(write_numbers(gang, 0));
    if (mode == "previous_round") {
      if (!starts_period) LOCKSTEP_RETURN_IF_ERROR(write_numbers(gang, round - 1));
    } else if (mode != "trailing_record") {
      LOCKSTEP_RETURN_IF_ERROR(write_numbers(gang, round));
    }
    LOCKSTEP_RETURN_IF_ERROR(communicator.barrier());
    LOCKSTEP_RETURN_IF_ERROR(gang.save_checkpoint(round, {}));
    if (mode == "trailing_record") LOCKSTEP_RETURN_IF_ERROR(write_numbers(gang, round));
    if (gang.rank() == 0 && round == 4 * uint64_t{gang.attempt_number()}) {
      LOCKSTEP_RETURN_IF_ERROR(gang.wait_for_checkpoint());
      std::raise(SIGKILL);
    }
  }
  return mode == "previous_round" ? write_numbers(gang, kRoundCount) : Status();
}

}  // namespace lockstep::testing
