#include "ptycho/solver/rebalance_policy.h"

#include <algorithm>
#include <numeric>

#include "ptycho/solver/frame_division.h"

namespace lockstep::ptycho {
namespace {

/// In samples. The short window reacts to a large change soon, and the long one resolves a small imbalance.
constexpr size_t kWindowLengths[] = {2, 4};
constexpr size_t kMaximumSampleCount = 2 * std::ranges::max(kWindowLengths) + 1;
// The cost of a division: its collectives, and the decoding, set-up and repeated rounds.
constexpr double kFixedCostSeconds = 0.4;
constexpr double kCostRoundCount = 20;

}  // namespace

RebalancePolicy::RebalancePolicy(RebalanceOptions options, Division division)
    : options_(options),
      division_(std::move(division)),
      samples_{{division_.first_round, std::vector<Duration>(division_.frame_counts.size())}} {}

std::optional<std::vector<float>> RebalancePolicy::evaluate_times(uint32_t round,
                                                                  std::span<const Duration> node_times) {
  samples_.push_front({round, {node_times.begin(), node_times.end()}});
  if (samples_.size() > kMaximumSampleCount) samples_.pop_back();
  const std::vector<double> current_weights(division_.frame_counts.begin(), division_.frame_counts.end());
  std::optional<std::vector<float>> best_speeds;
  double best_gain = options_.minimum_gain;
  for (const size_t length : kWindowLengths) {
    if (samples_.size() <= 2 * length) break;
    // The shares come from one window and are scored on the next, so that noise predicts no gain.
    const std::vector<float> older_speeds = compute_speeds(samples_[2 * length], samples_[length]);
    const std::vector<float> speeds = compute_speeds(samples_[length], samples_[0]);
    const double current_seconds = predict_round_seconds(current_weights, speeds);
    const double balanced_seconds =
        predict_round_seconds(convert_speeds_to_weights(older_speeds, division_.rank_counts), speeds);
    const double gain = 1 - balanced_seconds / current_seconds;
    const double saving_seconds = (current_seconds - balanced_seconds) * (division_.end_round - round);
    const double cost_seconds = kFixedCostSeconds + kCostRoundCount * balanced_seconds;
    if (gain > best_gain && saving_seconds > options_.minimum_saving_ratio * cost_seconds) {
      best_gain = gain;
      best_speeds = compute_speeds(samples_[2 * length], samples_[0]);
    }
  }
  return best_speeds;
}

std::vector<float> RebalancePolicy::compute_speeds(const Sample& first, const Sample& last) const {
  std::vector<float> speeds(division_.frame_counts.size());
  const double round_count = last.round - first.round;
  for (size_t node = 0; node < speeds.size(); ++node) {
    const double seconds = to_seconds(last.node_times[node] - first.node_times[node]);
    if (seconds > 0) speeds[node] = static_cast<float>(round_count * division_.frame_counts[node] / seconds);
  }
  return speeds;
}

double RebalancePolicy::predict_round_seconds(std::span<const double> weights,
                                              std::span<const float> speeds) const {
  const double frames_per_weight =
      std::accumulate(division_.frame_counts.begin(), division_.frame_counts.end(), 0.0) /
      std::accumulate(weights.begin(), weights.end(), 0.0);
  double seconds = 0;
  for (size_t node = 0; node < speeds.size(); ++node) {
    if (speeds[node] > 0) seconds = std::max(seconds, weights[node] * frames_per_weight / speeds[node]);
  }
  return seconds;
}

}  // namespace lockstep::ptycho
