#include "worker/server/library_connections.h"

#include "common/log.h"
#include "net/endpoint.h"
#include "process/process_inspection.h"
#include "worker/core/gang_machine.h"

namespace lockstep {

LibraryConnections::LibraryConnections(GangMachine& machine,
                                       std::function<std::vector<pid_t>()> list_rank_pids)
    : machine_(machine),
      list_rank_pids_(std::move(list_rank_pids)),
      local_addresses_(list_interface_addresses()) {
  for (const std::string& address : local_addresses_) machine.add_local_address(address);
}

std::optional<uint32_t> LibraryConnections::find_stalled_connection(Duration active_time, Duration timeout) {
  if (active_time + kTickTolerance < next_sample_time_) return std::nullopt;
  next_sample_time_ = active_time + kHeartbeatInterval;
  const auto sockets = list_sending_sockets();
  if (!sockets.ok()) {
    if (!std::exchange(has_logged_error_, true))
      log_warning("cannot watch the connections of ranks: reason={:?}", sockets.status().message());
    return std::nullopt;
  }
  std::erase_if(connections_, [&](const auto& entry) { return !sockets->contains(entry.first); });
  std::map<uint64_t, uint32_t> stalled_node_indices;
  for (const auto& [inode, socket] : *sockets) {
    const std::optional<uint32_t> node_index = machine_.find_node_with_address(socket.peer_address);
    if (!node_index || std::ranges::count(local_addresses_, socket.peer_address) > 0) continue;
    ConnectionProgress& progress = connections_[inode];
    progress.add_sample(socket.sample, active_time);
    if (progress.get_stall_duration() > Duration{}) next_sample_time_ = active_time;
    if (progress.get_stall_duration() >= timeout) stalled_node_indices[inode] = *node_index;
  }
  if (stalled_node_indices.empty()) return std::nullopt;
  for (const pid_t pid : list_rank_pids_()) {
    for (const uint64_t inode : list_socket_inodes(pid)) {
      if (stalled_node_indices.contains(inode)) return stalled_node_indices.at(inode);
    }
  }
  return std::nullopt;
}

}  // namespace lockstep
