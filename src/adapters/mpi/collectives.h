// MPI's collectives on the engine. Each function returns false if the library must run the call instead. That
// decision uses only what MPI requires to be equal on all ranks, so not the datatypes of moved data.
#pragma once

#include "adapters/mpi/mpi_library.h"

namespace lockstep::mpi {

/// A buffer argument. For the buffers of all ranks' blocks, `count` is that of one block.
struct Buffer {
  const void* address = nullptr;
  int64_t count = 0;
  Handle type = 0;
};

/// `kind` is an allreduce, a reduce or a reduce-scatter.
bool try_reduction(LockstepCollectiveKind kind, const void* input, const Buffer& output, Handle operation,
                   int root, Handle communicator);
bool try_broadcast(const Buffer& buffer, int root, Handle communicator);
bool try_allgather(const Buffer& input, const Buffer& output, Handle communicator);

}  // namespace lockstep::mpi
