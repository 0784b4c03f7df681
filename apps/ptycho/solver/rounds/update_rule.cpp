#include "ptycho/solver/rounds/update_rule.h"

#include <array>

namespace lockstep::ptycho {
namespace {

// A longer delay needs a shorter step, and momentum compensates for it. journal/decisions/pipelined-rounds.md
// has the measurements. The index of these tables is the object's delay.
using GainTable = std::array<StepGains, kMaximumObjectDelay + 1>;
constexpr GainTable kObjectGains{{{1, 0.25f, 0}, {0.4f, 0.25f, 0.93f}, {0.3f, 0.17f, 0.96f}}};
/// For a gradient that is applied before the next one is computed.
constexpr GainTable kProbeGains{{{0.6f, 0.5f, 0.95f}, {0.6f, 0.5f, 0.95f}, {0.5f, 0.4f, 0.95f}}};
/// For a gradient that is applied after the next one is computed.
constexpr GainTable kStaleProbeGains{{{0.35f, 0.25f, 0.95f}, {0.25f, 0.16f, 0.95f}, {0.15f, 0.13f, 0.98f}}};

/// Replaces the object's step size without a delay, to compensate for a rarely updated probe.
constexpr float kSynchronousStepSize = 1.1f;

constexpr uint32_t kDefaultProbeInterval = 4;
/// With fewer steps, the probe of a measured scan has not converged.
constexpr uint32_t kMinimumProbeStepCount = 75;

// journal/decisions/solver-interpolation.md has the measurements behind these values.

/// An extended model has several modes or refined positions. Rarer steps cause bursts of the error, and a
/// step in every round needs synchronous rounds.
constexpr uint32_t kMinimumExtendedProbeInterval = 2;
constexpr uint32_t kMaximumExtendedProbeInterval = 3;
constexpr uint32_t kMinimumExtendedProbeStepCount = 100;
/// From this interval, the probe of an extended model has its whole velocity gain.
constexpr float kExtendedVelocityInterval = 2.5f;
constexpr uint32_t kPipelinedPositionInterval = 4;
/// The last rounds shift the probe, but at most one in kRoundsPerShiftingRound.
constexpr uint32_t kShiftingRoundCount = 10;
constexpr uint32_t kRoundsPerShiftingRound = 10;

bool is_extended_model(const ScanModel& model) {
  return model.mode_count > 1 || model.placement.position_mode == PositionMode::kRefined;
}

uint32_t select_probe_interval(const SolverParameters& parameters, const ScanModel& model) {
  if (!is_extended_model(model))
    return std::clamp(parameters.round_count / kMinimumProbeStepCount, 1u, kDefaultProbeInterval);
  // An estimated probe needs more steps.
  const uint32_t maximum =
      model.normalized_defocus ? kMinimumExtendedProbeInterval : kMaximumExtendedProbeInterval;
  return std::min(parameters.round_count / kMinimumExtendedProbeStepCount, maximum);
}

}  // namespace

UpdateSchedule complete_schedule(const SolverParameters& parameters, const ScanModel& model) {
  UpdateSchedule schedule = parameters.schedule;
  if (schedule.probe_interval) return schedule;
  schedule.probe_interval = select_probe_interval(parameters, model);
  if (is_extended_model(model) &&
      (schedule.mode == UpdateMode::kSynchronous || *schedule.probe_interval < kMinimumExtendedProbeInterval))
    return {.mode = UpdateMode::kSynchronous, .probe_interval = 1};
  return schedule;
}

UpdateRule make_update_rule(const SolverParameters& parameters, const ScanModel& model) {
  const UpdateSchedule schedule = complete_schedule(parameters, model);
  const uint32_t object_delay = schedule.get_object_delay();
  const uint32_t probe_interval = *schedule.probe_interval;
  UpdateRule rule{.round_count = parameters.round_count,
                  .object_delay = object_delay,
                  .probe_interval = probe_interval,
                  .probe_delay = schedule.probe_delay.value_or(std::max(probe_interval - 1, 1u)),
                  .object_gains = kObjectGains[object_delay]};
  if (rule.probe_delay < probe_interval) {
    rule.probe_gains = kProbeGains[object_delay];
    if (object_delay == 0) rule.object_gains.step_size = kSynchronousStepSize;
    // More frequent steps must not accelerate the probe faster than the object can follow.
    const float velocity_interval =
        is_extended_model(model) ? kExtendedVelocityInterval : kDefaultProbeInterval;
    rule.probe_gains.velocity_gain *= std::min(1.0f, static_cast<float>(probe_interval) / velocity_interval);
  } else {
    rule.probe_gains = kStaleProbeGains[object_delay];
  }
  if (model.placement.position_mode == PositionMode::kRefined)
    rule.position_interval = object_delay == 0 ? 1 : kPipelinedPositionInterval;
  if (model.placement.position_mode != PositionMode::kWhole)
    rule.first_shifting_round =
        rule.round_count - std::min(kShiftingRoundCount, rule.round_count / kRoundsPerShiftingRound);
  if (parameters.momentum) rule.object_gains.momentum = static_cast<float>(*parameters.momentum);
  return rule;
}

}  // namespace lockstep::ptycho
