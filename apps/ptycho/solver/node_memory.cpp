#include "ptycho/solver/node_memory.h"

#include <fstream>

namespace lockstep::ptycho {

Result<SharedBuffer> NodeArrayAllocator::allocate_arrays(Communicator& communicator) const {
  return bind_arrays(communicator.allocate_node_buffer(std::max(size_bytes_, kAlignment)));
}

Result<SharedBuffer> NodeArrayAllocator::allocate_rank_arrays(Communicator& communicator) const {
  return bind_arrays(communicator.allocate_buffer(std::max(size_bytes_, kAlignment)));
}

Result<SharedBuffer> NodeArrayAllocator::bind_arrays(Result<SharedBuffer> buffer) const {
  if (!buffer.ok()) return buffer;
  for (const auto& bind_array : binders_) bind_array(buffer->bytes().data());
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

Result<uint64_t> read_available_memory_size() {
  std::ifstream file("/proc/meminfo");
  for (std::string word; file >> word;) {
    if (uint64_t kibibytes = 0; word == "MemAvailable:" && file >> kibibytes) return kibibytes * 1024;
  }
  return make_error(ErrorCode::kInternal, "cannot read MemAvailable from /proc/meminfo");
}

}  // namespace lockstep::ptycho
