#pragma once

#include "collectives/algorithms/schedules.h"
#include "collectives/endpoint.h"
#include "collectives/shared_memory/local_group.h"

namespace lockstep::collectives {

/// The parts of a rank's communicator that algorithms use.
struct Context {
  Context(Endpoint& endpoint, Topology own_topology, std::shared_ptr<NodeMemory> node_memory,
          uint64_t communicator_id)
      : topology(std::move(own_topology)),
        memory(std::move(node_memory)),
        executor(endpoint.executor),
        waker(endpoint.poller, topology),
        messenger(topology, endpoint.peers, executor, endpoint.attempt_id, communicator_id),
        ring(topology, *memory, waker, executor),
        local(topology, *memory, waker, executor, ring) {}

  Group make_group(const OperationRecord& record, uint64_t tag = 0) {
    return Group::span_nodes(messenger, topology, record, tag);
  }

  Group make_group(const Operation& operation, uint64_t tag = 0) {
    Group group = make_group(operation.record, tag);
    if (operation.tuning.radix > 0) group.radix = std::min(operation.tuning.radix, group.size + 1);
    return group;
  }

  Topology topology;
  std::shared_ptr<NodeMemory> memory;
  Executor& executor;
  LocalWaker waker;
  Messenger messenger;
  AnnouncementRing ring;
  LocalGroup local;
  // These are kept between calls, so that their pages stay committed.
  SharedBuffer all_to_all_buffer;
  std::vector<std::byte> operand_buffer;
};

}  // namespace lockstep::collectives
