#include "simulation/model/values.h"

#include <numeric>

namespace lockstep::simulation {

uint64_t combine_hashes(uint64_t first, uint64_t second) {
  const uint64_t product = (first * 0x9e3779b97f4a7c15 + second + 1) * 0xbf58476d1ce4e5b9;
  return product ^ (product >> 29);
}

void Value::add_value(const Value& other) {
  number += other.number;
  is_mixed |= other.is_mixed;
  for (const auto& origin : other.origins) is_mixed |= origins.insert(origin).first->second != origin.second;
}

uint32_t Value::compute_checksum() const {
  uint64_t checksum = combine_hashes(number, is_mixed);
  for (const auto& [origin, attempt_id] : origins) checksum = combine_hashes(checksum, attempt_id);
  return static_cast<uint32_t>(checksum);
}

uint64_t compute_stream_sum(uint64_t first_sequence_number, uint64_t end_sequence_number) {
  uint64_t sum = 0;
  for (uint64_t number = first_sequence_number; number < end_sequence_number; ++number)
    sum += combine_hashes(number, 0);
  return sum;
}

Sections compute_task_output(const proto::Stage& stage, uint32_t task_index, Value input) {
  input.number = stage.inputs().empty() ? combine_hashes(std::hash<std::string>()(stage.name()), task_index)
                                        : 3 * input.number;
  if (stage.output_partition_count() == 0) return {{task_index, std::move(input)}};
  Sections sections;
  for (uint32_t index = 0; index < stage.output_partition_count(); ++index) {
    (sections[index] = input).number =
        stage.process_count() == 0 ? (2 * index + 1) * input.number : combine_hashes(input.number, index);
  }
  return sections;
}

Value compute_round(Value state, const Value& input, uint64_t round) {
  state.add_value(input);
  state.number = combine_hashes(state.number, round);
  return state;
}

Value compute_rank_output(Value state, uint32_t rank) {
  state.number = combine_hashes(state.number, rank);
  return state;
}

std::vector<std::vector<uint64_t>> evaluate_job(const proto::JobSpec& spec, uint64_t stream_record_count) {
  const std::vector<uint64_t> stream{compute_stream_sum(0, stream_record_count)};
  std::vector<std::vector<uint64_t>> outputs;
  for (const proto::Stage& stage : spec.stages()) {
    const bool is_gang = stage.kind() == proto::STAGE_KIND_GANG;
    const uint32_t process_count = std::max(stage.process_count(), 1U);
    std::vector<uint64_t> output(stage.output_partition_count() > 0 ? stage.output_partition_count()
                                                                    : process_count);
    for (uint32_t index = 0; index < process_count; ++index) {
      Value input;
      Value state;
      for (const proto::StageInput& edge : stage.inputs()) {
        const std::vector<uint64_t>& partitions =
            edge.has_stream_name() ? stream : outputs[edge.stage_index()];
        const bool reads_all = is_gang || edge.edge() == proto::EDGE_KIND_BROADCAST;
        (edge.is_batched() ? state : input).number +=
            reads_all ? std::reduce(partitions.begin(), partitions.end()) : partitions[index];
      }
      if (is_gang) {
        for (uint64_t round = 1; round <= get_round_count(stage); ++round)
          state = compute_round(state, input, round);
        if (is_writing_rank(stage, index)) output[index] = compute_rank_output(state, index).number;
      } else {
        for (const auto& [key, value] : compute_task_output(stage, index, input)) output[key] += value.number;
      }
    }
    outputs.push_back(std::move(output));
  }
  return outputs;
}

}  // namespace lockstep::simulation
