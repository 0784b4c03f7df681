#include "ptycho/solver/rounds/round_statistics.h"

namespace lockstep::ptycho {

void RoundStatistics::add_frame_times(const Communicator& communicator,
                                      std::span<const int32_t> node_microseconds) {
  const std::span<const uint32_t> rank_counts = communicator.node_rank_counts();
  std::pair<Duration, uint32_t> slowest;
  Duration total{};
  node_frame_times.resize(rank_counts.size());
  uint32_t first_rank = 0;
  for (size_t node = 0; node < rank_counts.size(); first_rank += rank_counts[node++]) {
    const Duration duration = std::chrono::microseconds(node_microseconds[node]);
    slowest = std::max(slowest, {duration, first_rank});
    total += duration;
    node_frame_times[node] += duration;
    slowest_node_frames = std::max(slowest_node_frames, node_frame_times[node]);
  }
  mean_node_frames += total / std::ssize(rank_counts);
  round_maximum_frames += slowest.first;
  slowest_rank = slowest.second;
}

void RoundStatistics::add_roles(std::span<const NodeRole> roles) {
  follower_round_count += std::ranges::count(roles, NodeRole::kFollower);
}

std::map<std::string, double> RoundStatistics::get_seconds() const {
  return {{"object_wait", to_seconds(object_wait)},
          {"probe_wait", to_seconds(probe_wait)},
          {"frame_cpu", to_seconds(frame_cpu)},
          {"mean_node_frames", to_seconds(mean_node_frames)},
          {"slowest_node_frames", to_seconds(slowest_node_frames)},
          {"round_maximum_frames", to_seconds(round_maximum_frames)}};
}

}  // namespace lockstep::ptycho
