// Copies from the private memory of another rank of the node, without staging.
#pragma once

#include "collectives/shared_memory/node_memory.h"

namespace lockstep::collectives {

/// Uses process_vm_readv, which Yama, a seccomp filter or a process that is not dumpable can forbid.
class ProcessReader {
 public:
  /// Publishes this process's identity.
  ProcessReader(const Topology& topology, NodeMemory& memory);
  ProcessReader(const ProcessReader&) = delete;
  ProcessReader& operator=(const ProcessReader&) = delete;

  /// Tests once whether this rank can read all local ranks, each of which must have made an announcement.
  void probe_permission();
  /// Becomes true when the probes of all local ranks have succeeded.
  bool is_permitted() const {
    return memory_.get_node_control().permitted_reader_count == topology_.local_rank_count;
  }

  /// Fills `destination` from `address` in the process of `local_rank`.
  Status read_bytes(uint32_t local_rank, uint64_t address, MutableByteSpan destination) const;

 private:
  const Topology& topology_;
  NodeMemory& memory_;
  uint64_t token_;
  bool has_probed_ = false;
};

}  // namespace lockstep::collectives
