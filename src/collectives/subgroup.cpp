#include "collectives/subgroup.h"

#include "collectives/algorithms/two_level.h"

namespace lockstep::collectives {
namespace {

/// Above the tags of all algorithms.
constexpr uint64_t kVerificationTag = uint64_t{1} << 40;

/// Above the tags of the user's messages.
constexpr uint64_t kCreationTagFlag = uint64_t{1} << 63;

}  // namespace

std::vector<uint32_t> list_split_members(std::span<const SplitArguments> arguments, int64_t color) {
  std::vector<uint32_t> members;
  for (uint32_t rank = 0; rank < arguments.size(); ++rank) {
    if (arguments[rank].has_color != 0 && arguments[rank].color == color) members.push_back(rank);
  }
  std::ranges::stable_sort(members, {}, [&](uint32_t rank) { return arguments[rank].key; });
  return members;
}

Result<Topology> make_group_topology(const Topology& gang, const Topology& parent,
                                     std::span<const uint32_t> members) {
  std::vector<bool> is_member(parent.rank_count);
  std::vector<uint32_t> gang_ranks;
  std::vector<uint32_t> node_rank_counts;
  for (const uint32_t member : members) {
    if (member >= parent.rank_count || is_member[member]) {
      return make_error(ErrorCode::kInvalidArgument,
                        "ranks[{}] is {}, expected distinct ranks below rank_count {}", gang_ranks.size(),
                        member, parent.rank_count);
    }
    is_member[member] = true;
    const uint32_t gang_rank = parent.get_gang_rank(member);
    if (gang_ranks.empty() || gang.find_node(gang_ranks.back()) != gang.find_node(gang_rank))
      node_rank_counts.push_back(0);
    ++node_rank_counts.back();
    gang_ranks.push_back(gang_rank);
  }
  if (!is_member[parent.rank])
    return make_error(ErrorCode::kInvalidArgument, "ranks does not contain the calling rank {}", parent.rank);
  Topology topology(std::ranges::find(members, parent.rank) - members.begin(), std::move(node_rank_counts),
                    0);
  topology.gang_ranks = std::move(gang_ranks);
  topology.is_single_host = gang.is_single_host;
  return topology;
}

// The node's first rank sends the offset of the sections, and keeps its reference until the others have
// theirs.
Task share_group_memory(Endpoint& endpoint, Context& parent, std::span<const uint32_t> members,
                        Subgroup& group) {
  NodeMemory& memory = *endpoint.memory;
  const Topology& topology = group.topology;
  const size_t size_bytes = NodeMemory::get_section_size_bytes(topology.local_rank_count);
  const std::span<const uint32_t> local_members =
      members.subspan(topology.get_first_local_rank(), topology.local_rank_count);
  const OperationRecord record;
  Envelope envelope{&record, local_members.front(), group.communicator_id | kCreationTagFlag};
  uint64_t offset = 0;
  const ByteSpan offset_bytes = std::as_bytes(std::span(&offset, 1));
  Result<SharedBuffer> sections =
      make_error(ErrorCode::kAborted, "the first rank of the new node has failed");
  std::vector<Task> transfers;
  if (topology.local_rank == 0) {
    sections = memory.allocate_buffer(size_bytes);
  } else {
    transfers.push_back(parent.messenger.receive_message(envelope, BufferList(offset_bytes)));
    co_await transfers.back();
    if (auto buffer = memory.retain_buffer(ByteSpan(memory.get_address(offset), size_bytes)))
      sections = *std::move(buffer);
    transfers.push_back(parent.messenger.send_message(envelope, BufferList()));
  }
  const Status status = sections.status().with_context("create_group");
  if (!status.ok()) co_await parent.executor.report_error(status);
  offset = memory.get_offset(sections->bytes().data());
  for (uint32_t local_rank = 1; topology.local_rank == 0 && local_rank < local_members.size(); ++local_rank) {
    envelope.peer_rank = local_members[local_rank];
    transfers.push_back(parent.messenger.send_message(envelope, BufferList(offset_bytes)));
    transfers.push_back(parent.messenger.receive_message(envelope, BufferList()));
  }
  for (const Task& transfer : transfers) co_await transfer;
  group.memory =
      std::make_shared<NodeMemory>(endpoint.memory, *std::move(sections), topology.local_rank_count);
}

Task execute_verified_collective(Context& context, const Operation& operation) {
  const bool is_first_rank = context.topology.local_rank == 0;
  const Task verification =
      is_first_rank && context.topology.node_count > 1
          ? allreduce_between_nodes(context.make_group(operation.record, kVerificationTag), MutableByteSpan(),
                                    nullptr, AllreduceSchedule::kAutomatic)
          : Task();
  const Task collective = execute_collective(context, operation);
  co_await collective;
  if (is_first_rank) co_await context.ring.wait_for_all_ranks();
  co_await verification;
}

}  // namespace lockstep::collectives
