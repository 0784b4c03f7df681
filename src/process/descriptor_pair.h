#pragma once

#include "common/file_descriptor.h"

namespace lockstep {

/// Two connected, blocking descriptors.
struct DescriptorPair {
  FileDescriptor parent_end;
  FileDescriptor child_end;
};

/// The parent reads, and the child writes.
Result<DescriptorPair> create_pipe();

/// Creates Unix stream sockets.
Result<DescriptorPair> create_socket_pair();

}  // namespace lockstep
