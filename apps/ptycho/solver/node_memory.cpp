#include "ptycho/solver/node_memory.h"

namespace lockstep::ptycho {

Result<SharedBuffer> NodeArrayAllocator::allocate_arrays(Communicator& communicator) const {
  LOCKSTEP_ASSIGN_OR_RETURN(SharedBuffer buffer,
                            communicator.allocate_node_buffer(std::max(size_bytes_, kAlignment)));
  for (const auto& bind_array : binders_) bind_array(buffer.bytes().data());
  return buffer;
}

Result<std::vector<size_t>> compute_node_offsets(Communicator& communicator, size_t size) {
  LOCKSTEP_ASSIGN_OR_RETURN(const SharedBuffer buffer, communicator.allocate_node_buffer(
                                                           communicator.local_rank_count() * sizeof(size)));
  const std::span<size_t> sizes = buffer.as_span<size_t>();
  sizes[communicator.local_rank()] = size;
  LOCKSTEP_RETURN_IF_ERROR(communicator.node_barrier());
  std::vector<size_t> offsets{0};
  for (const size_t rank_size : sizes) offsets.push_back(offsets.back() + rank_size);
  return offsets;
}

}  // namespace lockstep::ptycho
