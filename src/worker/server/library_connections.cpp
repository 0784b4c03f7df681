#include "worker/server/library_connections.h"

#include <set>
#include <thread>

#include "common/log.h"
#include "net/endpoint.h"
#include "process/process_inspection.h"
#include "worker/core/gang_machine.h"

namespace lockstep {

LibraryConnections::LibraryConnections(EventLoop& loop, GangMachine& machine,
                                       std::function<std::vector<pid_t>()> list_rank_pids)
    : loop_(loop), machine_(machine), list_rank_pids_(std::move(list_rank_pids)) {
  const auto task =
      std::make_shared<std::packaged_task<std::vector<std::string>()>>(list_interface_addresses);
  address_listing_ = task->get_future();
  try {
    std::thread([task] { (*task)(); }).detach();
  } catch (const std::system_error&) {
    (*task)();  // The worker has reached its limit of threads.
  }
}

bool LibraryConnections::poll_local_addresses() {
  if (!address_listing_.valid()) return true;
  if (address_listing_.wait_for(Duration{}) != std::future_status::ready) return false;
  local_addresses_ = address_listing_.get();
  for (const std::string& address : local_addresses_) machine_.add_local_address(address);
  return true;
}

bool LibraryConnections::probe_path(const std::string& address, uint32_t node_index, Duration timeout) {
  PathProbe& probe = path_probes_[address];
  if (probe.operation) return probe.is_answered;
  const auto port = static_cast<uint16_t>(machine_.launch().nodes(node_index).address().gang_port());
  probe.operation =
      connect_tcp(loop_, {address, port}, timeout, [&probe](const Result<FileDescriptor>& socket) {
        // The peer's worker may listen only on another of its machine's addresses.
        probe.is_answered =
            socket.ok() || socket.status().message().ends_with(std::generic_category().message(ECONNREFUSED));
      });
  return false;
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
  std::set<std::string> probed_addresses;
  for (const auto& [inode, socket] : *sockets) {
    const std::optional<uint32_t> node_index = machine_.find_node_with_address(socket.peer_address);
    if (!node_index || std::ranges::count(local_addresses_, socket.peer_address) > 0) continue;
    ConnectionProgress& progress = connections_[inode];
    progress.add_sample(socket.sample, active_time);
    // A listener with a full accept queue ignores the SYN or what follows it, which is no cut.
    if (socket.sample.acknowledged_size_bytes <= 1 && progress.get_stall_duration() >= timeout / 4) {
      probed_addresses.insert(socket.peer_address);
      if (probe_path(socket.peer_address, *node_index, timeout)) progress = {};
    }
    if (progress.get_stall_duration() > Duration{}) next_sample_time_ = active_time;
    if (progress.get_stall_duration() >= timeout) stalled_node_indices[inode] = *node_index;
  }
  std::erase_if(path_probes_, [&](const auto& entry) {
    return entry.second.is_answered || !probed_addresses.contains(entry.first);
  });
  if (stalled_node_indices.empty()) return std::nullopt;
  for (const pid_t pid : list_rank_pids_()) {
    for (const uint64_t inode : list_socket_inodes(pid)) {
      if (stalled_node_indices.contains(inode)) return stalled_node_indices.at(inode);
    }
  }
  return std::nullopt;
}

}  // namespace lockstep
