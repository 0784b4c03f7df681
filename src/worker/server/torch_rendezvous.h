#pragma once

#include <optional>

#include "health/driver/connection_progress.h"
#include "worker/server/rank_session.h"

namespace lockstep {

/// On node 0: holds MASTER_PORT, and finds out from its sockets that the rendezvous of torch.distributed
/// cannot complete. The store's protocol is private
/// (journal/bugs/gangs/mismatched-node-barrier-and-early-exit.md).
class TorchRendezvous {
 public:
  explicit TorchRendezvous(RankSessions& ranks) : ranks_(ranks) {}

  /// Binds a free port without listening. The kernel then assigns it to no other socket, but a server that
  /// sets SO_REUSEADDR, as PyTorch's store does, can bind it too.
  Result<uint16_t> reserve_port();
  /// As GangHost::is_rendezvous_blocked.
  bool is_blocked(uint32_t running_rank_count, Duration active_time);

 private:
  bool has_client_without_server(Duration active_time);
  /// Returns rank 0's connection to its own store, if all running ranks have joined the store and rank 0 has
  /// no other TCP socket.
  std::optional<OpenSocket> find_store_connection(uint32_t running_rank_count) const;

  RankSessions& ranks_;
  FileDescriptor socket_;
  uint16_t port_ = 0;
  std::optional<OpenSocket> first_sample_;  ///< Of that connection, which has carried only polls since.
  Duration first_sample_time_{};
  Duration next_sample_time_{};
  std::optional<Duration> listen_time_;
  FileDescriptor client_;
  Duration accept_time_{};
};

}  // namespace lockstep
