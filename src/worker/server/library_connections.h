#pragma once

#include <sys/types.h>

#include <functional>
#include <future>

#include "health/driver/connection_progress.h"
#include "net/tcp.h"

namespace lockstep {

class GangMachine;

/// Watches the TCP connections that MPI, PyTorch or another library of a rank opens to the other
/// machines of its gang. The worker has no descriptors of them, so it asks the kernel for all sockets.
class LibraryConnections {
 public:
  /// `list_rank_pids` returns the local ranks that run.
  LibraryConnections(EventLoop& loop, GangMachine& machine,
                     std::function<std::vector<pid_t>()> list_rank_pids);

  /// Passes this machine's addresses to the GangMachine once another thread has listed them. Returns whether
  /// that has happened.
  bool poll_local_addresses();
  /// Like GangHost::find_stalled_connection.
  std::optional<uint32_t> find_stalled_connection(Duration active_time, Duration timeout);

 private:
  struct PathProbe {
    PendingOperation operation;
    bool is_answered = false;
  };

  /// Returns whether the worker's own connection to `address` has been accepted or refused.
  bool probe_path(const std::string& address, uint32_t node_index, Duration timeout);

  EventLoop& loop_;
  GangMachine& machine_;
  std::function<std::vector<pid_t>()> list_rank_pids_;
  std::future<std::vector<std::string>> address_listing_;
  std::vector<std::string> local_addresses_;
  std::map<uint64_t, ConnectionProgress> connections_;  ///< By inode number, also those of other programs.
  std::map<std::string, PathProbe> path_probes_;        ///< By address.
  Duration next_sample_time_{};
  bool has_logged_error_ = false;
};

}  // namespace lockstep
