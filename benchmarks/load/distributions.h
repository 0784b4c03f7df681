// The skewed distributions of synthetic workloads.
#pragma once

#include <random>

#include "lockstep/types.h"

namespace lockstep::load {

using RandomEngine = std::mt19937_64;

/// Log-normal durations: the median is half of the mean, and 1% exceed eight times the mean.
class DurationDistribution {
 public:
  explicit DurationDistribution(Duration mean)
      : log_median_(std::log(to_seconds(mean)) - kSigma * kSigma / 2) {}

  Duration draw_duration(RandomEngine& random) const {
    return from_seconds(std::lognormal_distribution(log_median_, kSigma)(random));
  }

  /// Draws the remaining time of a task that is running in the steady state, where long tasks predominate.
  Duration draw_remaining_duration(RandomEngine& random) const {
    const double total_seconds = std::lognormal_distribution(log_median_ + kSigma * kSigma, kSigma)(random);
    return from_seconds(std::uniform_real_distribution(0.0, total_seconds)(random));
  }

 private:
  static constexpr double kSigma = 1.2;

  double log_median_;
};

/// Returns Zipf's distribution: the probability of user i is proportional to 1 / (i + 1).
inline std::discrete_distribution<uint32_t> make_user_distribution(uint32_t user_count) {
  std::vector<double> weights(user_count);
  for (uint32_t index = 0; index < user_count; ++index) weights[index] = 1.0 / (index + 1);
  return {weights.begin(), weights.end()};
}

}  // namespace lockstep::load
