#pragma once

#include "worker/server/rank_session.h"

namespace lockstep {

struct RankLaunch {
  WorkerContext& context;
  GangMachine& machine;
  RankSessions& ranks;
  ProcessImage image;
  Environment environment;  ///< Without the variables of single ranks.
  Callback on_launched;     ///< Every local rank has a process.
};

/// Creates the processes of a node's ranks. It reports asynchronous failures to the machine.
class RankLauncher {
 public:
  virtual ~RankLauncher() = default;

  /// Leads to on_launched, possibly before it returns.
  virtual Status create_processes() = 0;
  /// Called after the start fence for each rank in order, before it is sent `start` and `descriptors`.
  virtual Status extend_start_rank(uint32_t /*local_rank*/, proto::StartRank& /*start*/,
                                   std::vector<FileDescriptor>& /*descriptors*/) {
    return {};
  }
  /// Called after the start fence.
  virtual Status start_processes() { return {}; }
  /// Returns an error if the rank's peers cannot continue although it has exited with status 0.
  virtual Status check_successful_exit(uint32_t /*local_rank*/) const { return {}; }
  /// As in GangHost.
  virtual std::string describe_launch_wait() const { return {}; }
  virtual bool is_rendezvous_blocked(uint32_t /*running_rank_count*/) { return false; }
};

/// For programs that use the runtime: executes the program once, and lets that template fork the ranks.
std::unique_ptr<RankLauncher> create_template_launcher(RankLaunch launch);

/// For all other programs: forks the ranks, which call exec after the start fence (docs/mpi.md).
std::unique_ptr<RankLauncher> create_plain_launcher(RankLaunch launch);

}  // namespace lockstep
