#include <unistd.h>

#include <algorithm>
#include <numeric>

#include "functions.h"
#include "lockstep/collectives.h"

namespace lockstep::testing {
namespace {

constexpr size_t kElementCount = 100'000;
constexpr uint64_t kStateSizeBytes = 1'000'000;

bool is_writable(const void* address) {
  int ends[2] = {};
  LOCKSTEP_CHECK(pipe(ends) == 0 && write(ends[1], address, 1) == 1);
  const bool has_written = read(ends[0], const_cast<void*>(address), 1) == 1;
  for (const int end : ends) close(end);
  return has_written;
}

/// Returns the attempt that filled the buffer. Element i is `seed` + i, and the last one is that attempt.
Result<int64_t> load_buffer(Gang& gang, BufferScope scope, int64_t seed) {
  LOCKSTEP_ASSIGN_OR_RETURN(std::optional<RetainedBuffer> buffer,
                            gang.find_retained_buffer("numbers", scope));
  if (!buffer) {
    LOCKSTEP_ASSIGN_OR_RETURN(const SharedBuffer memory,
                              gang.allocate_retainable_buffer((kElementCount + 1) * sizeof(int64_t), scope));
    const Communicator& communicator = gang.communicator();
    const bool is_shared = scope == BufferScope::kNode;
    const std::span elements = memory.as_span<int64_t>();
    for (size_t index = is_shared ? communicator.local_rank() : 0; index <= kElementCount;
         index += is_shared ? communicator.local_rank_count() : 1)
      elements[index] = index == kElementCount ? gang.attempt_number() : seed + static_cast<int64_t>(index);
    LOCKSTEP_ASSIGN_OR_RETURN(buffer, gang.retain_buffer("numbers", memory, scope));
    LOCKSTEP_CHECK(buffer->bytes().data() == memory.bytes().data());
  }
  const std::span elements = buffer->as_span<int64_t>();
  LOCKSTEP_CHECK(elements.size() == kElementCount + 1 && !is_writable(elements.data()));
  for (size_t index = 0; index < kElementCount; ++index)
    LOCKSTEP_CHECK(elements[index] == seed + static_cast<int64_t>(index));
  return elements.back();
}

/// Writes the attempts that filled a rank's and a node's buffer. The parameter is the number of attempts that
/// wait to be aborted, each after 4 checkpoints and with the next state in its buffer.
Status reuse_memory(Gang& gang) {
  LOCKSTEP_ASSIGN_OR_RETURN(const int64_t rank_attempt, load_buffer(gang, BufferScope::kRank, gang.rank()));
  LOCKSTEP_ASSIGN_OR_RETURN(const int64_t node_attempt, load_buffer(gang, BufferScope::kNode, 7));
  // Only a gang with a fixed rank count has rank state.
  const bool has_rank_state = gang.input_count() == 1;
  const auto make_state = [&](uint64_t round) {
    return std::string(has_rank_state ? kStateSizeBytes + round % 3 * 5000 : 0,
                       static_cast<char>(16 * round + gang.rank()));
  };
  const uint64_t restored_round = gang.restored_round();
  if (restored_round > 0) {
    LOCKSTEP_ASSIGN_OR_RETURN(const std::string state, gang.restore_rank_state());
    LOCKSTEP_CHECK(state == make_state(restored_round));
  }
  if (gang.attempt_number() > parse_number(gang.parameters()))
    return write_numbers(gang, rank_attempt, node_attempt);
  // The last checkpoint lacks the vote of rank 0, so it is never acknowledged.
  for (uint64_t round = restored_round + 1; round <= restored_round + (gang.rank() == 0 ? 4 : 5); ++round)
    LOCKSTEP_RETURN_IF_ERROR(gang.save_checkpoint(round, {.rank_state = to_bytes(make_state(round))}));
  pause();
  return {};
}

Status misuse_buffers(Gang& gang) {
  const std::string_view mode = gang.parameters();
  const size_t size_bytes = mode == "huge"      ? SIZE_MAX
                            : mode == "unequal" ? 1 + gang.rank()
                            : mode == "empty"   ? 0
                                                : 1;
  LOCKSTEP_ASSIGN_OR_RETURN(SharedBuffer buffer,
                            gang.allocate_retainable_buffer(size_bytes, BufferScope::kNode));
  if (mode == "foreign") {
    LOCKSTEP_ASSIGN_OR_RETURN(buffer, gang.communicator().allocate_node_buffer(1));
  }
  const std::string key(mode == "long_key" ? 2000 : 1, 'k');
  LOCKSTEP_RETURN_IF_ERROR(
      gang.retain_buffer(key, buffer, mode == "scope" ? BufferScope::kRank : BufferScope::kNode).status());
  return mode == "twice" ? gang.retain_buffer(key, buffer, BufferScope::kNode).status() : Status();
}

}  // namespace

void register_retained_memory_functions(FunctionRegistry& registry) {
  registry.gang_functions["reuse_memory"] = registry.gang_functions["reuse_memory_with_fewer_ranks"] =
      reuse_memory;
  registry.gang_functions["misuse_buffers"] = misuse_buffers;
}

}  // namespace lockstep::testing
