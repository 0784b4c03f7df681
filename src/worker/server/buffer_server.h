#pragma once

#include "worker/core/gang_machine.h"
#include "worker/core/input_versions.h"
#include "worker/server/attempt_memory.h"

namespace lockstep {

/// Allocates, retains and finds the buffers of one node's ranks.
class BufferServer {
 public:
  BufferServer(GangMachine& machine, AttemptMemory& memory, InputVersions& versions)
      : machine_(machine),
        memory_(memory),
        versions_(versions),
        allocation_counts_(machine.topology().local_rank_count()) {}

  Result<FileDescriptor> allocate_buffer(uint32_t local_rank, const proto::AllocateBuffer& request);
  void retain_buffer(uint32_t rank, const proto::BufferKey& key, FileDescriptor descriptor);
  /// Returns null if there is no such buffer, and nothing while that depends on batches that have not
  /// arrived.
  std::optional<SharedFile> find_buffer(uint32_t rank, const proto::BufferKey& key);

 private:
  struct NodeAllocation {
    FileDescriptor file;
    uint64_t size_bytes = 0;
    uint32_t request_count = 0;
  };

  std::string qualify_key(uint32_t rank, const proto::BufferKey& key) const;
  /// Requests the batches of `version`, and returns whether any of them may still arrive.
  bool await_batches(const InputVersion& version);

  GangMachine& machine_;
  AttemptMemory& memory_;
  InputVersions& versions_;
  std::vector<uint64_t> allocation_counts_;              ///< Of node-shared buffers, by local rank.
  std::map<uint64_t, NodeAllocation> node_allocations_;  ///< Until every local rank has its descriptor.
  std::map<std::string, SharedFile> node_answers_;       ///< So that all local ranks get the same one.
};

}  // namespace lockstep
