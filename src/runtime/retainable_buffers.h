#pragma once

#include "collectives/communicator_factory.h"
#include "lockstep/retained_buffer.h"
#include "runtime/worker_channel.h"

namespace lockstep {

/// Implements the buffer functions of Gang (docs/retained-memory.md).
class RetainableBuffers {
 public:
  RetainableBuffers(WorkerChannel& channel, RuntimeCommunicator& communicator)
      : channel_(channel), communicator_(communicator) {}

  Result<SharedBuffer> allocate_buffer(size_t size_bytes, BufferScope scope);
  Result<RetainedBuffer> retain_buffer(std::string_view key, const SharedBuffer& buffer, BufferScope scope);
  Result<std::optional<RetainedBuffer>> find_buffer(std::string_view key, BufferScope scope);

 private:
  struct Allocation;

  Result<std::shared_ptr<Allocation>> request_allocation(size_t size_bytes, BufferScope scope);

  WorkerChannel& channel_;
  RuntimeCommunicator& communicator_;
  std::map<const std::byte*, std::weak_ptr<Allocation>> writable_allocations_;
};

}  // namespace lockstep
