#include "health/straggler_detector.h"

#include "utilities/statistics.h"

namespace lockstep {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRateWindow = 400ms;
constexpr uint32_t kRequiredSlowCount = 2;
/// Nodes on one host compete for its cores, so only a larger and longer difference is a defect of one.
constexpr double kSharedHostSlowFactor = 4;
constexpr uint32_t kSharedHostSlowCount = 10;
constexpr size_t kNodesPerStraggler = 10;
/// One rate below the first fraction of the best, or two below the second, start a test of the links.
constexpr double kSlowdownFraction = 0.6;
constexpr double kLastingSlowdownFraction = 0.7;
/// The rate of a healthy gang varies by less than this.
constexpr double kMinimumLostFraction = 0.25;
/// If no node computes for this fraction of the time, communication limits the gang.
constexpr double kComputeBoundFraction = 1.0 / 3;
/// The fraction that such a gang is assumed to reach without a link that has been bad since the launch.
constexpr double kExpectedBusyFraction = 0.5;
constexpr Duration kInitialTestInterval = 2500ms;
constexpr uint32_t kMaximumTestBackoffExponent = 7;
constexpr double kMinimumRestartSeconds = 0.5;
/// The predicted saving must exceed the cost by this factor.
constexpr double kSavingMargin = 1.5;

}  // namespace

bool StragglerDetector::record_progress(uint64_t completed_count, uint64_t total_count, Duration now) {
  const bool starts_phase =
      !first_progress_time_ || completed_count < completed_count_ || total_count != total_count_;
  completed_count_ = completed_count;
  total_count_ = total_count;
  if (starts_phase) {
    if (!first_progress_time_) first_progress_time_ = now;
    checkpoint_count_ = completed_count;
    rate_ = previous_rate_ = best_rate_ = 0;
  } else {
    if (now - window_start_time_ < kRateWindow || completed_count == window_start_count_) return false;
    previous_rate_ = rate_;
    rate_ = static_cast<double>(completed_count - window_start_count_) / to_seconds(now - window_start_time_);
    best_rate_ = std::max(best_rate_, std::min(rate_, previous_rate_));
  }
  window_start_time_ = now;
  window_start_count_ = completed_count;
  return !starts_phase;
}

void StragglerDetector::record_work(WorkerId worker_id, const proto::WorkReport& report, bool shares_host) {
  const double seconds_per_unit = report.busy_seconds() / report.work_amount();
  if (!std::isfinite(seconds_per_unit) || seconds_per_unit <= 0 || report.elapsed_seconds() <= 0) return;
  NodeWork& work = node_work_[worker_id];
  work.seconds_per_unit = seconds_per_unit;
  work.busy_fraction = std::clamp(report.busy_seconds() / report.elapsed_seconds(), 0.0, 1.0);
  work.is_evaluated = false;
  work.shares_host = shares_host;
}

std::vector<Finding> StragglerDetector::find_slow_processors() {
  if (node_work_.size() < kMinimumComparedWorkerCount) return {};
  std::vector<double> unit_times;
  std::vector<double> busy_fractions;
  for (const auto& [worker_id, work] : node_work_) {
    unit_times.push_back(work.seconds_per_unit);
    busy_fractions.push_back(work.busy_fraction);
  }
  const double median_unit_time = compute_median(unit_times);
  // Under a uniform overload the times scatter widely, and many nodes are slow by chance.
  const size_t slow_count = std::ranges::count_if(
      unit_times, [&](double unit_time) { return unit_time > kSlowProcessorFactor * median_unit_time; });
  const bool is_overloaded = slow_count > (unit_times.size() + kNodesPerStraggler - 1) / kNodesPerStraggler;
  const double median_busy_fraction = compute_median(std::move(busy_fractions));
  std::vector<Finding> findings;
  for (auto& [worker_id, work] : node_work_) {
    if (std::exchange(work.is_evaluated, true)) continue;
    // Fixed costs inflate the time per unit of a node with little work.
    const double factor = work.seconds_per_unit / median_unit_time;
    const bool is_slow = !is_overloaded &&
                         factor > (work.shares_host ? kSharedHostSlowFactor : kSlowProcessorFactor) &&
                         work.busy_fraction > median_busy_fraction;
    work.consecutive_slow_count = is_slow ? work.consecutive_slow_count + 1 : 0;
    if (work.consecutive_slow_count < (work.shares_host ? kSharedHostSlowCount : kRequiredSlowCount))
      continue;
    findings.push_back({worker_id, proto::WORKER_DEFECT_SLOW_PROCESSOR,
                        fmt::format("its ranks need {:.1f} times the median time per unit of work", factor)});
  }
  return findings;
}

