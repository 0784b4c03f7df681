#include "beamlines/program/facility_plan.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "load/distributions.h"

namespace lockstep::ptycho {
namespace {

constexpr uint32_t kBeamlineCount = 10;
constexpr double kSizeRatio = 100;
constexpr double kShortestScanSeconds = 0.5;
constexpr double kLongestPeriodSeconds = 150;
constexpr double kLongestDutyCycle = 0.8;
constexpr double kMinimumPauseSeconds = 0.5;
/// What 300 rounds cost for each pixel of a frame. A constant keeps the trace equal on all machines.
constexpr double kSlotSecondsPerPixel = 1.4e-6;
constexpr double kMeanProcessSeconds = 5;
constexpr double kInitialBacklogSeconds = 5;
constexpr double kCheckpointSeconds[] = {0, 0.5, 2, 10};

/// Larger clusters get larger frames, so that one machine can send all scans.
uint32_t select_frame_size(uint32_t slot_count) {
  return slot_count < 32 ? 64 : slot_count < 128 ? 128 : 256;
}

SimulationOptions make_simulation(uint64_t seed, uint32_t frame_size, double slot_seconds) {
  constexpr uint64_t kMinimumFrameCount = 36;
  const auto frame_count =
      std::max(kMinimumFrameCount,
               static_cast<uint64_t>(slot_seconds / (kSlotSecondsPerPixel * frame_size * frame_size)));
  const double probe_scale = std::min(1.0, frame_size / 128.0);
  const double step_pixels = 16 * probe_scale;
  return {.seed = seed,
          .frame_count = frame_count,
          .detector_shape = {frame_size, frame_size},
          .probe_size = frame_size,
          .object_size = frame_size + static_cast<uint32_t>(step_pixels * std::sqrt(frame_count)),
          .signal_count = SimulationOptions().signal_count * probe_scale * probe_scale,
          .probe_scale = probe_scale,
          .probe_phase_scale = probe_scale};
}

/// A beamline whose scans are k times as large takes sqrt(k) times the period and the share of the slots.
std::vector<BeamlinePlan> plan_beamlines(const FacilityOptions& options, uint32_t slot_count,
                                         load::RandomEngine& random) {
  std::vector<double> weights(kBeamlineCount);
  for (uint32_t index = 0; index < kBeamlineCount; ++index)
    weights[index] = std::pow(std::sqrt(kSizeRatio), index / (kBeamlineCount - 1.0) - 1);
  const double total_weight = std::reduce(weights.begin(), weights.end());
  const double longest_period_seconds = std::min(kLongestPeriodSeconds, options.duration_seconds / 2.5);
  const double duration_ratio =
      std::max(1.0, kLongestDutyCycle * longest_period_seconds / kShortestScanSeconds);
  const auto count_ranks = [&](double weight) {
    return static_cast<uint32_t>(std::ceil(options.guaranteed_share * slot_count * weight / total_weight));
  };
  uint32_t total_rank_count = 0;
  for (const double weight : weights) total_rank_count += count_ranks(weight);

  std::vector<BeamlinePlan> beamlines;
  for (const double weight : weights) {
    const double share = weight / total_weight;
    const double period_seconds = weight * longest_period_seconds;
    const size_t index = beamlines.size();
    BeamlinePlan& beamline = beamlines.emplace_back();
    beamline.slot_seconds = share * options.scan_load * slot_count * period_seconds;
    beamline.simulation = make_simulation(options.seed * kBeamlineCount + index,
                                          select_frame_size(slot_count), beamline.slot_seconds);
    beamline.scan_seconds =
        kShortestScanSeconds * std::pow(duration_ratio, static_cast<double>(index) / (kBeamlineCount - 1));
    // Rounding up can exceed a small cluster.
    beamline.guaranteed_slot_count =
        total_rank_count <= slot_count ? count_ranks(weight) : slot_count / kBeamlineCount;
    if (options.has_fixed_ranks) beamline.rank_count = count_ranks(weight);
    if (options.has_priorities) beamline.priority = static_cast<int32_t>(kBeamlineCount - index);
    const double pause_seconds = std::max(period_seconds - beamline.scan_seconds, kMinimumPauseSeconds);
    std::uniform_real_distribution<double> draw_fraction;
    // The first scans may begin before the measurement, which therefore starts in the steady state.
    for (double end_seconds = draw_fraction(random) * period_seconds; end_seconds < options.duration_seconds;
         end_seconds += beamline.scan_seconds + pause_seconds * (0.75 + 0.5 * draw_fraction(random)))
      beamline.start_seconds.push_back(end_seconds - beamline.scan_seconds);
  }
  return beamlines;
}

/// Gangs and tasks each demand half of the work.
std::vector<ComputeJobPlan> plan_compute_jobs(const FacilityOptions& options, uint32_t slot_count,
                                              load::RandomEngine& random) {
  std::vector<ComputeJobPlan> jobs;
  const load::DurationDistribution durations(from_seconds(kMeanProcessSeconds));
  const auto draw_seconds = [&] {
    return std::min(to_seconds(durations.draw_duration(random)), options.duration_seconds / 4);
  };
  auto users = load::make_user_distribution(FacilityPlan::kUserCount);
  std::array<double, 2> slot_seconds{};
  while (options.background_load > 0) {
    const double submit_seconds =
        (slot_seconds[0] + slot_seconds[1]) / (options.background_load * slot_count) - kInitialBacklogSeconds;
    if (submit_seconds >= options.duration_seconds) break;
    ComputeJobPlan& job = jobs.emplace_back(ComputeJobPlan{std::max(submit_seconds, 0.0), users(random)});
    const auto size =
        static_cast<uint32_t>(std::pow(slot_count / 2.0 + 1, std::uniform_real_distribution()(random)));
    if (slot_seconds[0] < slot_seconds[1]) {
      job.rank_count = size;
      job.process_seconds = {draw_seconds()};
      job.checkpoint_seconds = kCheckpointSeconds[random() % std::size(kCheckpointSeconds)];
      slot_seconds[0] += size * job.process_seconds[0];
    } else {
      for (uint32_t index = 0; index < size; ++index)
        slot_seconds[1] += job.process_seconds.emplace_back(draw_seconds());
    }
  }
  return jobs;
}

}  // namespace

FacilityPlan make_facility_plan(const FacilityOptions& options, uint32_t slot_count) {
  load::RandomEngine random(options.seed);
  FacilityPlan plan{plan_beamlines(options, slot_count, random)};
  plan.compute_jobs = plan_compute_jobs(options, slot_count, random);
  return plan;
}

}  // namespace lockstep::ptycho
