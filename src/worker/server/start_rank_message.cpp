#include "worker/server/start_rank_message.h"

namespace lockstep {

proto::InputSummary summarize_input(const proto::Manifest& manifest) {
  proto::InputSummary summary;
  auto& record_counts = *summary.mutable_partition_record_counts();
  auto& sizes_bytes = *summary.mutable_partition_sizes_bytes();
  record_counts.Resize(static_cast<int>(manifest.partition_count()), 0);
  sizes_bytes.Resize(record_counts.size(), 0);
  for (const proto::Part& part : manifest.parts()) {
    const int section_count = std::min(
        {part.section_keys_size(), part.section_sizes_bytes_size(), part.section_record_counts_size()});
    for (int index = 0; index < section_count; ++index) {
      if (part.section_keys(index) >= manifest.partition_count()) continue;
      const auto partition_index = static_cast<int>(part.section_keys(index));
      record_counts[partition_index] += part.section_record_counts(index) - part.duplicate_record_count();
      sizes_bytes[partition_index] += part.section_sizes_bytes(index);
    }
  }
  return summary;
}

uint32_t count_host_ranks(const proto::LaunchGang& launch) {
  const std::string& host = launch.nodes(static_cast<int>(launch.node_index())).address().host();
  uint32_t rank_count = 0;
  for (const proto::GangNode& node : launch.nodes())
    rank_count += node.address().host() == host ? node.rank_count() : 0;
  return rank_count;
}

proto::StartRank make_start_rank(const proto::LaunchGang& launch, const proto::Stage& stage,
                                 const proto::GangData& data) {
  proto::StartRank start;
  start.set_job_id(launch.job_id());
  start.set_attempt_id(launch.attempt_id());
  start.set_attempt_number(launch.attempt_number());
  for (const proto::GangNode& node : launch.nodes()) start.add_node_rank_counts(node.rank_count());
  start.set_host_rank_count(count_host_ranks(launch));
  start.set_uses_single_host_schedules(launch.uses_single_host_schedules());
  start.set_is_new_node(launch.is_new_node());
  *start.mutable_stage() = stage;
  for (int index = 0; index < std::min(data.inputs_size(), stage.inputs_size()); ++index) {
    *start.add_inputs() = summarize_input(data.inputs(index));
    start.mutable_inputs(index)->set_edge(stage.inputs(index).edge());
    if (index < data.consumed_prefixes_size())
      start.mutable_inputs(index)->set_restored_batch_count(data.consumed_prefixes(index).batch_count());
  }
  start.set_has_checkpoint(data.has_checkpoint());
  start.set_has_checkpoint_output(data.has_checkpoint_output());
  start.set_restored_round(data.restored_round());
  return start;
}

}  // namespace lockstep
