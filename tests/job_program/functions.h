// The stage functions of job_program. Every record is a line of text, most of them a decimal number.
#pragma once

#include "lockstep/program.h"

namespace lockstep::testing {

void register_task_functions(FunctionRegistry& registry);
void register_gang_functions(FunctionRegistry& registry);
void register_retained_memory_functions(FunctionRegistry& registry);
void register_round_loop_functions(FunctionRegistry& registry);

/// Iterates with every kind of checkpoint state. In attempt 1, the last rank raises the signal whose number
/// the parameters hold.
Status iterate_with_checkpoints(Gang& gang);
/// The same, with ranks that select their own parts of each checkpoint.
Status iterate_with_moving_owners(Gang& gang);
/// Saves an array and kills the worker whose process ID is the parameter. The retry writes the array's ends.
Status restore_array_after_worker_loss(Gang& gang);
/// Shuffles combined pairs in every round, with a checkpoint after each. The parameters hold a signal, as
/// above.
Status write_pairs_with_checkpoints(Gang& gang);
Status write_header_and_rounds(Gang& gang);
/// Writes its input as a header, through a combiner if it shuffles, and leaves the restore to rank 0. After
/// the checkpoint of attempt 1, rank 0 kills the process whose ID is the parameter, or itself.
Status write_input_as_header(Gang& gang);

inline int64_t parse_number(std::string_view text) { return std::stoll(std::string(text)); }

inline Result<int64_t> sum_records(RecordReader& reader) {
  int64_t sum = 0;
  LOCKSTEP_RETURN_IF_ERROR(reader.visit_records([&](ByteSpan record) {
    sum += parse_number(to_string_view(record));
    return Status();
  }));
  return sum;
}

template <typename... Numbers>
Status write_numbers(StageContext& context, Numbers... numbers) {
  const std::vector<int64_t> values{static_cast<int64_t>(numbers)...};
  std::string line;
  for (const int64_t value : values) line += fmt::format("{} ", value);
  return context.write_record(to_bytes(line));
}

}  // namespace lockstep::testing
