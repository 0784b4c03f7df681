#include "runtime/rank_forker.h"

#include <unistd.h>

#include "common/runtime_protocol.h"

namespace lockstep {
namespace {

constexpr size_t kDescriptorsPerChild = 3;

Status prepare_child(const proto::Fork::Child& child, int standard_output, int standard_error) {
  if (dup2(standard_output, STDOUT_FILENO) < 0 || dup2(standard_error, STDERR_FILENO) < 0) {
    return make_errno_error("redirect output");
  }
  return set_variables(child.environment());
}

}  // namespace

Status set_variables(const google::protobuf::RepeatedPtrField<std::string>& entries) {
  for (const std::string& entry : entries) {
    const size_t separator = entry.find('=');
    if (setenv(entry.substr(0, separator).c_str(), entry.c_str() + separator + 1, /*replace=*/1) != 0) {
      return make_errno_error(entry);
    }
  }
  return {};
}

Result<std::optional<FileDescriptor>> fork_ranks(WorkerChannel& channel, WorkerChannel::Message command,
                                                 const std::function<int()>& fork_process) {
  std::fflush(nullptr);  // Each child would repeat buffered output.
  proto::ProcessMessage answer;
  while (true) {
    const proto::Fork& request = command.content.fork();
    std::span<FileDescriptor> descriptors = command.descriptors;
    LOCKSTEP_CHECK(descriptors.size() == kDescriptorsPerChild * request.children_size());
    for (const proto::Fork::Child& child : request.children()) {
      const pid_t pid = fork_process ? fork_process() : fork();
      if (pid == 0) {
        LOCKSTEP_RETURN_IF_ERROR(prepare_child(child, descriptors[1].get(), descriptors[2].get()));
        return std::optional(std::move(descriptors[0]));
      }
      if (pid < 0 || setpgid(pid, pid) != 0) return make_errno_error("fork rank");
      answer.mutable_forked()->add_pids(pid);
      descriptors = descriptors.subspan(kDescriptorsPerChild);
    }
    if (!request.has_more()) break;
    LOCKSTEP_ASSIGN_OR_RETURN(command, channel.receive_message());
  }
  LOCKSTEP_RETURN_IF_ERROR(channel.send_message(answer));
  return std::nullopt;
}

Status complete_rank_environment(WorkerChannel::Message& command) {
  // The socket replaces the template's, so the number is not in use for anything else.
  if (dup2(command.descriptors.back().get(), kPmiDescriptor) < 0) return make_errno_error("set PMI_FD");
  command.descriptors.pop_back();
  return set_variables(command.content.start_rank().environment());
}

}  // namespace lockstep
