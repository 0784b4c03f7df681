#include "simulation/model/job_generator.h"

#include <numeric>

namespace lockstep::simulation {
namespace {

constexpr uint32_t kFailureLimit = 1000;

proto::JobSpec make_empty_job(const std::string& name) {
  proto::JobSpec spec;
  spec.set_name(name);
  spec.add_programs()->add_arguments("simulated");
  return spec;
}

proto::Stage& add_stage(proto::JobSpec& spec, proto::StageKind kind, uint32_t process_count) {
  proto::Stage& stage = *spec.add_stages();
  stage.set_name(fmt::format("{}.{}", spec.name(), spec.stages_size() - 1));
  stage.set_function("deterministic");
  stage.set_kind(kind);
  stage.set_process_count(process_count);
  stage.set_max_user_failures(kFailureLimit);
  stage.set_max_infrastructure_failures(kFailureLimit);
  return stage;
}

proto::Stage& add_gang_stage(World& world, proto::JobSpec& spec) {
  Kernel& kernel = world.kernel;
  const uint32_t slot_count = std::reduce(world.shape.slot_counts.begin(), world.shape.slot_counts.end());
  proto::Stage& stage = add_stage(spec, proto::STAGE_KIND_GANG, kernel.draw_integer(1, slot_count));
  stage.set_replaces_stragglers(kernel.draw_boolean(0.25));
  if (kernel.draw_boolean(0.3)) stage.set_minimum_rank_count(kernel.draw_integer(1, stage.process_count()));
  if (kernel.draw_boolean(0.3)) stage.mutable_rank_resources()->set_memory_bytes(kSlotMemoryBytes);
  return stage;
}

/// Makes `gang` read some of its inputs as batches.
void add_batching(World& world, proto::Stage& gang, double probability) {
  Kernel& kernel = world.kernel;
  for (proto::StageInput& input : *gang.mutable_inputs())
    input.set_is_batched(kernel.draw_boolean(probability));
  if (std::ranges::none_of(gang.inputs(), &proto::StageInput::is_batched)) return;
  gang.set_parameters(std::array{"0", "0", "1", "1000"}[kernel.draw_integer(0, 3)]);
  gang.set_defers_slots(kernel.draw_boolean(0.5));
  if (gang.defers_slots()) return;
  gang.set_producer_slot_count(kernel.draw_integer(1, 2));
  const uint32_t slot_count = std::reduce(world.shape.slot_counts.begin(), world.shape.slot_counts.end());
  gang.set_process_count(std::min(gang.process_count(), slot_count - gang.producer_slot_count()));
  gang.set_minimum_rank_count(std::min(gang.minimum_rank_count(), gang.process_count()));
}

/// Makes the last stage read the stage `producer_index`.
void add_edge(Kernel& kernel, proto::JobSpec& spec, uint32_t producer_index) {
  const proto::Stage& producer = spec.stages(producer_index);
  proto::Stage& consumer = *spec.mutable_stages()->rbegin();
  const bool is_shuffle = producer.output_partition_count() > 0;
  const uint32_t partition_count = is_shuffle ? producer.output_partition_count() : producer.process_count();
  if (consumer.kind() == proto::STAGE_KIND_TASK && consumer.inputs().empty() && kernel.draw_boolean(0.8))
    consumer.set_process_count(partition_count);
  proto::StageInput& input = *consumer.add_inputs();
  input.set_stage_index(producer_index);
  if (is_shuffle) input.set_edge(proto::EDGE_KIND_SHUFFLE);
  if (consumer.process_count() != partition_count) input.set_edge(proto::EDGE_KIND_BROADCAST);
}

void add_random_stage(World& world, proto::JobSpec& spec) {
  Kernel& kernel = world.kernel;
  const uint32_t index = spec.stages_size();
  if (kernel.draw_boolean(0.4)) {
    add_gang_stage(world, spec).set_reserves_slots(kernel.draw_boolean(0.3));
  } else {
    const bool is_service = index == 0 && kernel.draw_boolean(0.15);
    proto::Stage& stage = add_stage(spec, is_service ? proto::STAGE_KIND_SERVICE : proto::STAGE_KIND_TASK,
                                    kernel.draw_integer(1, 5));
    if (kernel.draw_boolean(0.4)) stage.set_output_partition_count(kernel.draw_integer(1, 4));
    if (kernel.draw_boolean(0.3)) stage.set_function(kNondeterministicFunction);
  }
  if (index >= 1) add_edge(kernel, spec, kernel.draw_boolean(0.8) ? index - 1 : 0);
  if (index >= 2 && kernel.draw_boolean(0.4)) add_edge(kernel, spec, kernel.draw_integer(0, index - 2));
  if (spec.stages(index).kind() == proto::STAGE_KIND_GANG)
    add_batching(world, *spec.mutable_stages(index), 0.3);
}

}  // namespace

proto::JobSpec make_single_stage_job(const std::string& name, proto::StageKind kind, uint32_t process_count) {
  proto::JobSpec spec = make_empty_job(name);
  spec.mutable_programs(0)->set_uses_runtime(true);
  add_stage(spec, kind, process_count);
  return spec;
}

proto::JobSpec generate_batch_job(World& world, const std::string& name) {
  Kernel& kernel = world.kernel;
  proto::JobSpec spec = make_empty_job(name);
  spec.set_priority(kernel.draw_boolean(0.2) ? 1 : 0);
  spec.mutable_programs(0)->set_uses_runtime(kernel.draw_boolean(0.8));
  for (uint32_t index = 0, count = kernel.draw_integer(1, 4); index < count; ++index) {
    add_random_stage(world, spec);
    spec.mutable_stages(index)->set_is_output(index + 1 == count || kernel.draw_boolean(0.2));
  }
  if (kernel.draw_boolean(0.2)) spec.mutable_stages()->rbegin()->set_saved_name(name);
  return spec;
}

proto::JobSpec generate_stream_job(World& world, const std::string& name) {
  Kernel& kernel = world.kernel;
  proto::JobSpec spec = make_empty_job(name);
  spec.set_priority(kernel.draw_boolean(0.2) ? 1 : 0);
  spec.mutable_programs(0)->set_uses_runtime(true);
  const auto add_input = [&](proto::Stage& stage) {
    proto::StageInput& input = *stage.add_inputs();
    spec.stages_size() == 1 ? input.set_stream_name(name) : input.set_stage_index(spec.stages_size() - 2);
  };
  for (uint32_t remaining_count = kernel.draw_integer(0, 2); remaining_count > 0; --remaining_count) {
    proto::Stage& stage = add_stage(spec, proto::STAGE_KIND_TASK, 0);
    add_input(stage);
    stage.set_is_output(kernel.draw_boolean(0.15));
    if (kernel.draw_boolean(0.4)) stage.set_function(kNondeterministicFunction);
    if (remaining_count == 1 && kernel.draw_boolean(0.5))
      stage.set_output_partition_count(kernel.draw_integer(1, 4));
  }
  proto::Stage& gang = add_gang_stage(world, spec);
  add_input(gang);
  gang.set_is_output(true);
  add_batching(world, gang, 0.75);
  gang.set_reserves_slots(!gang.inputs(0).is_batched() || kernel.draw_boolean(0.3));
  return spec;
}

void add_contention(World& world, proto::JobSpec& spec) {
  spec.set_priority(static_cast<int32_t>(world.kernel.draw_integer(0, 3)) - 1);
  for (proto::Stage& stage : *spec.mutable_stages()) {
    if (world.kernel.draw_boolean(0.7)) stage.set_minimum_initial_rank_count(stage.minimum_rank_count());
  }
}

}  // namespace lockstep::simulation
