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

}  // namespace

Value decode_section(const World& world, const proto::Part& part, uint64_t key,
                     uint64_t first_sequence_number) {
  const auto content = world.block_contents.find(storage::to_block_key(part.block().id()));
  // A batch gives the only section of a narrow task's output the key 0.
  if (content != world.block_contents.end())
    return key == 0 && content->second.size() == 1 ? content->second.begin()->second
                                                   : content->second.at(key);
  return {compute_stream_sum(first_sequence_number + part.duplicate_record_count(),
                             first_sequence_number + part.block().size_bytes())};
}

Result<Sections> read_sections(World& world, MachineId reader, const proto::Manifest& manifest) {
  Sections sections;
  for (const proto::Part& part : manifest.parts()) {
    for (const uint64_t key : part.section_keys()) {
      const Replica* replica = find_readable_replica(world, reader, part.block());
      if (replica == nullptr) {
        world.kernel.count_branch("read found no replica");
        return make_error(ErrorCode::kUnavailable, "block {} has no reachable replica",
                          storage::format_block_key(storage::to_block_key(part.block().id())));
      }
      sections[key].add_value(decode_section(world, part, key, replica->first_sequence_number));
    }
  }
  return sections;
}

Value sum_sections(const Sections& sections) {
  Value sum;
  for (const auto& [key, value] : sections) sum.add_value(value);
  return sum;
}

proto::Part record_block(World& world, const proto::BlockRef& block, Sections sections) {
  proto::Part part;
  *part.mutable_block() = block;
  for (const auto& [key, value] : sections) {
    part.add_section_keys(key);
    part.add_section_sizes_bytes(1);
    part.add_section_record_counts(1);
    part.add_section_crc32cs(value.compute_checksum());
  }
  world.block_contents[storage::to_block_key(block.id())] = std::move(sections);
  return part;
}

}  // namespace lockstep::simulation
