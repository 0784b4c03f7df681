// The data that simulated jobs compute. It is small, but shows any lost, repeated or mixed input.
#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "proto/job.pb.h"

namespace lockstep::simulation {

/// Stage::function of a task stage whose every attempt writes different content.
inline constexpr char kNondeterministicFunction[] = "nondeterministic";
/// Stage::function of a gang that runs for minutes, with a checkpoint about every second.
inline constexpr char kLongFunction[] = "long";

/// A gang that replaces stragglers runs long enough for a restart to save time.
inline uint64_t get_round_count(const proto::Stage& stage) {
  if (stage.function() == kLongFunction) return 1000;
  return stage.replaces_stragglers() ? 48 : 8;
}
inline uint64_t get_checkpoint_interval(const proto::Stage& stage) {
  return stage.replaces_stragglers() ? 8 : 2;
}
/// With a minimum rank count, only rank 0 has checkpoint state, and the other ranks' output is 0.
inline bool is_writing_rank(const proto::Stage& stage, uint32_t rank) {
  return rank == 0 || stage.minimum_rank_count() == 0;
}

/// A gang first adds its batches to its state, with checkpoints whose round is the position of a batch. This
/// offset in the later checkpoints exceeds every position.
inline uint64_t get_round_offset(const proto::Stage& stage) {
  return std::ranges::any_of(stage.inputs(), &proto::StageInput::is_batched) ? 1000 : 0;
}
/// The number of batches that a retry reads again, although the checkpoint's state includes them.
inline uint64_t get_batch_window(const proto::Stage& stage) {
  return stage.parameters().empty() ? 0 : std::stoul(stage.parameters());
}

uint64_t combine_hashes(uint64_t first, uint64_t second);

/// The content of one section.
struct Value {
  /// The same in every correct execution.
  uint64_t number = 0;
  /// The attempt of each gang and nondeterministic task, by stage and task index, from which this derives.
  std::map<std::pair<uint32_t, uint32_t>, uint64_t> origins;
  /// Whether this derives from two attempts of one origin.
  bool is_mixed = false;

  void add_value(const Value& other);
  uint32_t compute_checksum() const;
};

/// By section key.
using Sections = std::map<uint64_t, Value>;

uint64_t compute_stream_sum(uint64_t first_sequence_number, uint64_t end_sequence_number);
/// A task over a stream is linear in `input`, so the sum over the stream is independent of its segments.
Sections compute_task_output(const proto::Stage& stage, uint32_t task_index, Value input);
Value compute_round(Value state, const Value& input, uint64_t round);
Value compute_rank_output(Value state, uint32_t rank);

/// Evaluates a job without faults. Returns Value::number by stage and partition.
std::vector<std::vector<uint64_t>> evaluate_job(const proto::JobSpec& spec, uint64_t stream_record_count);

}  // namespace lockstep::simulation
