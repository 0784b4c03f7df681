#pragma once

#include "collectives/algorithms/schedules.h"
#include "collectives/shared_memory/local_group.h"
#include "collectives/transport/node_links.h"

namespace lockstep::collectives {

/// The parts of a rank's communicator that algorithms use.
struct Context {
  Context(Topology gang_topology, std::shared_ptr<NodeMemory> node_memory, CommunicatorOptions& options)
      : topology(std::move(gang_topology)),
        memory(std::move(node_memory)),
        poller(*memory, topology),
        link_source(poller, executor, std::move(options.link_provider)),
        messenger(topology, *memory, poller, executor, options.attempt_id, link_source),
        node_links(topology, executor, options.attempt_id, link_source),
        ring(topology, *memory, poller, executor),
        local(topology, *memory, poller, executor, ring) {}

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
  Executor executor;
  Poller poller;
  LinkSource link_source;
  Messenger messenger;
  NodeLinks node_links;
  AnnouncementRing ring;
  LocalGroup local;
  // These are kept between calls, so that their pages stay committed.
  SharedBuffer all_to_all_buffer;
  std::vector<std::byte> operand_buffer;
};

}  // namespace lockstep::collectives
