#include "scan/run_conditions.h"

#include <algorithm>
#include <cmath>
#include <set>

namespace lockstep::ptycho {
namespace {

constexpr double kMinimumRankFractionWithFault = 0.9;
constexpr double kOccupancyToleranceBelow = 0.02;
constexpr double kOccupancyToleranceAbove = 0.01;

}  // namespace

size_t AttemptMeasurement::count_workers() const {
  std::set<uint32_t> worker_ids;
  for (const ProcessInfo& rank : info.ranks) worker_ids.insert(rank.worker_id);
  return worker_ids.size();
}

void AttemptRecorder::observe_job(const JobInfo& job) {
  const StageInfo& stage = job.stages.back();
  for (AttemptInfo info : stage.attempts) {
    attempts_.resize(std::max<size_t>(attempts_.size(), info.attempt_number));
    AttemptInfo& recorded = attempts_[info.attempt_number - 1].info;
    if (info.ranks.empty()) info.ranks = std::move(recorded.ranks);
    recorded = std::move(info);
  }
  // Progress that has not changed may be that of the previous attempt.
  const bool is_new =
      std::exchange(observed_round_, stage.progress.completed_count) != stage.progress.completed_count;
  const auto count = stage.progress.metrics.find("computing_rank_count");
  if (is_new && count != stage.progress.metrics.end() && !attempts_.empty())
    attempts_.back().computing_rank_count = static_cast<uint32_t>(count->second);
}

Status check_gang_conditions(const GangConditions& conditions, std::span<const AttemptMeasurement> attempts) {
  const bool has_fault = conditions.kill_round || conditions.has_external_fault;
  const double minimum_rank_count = conditions.rank_count * (has_fault ? kMinimumRankFractionWithFault : 1);
  bool has_kill_aborted_attempt = false;
  for (const AttemptMeasurement& attempt : attempts) {
    const std::vector<ProcessInfo>& ranks = attempt.info.ranks;
    if (!ranks.empty() && static_cast<double>(ranks.size()) < minimum_rank_count) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "attempt {} had {} ranks, but a run {} a fault needs {}", attempt.info.attempt_number,
                        ranks.size(), has_fault ? "with" : "without", std::ceil(minimum_rank_count));
    }
    has_kill_aborted_attempt |= attempt.info.state == AttemptState::kFenced &&
                                std::ranges::any_of(ranks, [&](const ProcessInfo& rank) {
                                  return rank.worker_id == conditions.killed_worker_id;
                                });
  }
  if (!conditions.kill_round || has_kill_aborted_attempt) return {};
  return make_error(
      ErrorCode::kFailedPrecondition,
      "the fault of --kill-round {} did not occur: the gang committed before a worker was killed",
      *conditions.kill_round);
}

Status check_occupancy(double requested_occupancy, double mean_occupancy, uint64_t slot_count) {
  const auto total = static_cast<double>(slot_count);
  const double minimum = std::floor((requested_occupancy - kOccupancyToleranceBelow) * total) / total;
  const double maximum = std::ceil((requested_occupancy + kOccupancyToleranceAbove) * total) / total;
  const double rounded_mean = std::round(mean_occupancy * total) / total;
  if (rounded_mean >= minimum && rounded_mean <= maximum) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "the background load held {:.3f} of the slots on average, expected {:.3f} to {:.3f}",
                    mean_occupancy, minimum, maximum);
}

}  // namespace lockstep::ptycho
