#include "collectives/shared_memory/process_reader.h"

#include <sys/uio.h>
#include <unistd.h>

#include <system_error>

namespace lockstep::collectives {
namespace {

/// One call transfers less than 2 GiB.
constexpr size_t kMaximumReadSizeBytes = 1024 * kMebibyte;

iovec make_remote_buffer(uint64_t address, size_t size_bytes) {
  return {reinterpret_cast<void*>(address), size_bytes};  // NOLINT(performance-no-int-to-ptr)
}

}  // namespace

ProcessReader::ProcessReader(const Topology& topology, NodeMemory& memory)
    : topology_(topology),
      memory_(memory),
      token_(extend_hash(getpid(), Clock::now().time_since_epoch().count())) {
  memory.get_rank_control(topology.local_rank).process = {getpid(), reinterpret_cast<uintptr_t>(&token_),
                                                          token_};
}

void ProcessReader::probe_permission() {
  if (std::exchange(has_probed_, true)) return;
  std::byte first_byte;
  for (uint32_t local_rank = 0; local_rank < topology_.local_rank_count; ++local_rank) {
    const uint64_t address = memory_.get_rank_control(local_rank).process.token_address;
    if (!read_bytes(local_rank, address, {&first_byte, 1}).ok()) return;
  }
  ++memory_.get_node_control().permitted_reader_count;
}

// Each call also reads the rank's token, because another process can reuse the pid of a rank that has died.
Status ProcessReader::read_bytes(uint32_t local_rank, uint64_t address, MutableByteSpan destination) const {
  const ProcessIdentity& process = memory_.get_rank_control(local_rank).process;
  for (size_t offset = 0; offset < destination.size(); offset += kMaximumReadSizeBytes) {
    const MutableByteSpan piece = clip_span(destination, offset, kMaximumReadSizeBytes);
    uint64_t token = ~process.token;
    const iovec local_buffers[] = {{piece.data(), piece.size()}, {&token, sizeof(token)}};
    const iovec remote_buffers[] = {make_remote_buffer(address + offset, piece.size()),
                                    make_remote_buffer(process.token_address, sizeof(token))};
    const ssize_t result = process_vm_readv(process.pid, local_buffers, 2, remote_buffers, 2, 0);
    if (token == process.token) continue;
    const int error_number =
        result < 0 ? errno : (static_cast<size_t>(result) < piece.size() ? EFAULT : ESRCH);
    return make_error(ErrorCode::kAborted,
                      "rank {} cannot read the input of rank {} with process_vm_readv: {}", topology_.rank,
                      topology_.get_first_local_rank() + local_rank,
                      std::generic_category().message(error_number));
  }
  return {};
}

}  // namespace lockstep::collectives
