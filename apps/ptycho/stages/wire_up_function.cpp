#include "ptycho/stages/wire_up_function.h"

#include "lockstep/collectives.h"

namespace lockstep::ptycho {
namespace {

std::string make_key(uint32_t rank) { return fmt::format("endpoint-{}", rank); }

/// The value has 32 bytes, about the size of a network endpoint.
std::string make_value(const Gang& gang, uint32_t rank) {
  return fmt::format("{:016x}{:08x}{:08x}", gang.job_id().value, gang.attempt_number(), rank);
}

}  // namespace

Status run_wire_up_rank(Gang& gang) {
  Communicator& communicator = gang.communicator();
  LOCKSTEP_RETURN_IF_ERROR(gang.put(make_key(gang.rank()), make_value(gang, gang.rank())));
  LOCKSTEP_RETURN_IF_ERROR(gang.fence());

  const uint32_t next_node_index = (communicator.node_index() + 1) % communicator.node_count();
  const uint32_t next_node_first_rank =
      (gang.rank() - communicator.local_rank() + communicator.local_rank_count()) % gang.rank_count();
  const uint32_t peer_rank =
      next_node_first_rank + communicator.local_rank() % communicator.node_rank_counts()[next_node_index];
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string value, gang.get(make_key(peer_rank)));
  if (value != make_value(gang, peer_rank)) {
    return make_error(ErrorCode::kInternal, "the value of rank {} is '{}', expected '{}'", peer_rank, value,
                      make_value(gang, peer_rank));
  }
  return communicator.barrier();
}

}  // namespace lockstep::ptycho
