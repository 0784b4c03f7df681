#include "simulation/model/block_access.h"

#include "simulation/model/simulated_block_store.h"

namespace lockstep::simulation {
namespace {

/// Tries all workers, because a real reader asks the catalog when the manifest's locations are stale.
const Replica* find_readable_replica(World& world, MachineId reader, const proto::BlockRef& block) {
  for (const auto& [worker_id, store] : world.running_stores) {
    const Replica* replica = store->find_replica(storage::to_block_key(block.id()));
    if (replica != nullptr && replica->size_bytes >= block.size_bytes() && store->is_reachable_from(reader))
      return replica;
  }
  return nullptr;
}

Value read_section(const World& world, const proto::Part& part, const Replica& replica, uint64_t key) {
  const auto content = world.block_contents.find(storage::to_block_key(part.block().id()));
  if (content != world.block_contents.end()) return content->second.at(key);
  return {compute_stream_sum(replica.first_sequence_number + part.duplicate_record_count(),
                             replica.first_sequence_number + part.block().size_bytes())};
}

std::vector<WorkerId> select_targets(World& world, WorkerId writer, uint32_t replication_factor) {
  std::vector<WorkerId> targets{writer};
  if (replication_factor <= 1) return targets;
  std::vector<WorkerId> candidates;
  for (const auto& [worker_id, store] : world.running_stores) {
    if (worker_id != writer && store->is_reachable_from(get_worker_machine(writer)))
      candidates.push_back(worker_id);
  }
  while (targets.size() < replication_factor && !candidates.empty()) {
    targets.push_back(world.kernel.draw_element(candidates));
    std::erase(candidates, targets.back());
  }
  return targets;
}

}  // namespace

Result<Sections> read_sections(World& world, MachineId reader, const proto::Manifest& manifest,
                               std::optional<uint64_t> selected_key) {
  Sections sections;
  for (const proto::Part& part : manifest.parts()) {
    for (const uint64_t key : part.section_keys()) {
      if (selected_key && key != *selected_key) continue;
      const Replica* replica = find_readable_replica(world, reader, part.block());
      if (replica == nullptr) {
        world.kernel.count_branch("read found no replica");
        return make_error(ErrorCode::kUnavailable, "block {} has no reachable replica",
                          storage::format_block_key(storage::to_block_key(part.block().id())));
      }
      sections[key].add_value(read_section(world, part, *replica, key));
    }
  }
  return sections;
}

Value sum_sections(const Sections& sections) {
  Value sum;
  for (const auto& [key, value] : sections) sum.add_value(value);
  return sum;
}

std::optional<proto::Part> write_block(World& world, WorkerId writer, AttemptId attempt_id, Sections sections,
                                       uint32_t replication_factor) {
  const std::vector<WorkerId> targets = select_targets(world, writer, replication_factor);
  if (targets.size() < replication_factor) return std::nullopt;

  const storage::BlockKey block_key{attempt_id.value, world.kernel.draw_identifier()};
  proto::Part part;
  *part.mutable_block()->mutable_id() = storage::to_block_id(block_key);
  part.mutable_block()->set_size_bytes(sections.size());
  for (const auto& [key, value] : sections) {
    part.add_section_keys(key);
    part.add_section_sizes_bytes(1);
    part.add_section_record_counts(1);
    part.add_section_crc32cs(value.compute_checksum());
  }
  for (const WorkerId target : targets) {
    part.mutable_block()->add_worker_ids(target.value);
    world.running_stores.at(target)->write_replica(
        block_key, {sections.size(), replication_factor > 0 ? sections.size() : 0});
  }
  world.block_contents[block_key] = std::move(sections);
  return part;
}

}  // namespace lockstep::simulation
