// Decides when the frames should be divided again during the rounds. See journal/frame-shares.md.
#pragma once

#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "lockstep/types.h"

namespace lockstep::ptycho {

struct RebalanceOptions {
  /// The least predicted reduction of the slowest node's time, as a fraction.
  double minimum_gain = 0.05;
  /// The least ratio of the predicted saving to the cost. It doubles with each new division.
  double minimum_saving_ratio = 1.2;
};

/// Every rank that passes the same arguments gets the same decisions.
class RebalancePolicy {
 public:
  /// One division of the frames. Both vectors have an element for each node.
  struct Division {
    std::vector<uint32_t> frame_counts;
    std::vector<uint32_t> rank_counts;
    uint32_t first_round = 0;
    uint32_t end_round = 0;
  };

  RebalancePolicy(RebalanceOptions options, Division division);

  /// `node_times` are the times for which the nodes have processed frames from `first_round` to `round`.
  /// Returns their speeds if a division by those should replace the current one.
  std::optional<std::vector<float>> evaluate_times(uint32_t round, std::span<const Duration> node_times);

 private:
  struct Sample {
    uint32_t round = 0;
    std::vector<Duration> node_times;
  };

  /// Returns each node's frames per second, or 0 if it has processed none.
  std::vector<float> compute_speeds(const Sample& first, const Sample& last) const;
  /// Returns the seconds per round of the slowest node, if the frames are divided by `weights`.
  double predict_round_seconds(std::span<const double> weights, std::span<const float> speeds) const;

  RebalanceOptions options_;
  Division division_;
  std::deque<Sample> samples_;  ///< The newest is first.
};

}  // namespace lockstep::ptycho
