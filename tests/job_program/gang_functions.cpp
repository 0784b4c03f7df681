#include <unistd.h>

#include <numeric>

#include "functions.h"
#include "lockstep/collectives.h"

namespace lockstep::testing {
namespace {

/// Writes the sum of input 0 over all ranks, its record count, and the sum of the broadcast input 1.
Status sum_inputs(Gang& gang) {
  LOCKSTEP_ASSIGN_OR_RETURN(int64_t sum, sum_records(*gang.open_input(0)));
  LOCKSTEP_RETURN_IF_ERROR(gang.communicator().allreduce(std::span(&sum, 1)));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto partition_sizes, gang.get_partition_sizes(0));
  uint64_t record_count = 0;
  for (const PartitionSize& size : partition_sizes) record_count += size.record_count;
  LOCKSTEP_ASSIGN_OR_RETURN(const int64_t broadcast_sum, sum_records(*gang.open_input(1)));
  return write_numbers(gang, sum, record_count, broadcast_sum);
}

/// Writes the next rank's published value, the error code of an unpublished key, and the sum of an
/// all-to-all.
Status exchange_values(Gang& gang) {
  LOCKSTEP_RETURN_IF_ERROR(gang.put(std::to_string(gang.rank()), std::to_string(10 * gang.rank())));
  LOCKSTEP_RETURN_IF_ERROR(gang.fence());
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string value,
                            gang.get(std::to_string((gang.rank() + 1) % gang.rank_count())));
  std::vector<int64_t> sent(gang.rank_count());
  std::vector<int64_t> received(gang.rank_count());
  std::iota(sent.begin(), sent.end(), 1000 * gang.rank());
  LOCKSTEP_RETURN_IF_ERROR(gang.communicator().all_to_all<int64_t>(sent, received));
  return write_numbers(gang, parse_number(value), gang.get("unpublished").status().code(),
                       std::reduce(received.begin(), received.end()));
}

Status run_allreduce(Gang& gang, size_t element_count = 1) {
  std::vector<int32_t> values(element_count);
  return gang.communicator().allreduce(std::span(values));
}

/// The last rank deviates from the others in the way that the parameters name.
Status deviate_in_last_rank(Gang& gang) {
  const std::string_view mode = gang.parameters();
  const uint32_t last_rank = gang.rank_count() - 1;
  int32_t value = 0;
  LOCKSTEP_RETURN_IF_ERROR(gang.communicator().barrier());
  if (mode == "root") {
    return gang.communicator().broadcast(std::span(&value, 1), gang.rank() == last_rank ? last_rank : 0);
  }
  if (mode == "round") return gang.save_checkpoint(gang.rank() == last_rank ? 2 : 1, {});
  if (mode == "skip-send") {
    return gang.rank() == 0 ? gang.communicator().receive(std::span(&value, 1), last_rank) : Status();
  }
  if (gang.rank() != last_rank) return run_allreduce(gang);
  if (mode == "count") return run_allreduce(gang, 2);
  if (mode == "error") return {ErrorCode::kInvalidArgument, "frame 7 is missing"};
  if (mode == "exit") _exit(0);
  if (mode == "hang") pause();
  return {};
}

Status repeat_allreduce_in_first_attempt(Gang& gang) {
  LOCKSTEP_RETURN_IF_ERROR(gang.communicator().barrier());
  while (gang.attempt_number() == 1) {
    LOCKSTEP_RETURN_IF_ERROR(run_allreduce(gang));
    usleep(20'000);
  }
  return write_numbers(gang, gang.attempt_number());
}

}  // namespace

void register_gang_functions(FunctionRegistry& registry) {
  registry.gang_functions = {{"sum_inputs", sum_inputs},
                             {"exchange_values", exchange_values},
                             {"deviate_in_last_rank", deviate_in_last_rank},
                             {"repeat_allreduce_in_first_attempt", repeat_allreduce_in_first_attempt},
                             {"iterate_with_moving_owners", iterate_with_moving_owners},
                             {"restore_array_after_worker_loss", restore_array_after_worker_loss},
                             {"write_pairs_with_checkpoints", write_pairs_with_checkpoints},
                             {"write_header_and_rounds", write_header_and_rounds},
                             {"write_input_as_header", write_input_as_header},
                             {"iterate_with_checkpoints", iterate_with_checkpoints}};
}

}  // namespace lockstep::testing
