#pragma once

#include <functional>

#include "runtime/worker_channel.h"

namespace lockstep {

/// Sets each NAME=VALUE in this process's environment.
Status set_variables(const google::protobuf::RepeatedPtrField<std::string>& entries);

/// Executes the Fork in `command` and those that continue it. Returns a child's socket in that child, and
/// nothing in the template, which must then exit.
Result<std::optional<FileDescriptor>> fork_ranks(WorkerChannel& channel, WorkerChannel::Message command,
                                                 const std::function<int()>& fork_process);

/// Gives a forked rank the variables and the PMI_FD of its StartRank, and removes that descriptor.
Status complete_rank_environment(WorkerChannel::Message& command);

}  // namespace lockstep