bool StragglerDetector::take_link_test_request(Duration now) {
  const bool has_slowed_down = rate_ < kSlowdownFraction * best_rate_ ||
                               std::max(rate_, previous_rate_) < kLastingSlowdownFraction * best_rate_;
  if (!has_slowed_down) consecutive_test_count_ = 0;
  const bool needs_first_test = !next_test_time_ && previous_rate_ > 0 && is_communication_bound();
  if (!needs_first_test && (!has_slowed_down || now < next_test_time_)) return false;
  next_test_time_ =
      now + kInitialTestInterval * (1 << std::min(consecutive_test_count_++, kMaximumTestBackoffExponent));
  return true;
}

double StragglerDetector::find_maximum_busy_fraction(std::span<const Finding> excluded_workers) const {
  double fraction = 0;
  for (const auto& [worker_id, work] : node_work_) {
    if (std::ranges::count(excluded_workers, worker_id, &Finding::worker_id) == 0)
      fraction = std::max(fraction, work.busy_fraction);
  }
  return fraction;
}

bool StragglerDetector::is_communication_bound() const {
  const auto has_own_host = [](const auto& entry) { return !entry.second.shares_host; };
  return std::ranges::any_of(node_work_, has_own_host) &&
         find_maximum_busy_fraction() < kComputeBoundFraction;
}

double StragglerDetector::estimate_lost_fraction(std::span<const Finding> stragglers) const {
  const double busy_fraction = find_maximum_busy_fraction();
  const double excess_busy_fraction = busy_fraction - find_maximum_busy_fraction(stragglers);
  const double excess_wait_fraction =
      is_communication_bound() ? 1 - busy_fraction / kExpectedBusyFraction : 0;
  const double slowdown_fraction = 1 - std::max(rate_, previous_rate_) / best_rate_;
  double fraction = 0;
  for (const Finding& straggler : stragglers) {
    const bool is_new = !initial_findings_.contains({straggler.worker_id, straggler.defect});
    const bool has_slow_processor = straggler.defect == proto::WORKER_DEFECT_SLOW_PROCESSOR;
    fraction = std::max({fraction, is_new ? slowdown_fraction : 0,
                         has_slow_processor ? excess_busy_fraction : excess_wait_fraction});
  }
  return fraction >= kMinimumLostFraction ? fraction : 0;
}

bool StragglerDetector::should_restart(std::span<const Finding> stragglers, double capacity_ratio,
                                       Duration now) {
  const Duration wait_start_time = std::exchange(checkpoint_wait_start_time_, std::nullopt).value_or(now);
  if (stragglers.empty() || !first_progress_time_ || best_rate_ == 0) return false;
  const double saved_fraction = 1 - (1 - estimate_lost_fraction(stragglers)) / capacity_ratio;
  // Without a total, the attempt is assumed to be half done.
  const double remaining_seconds = total_count_ >= completed_count_
                                       ? static_cast<double>(total_count_ - completed_count_) / rate_
                                       : to_seconds(now - launch_time_);
  const double restart_seconds =
      std::max(to_seconds(*first_progress_time_ - launch_time_), kMinimumRestartSeconds);
  const double repeated_seconds =
      static_cast<double>(completed_count_ - checkpoint_count_) / rate_ * (1 - saved_fraction);
  if (saved_fraction * remaining_seconds <= kSavingMargin * (restart_seconds + repeated_seconds))
    return false;
  // Waits for the next checkpoint until the wait has cost as much as the work that it would save.
  checkpoint_wait_start_time_ = wait_start_time;
  return repeated_seconds <= std::max(restart_seconds, saved_fraction * to_seconds(now - wait_start_time));
}

}  // namespace lockstep
