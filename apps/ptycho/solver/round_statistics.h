// Where the time of the rounds goes. No result depends on these values, and no checkpoint stores them.
#pragma once

#include <map>

#include "ptycho/solver/probe_sums.h"

namespace lockstep::ptycho {

/// Sums over the rounds. It lives in a node buffer.
struct RoundStatistics {
  /// Adds the times in one round's `sums` over all nodes. `node_totals` has an element for each node.
  void add_frame_times(const Communicator& communicator, const ProbeSums& sums,
                       std::span<Duration> node_totals);
  /// Returns the times by the names in docs/solver.md.
  std::map<std::string, double> get_seconds() const;

  Duration object_wait{};  ///< From this node's last frame to the end of the object's allreduce.
  Duration probe_wait{};   ///< From then to the end of the previous round's probe allreduce.
  Duration mean_node_frames{};
  Duration slowest_node_frames{};   ///< Of the node with the greatest total.
  Duration round_maximum_frames{};  ///< Of each round's slowest node.
  uint32_t slowest_rank = 0;        ///< In the latest round.
};

}  // namespace lockstep::ptycho
