#include "ptycho/solver/node_output.h"

#include "ptycho/solver/node_memory.h"

namespace lockstep::ptycho {

Status write_through_first_rank(Gang& gang, std::string_view record) {
  Communicator& communicator = gang.communicator();
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<size_t> offsets,
                            compute_node_offsets(communicator, record.size()));
  if (offsets.back() == 0) return {};
  LOCKSTEP_ASSIGN_OR_RETURN(const SharedBuffer buffer, communicator.allocate_node_buffer(offsets.back()));
  std::ranges::copy(to_bytes(record), buffer.bytes().data() + offsets[communicator.local_rank()]);
  LOCKSTEP_RETURN_IF_ERROR(communicator.node_barrier());
  if (communicator.local_rank() != 0) return {};
  for (size_t rank = 0; rank < communicator.local_rank_count(); ++rank) {
    if (offsets[rank] == offsets[rank + 1]) continue;
    LOCKSTEP_RETURN_IF_ERROR(
        gang.write_record(buffer.bytes().subspan(offsets[rank], offsets[rank + 1] - offsets[rank])));
  }
  return {};
}

}  // namespace lockstep::ptycho
