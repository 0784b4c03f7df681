#include "ptycho/solver/rounds/round_statistics.h"

namespace lockstep::ptycho {

void RoundStatistics::add_frame_times(const Communicator& communicator,
                                      std::span<const int32_t> node_microseconds,
                                      std::span<Duration> node_totals) {
  const std::span<const uint32_t> rank_counts = communicator.node_rank_counts();
  std::pair<Duration, uint32_t> slowest;
  Duration total{};
  uint32_t first_rank = 0;
  for (size_t node = 0; node < rank_counts.size(); first_rank += rank_counts[node++]) {
    const Duration duration = std::chrono::microseconds(node_microseconds[node]);
    slowest = std::max(slowest, {duration, first_rank});
    total += duration;
    node_totals[node] += duration;
    slowest_node_frames = std::max(slowest_node_frames, node_totals[node]);
  }
  mean_node_frames += total / std::ssize(rank_counts);
  round_maximum_frames += slowest.first;
  slowest_rank = slowest.second;
}

std::map<std::string, double> RoundStatistics::get_seconds() const {
  return {{"object_wait", to_seconds(object_wait)},
          {"probe_wait", to_seconds(probe_wait)},
          {"offload_wait", to_seconds(offload_wait)},
          {"mean_node_frames", to_seconds(mean_node_frames)},
          {"slowest_node_frames", to_seconds(slowest_node_frames)},
          {"round_maximum_frames", to_seconds(round_maximum_frames)}};
}

}  // namespace lockstep::ptycho
