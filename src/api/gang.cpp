// The behaviour of a Gang whose inputs are complete, and that retains no memory.
#include "lockstep/gang.h"

#include "lockstep/collectives.h"

namespace lockstep {

Result<std::optional<InputBatch>> Gang::wait_for_batch(size_t input_index, uint64_t batch_index) {
  LOCKSTEP_ASSIGN_OR_RETURN(std::vector<PartitionSize> sizes, get_partition_sizes(input_index));
  if (batch_index > 0) return std::nullopt;
  return InputBatch{std::move(sizes)};
}

std::unique_ptr<RecordReader> Gang::open_batch(size_t input_index, uint64_t batch_index) {
  return batch_index == 0 ? open_input(input_index) : open_batch_partitions(input_index, batch_index, {});
}

std::unique_ptr<RecordReader> Gang::open_batch_partitions(size_t input_index, uint64_t batch_index,
                                                          std::span<const uint32_t> partition_indices) {
  return open_partitions(input_index,
                         partition_indices.first(batch_index == 0 ? partition_indices.size() : 0));
}

Result<SharedBuffer> Gang::allocate_retainable_buffer(size_t size_bytes, BufferScope scope) {
  return scope == BufferScope::kNode ? communicator().allocate_node_buffer(size_bytes)
                                     : communicator().allocate_buffer(size_bytes);
}

Result<RetainedBuffer> Gang::retain_buffer(std::string_view /*key*/, const SharedBuffer& buffer,
                                           BufferScope scope) {
  if (scope == BufferScope::kNode) LOCKSTEP_RETURN_IF_ERROR(communicator().node_barrier());
  return RetainedBuffer(std::make_shared<SharedBuffer>(buffer), buffer.bytes());
}

}  // namespace lockstep
