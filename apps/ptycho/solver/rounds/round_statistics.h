// Where the time of the rounds goes. No result depends on these values, and no checkpoint stores them.
#pragma once

#include <map>

#include "lockstep/shared_work.h"

namespace lockstep::ptycho {

/// Sums over the rounds.
struct RoundStatistics {
  /// Adds each node's time in frames during one probe interval.
  void add_frame_times(const Communicator& communicator, std::span<const int32_t> node_microseconds);
  /// Adds the roles of one round.
  void add_roles(std::span<const NodeRole> roles);
  /// Returns the times by the names in docs/solver.md.
  std::map<std::string, double> get_seconds() const;

  Duration object_wait{};  ///< Of this node's first rank, like `probe_wait`.
  Duration probe_wait{};
  Duration frame_cpu{};  ///< Of all ranks.
  Duration mean_node_frames{};
  Duration slowest_node_frames{};   ///< Of the node with the greatest total.
  Duration round_maximum_frames{};  ///< Of each probe interval's slowest node.
  uint32_t slowest_rank = 0;        ///< The first rank of the latest interval's slowest node.
  int32_t computing_rank_count = 0;
  int64_t handed_off_frame_count = 0;
  int64_t follower_round_count = 0;  ///< Summed over the nodes.
  std::vector<Duration> node_frame_times;
};

}  // namespace lockstep::ptycho
