// Where the time of the rounds goes. No result depends on these values, and no checkpoint stores them.
#pragma once

#include <map>

#include "lockstep/collectives.h"

namespace lockstep::ptycho {

/// Sums over the rounds. It lives in a node buffer.
struct RoundStatistics {
  /// Adds the times of one probe interval. Both arrays have an element for each node.
  void add_frame_times(const Communicator& communicator, std::span<const int32_t> node_microseconds,
                       std::span<Duration> node_totals);
  /// Returns the times by the names in docs/solver.md.
  std::map<std::string, double> get_seconds() const;

  Duration object_wait{};  ///< Of this node's first rank, like the other waits.
  Duration probe_wait{};
  Duration offload_wait{};
  Duration mean_node_frames{};
  Duration slowest_node_frames{};   ///< Of the node with the greatest total.
  Duration round_maximum_frames{};  ///< Of each probe interval's slowest node.
  uint32_t slowest_rank = 0;        ///< The first rank of the latest interval's slowest node.
};

}  // namespace lockstep::ptycho
