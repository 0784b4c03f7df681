#include "ptycho/solver/update_rule.h"

#include <array>

namespace lockstep::ptycho {
namespace {

// A longer delay needs a shorter step, and momentum compensates for it. journal/pipelined-rounds.md has the
// measurements. The index of these tables is the object's delay.
using GainTable = std::array<StepGains, kMaximumObjectDelay + 1>;
constexpr GainTable kObjectGains{{{1, 0.25f, 0}, {0.4f, 0.25f, 0.93f}, {0.3f, 0.17f, 0.96f}}};
/// For a gradient that is applied before the next one is computed.
constexpr GainTable kProbeGains{{{0.6f, 0.5f, 0.95f}, {0.6f, 0.5f, 0.95f}, {0.5f, 0.4f, 0.95f}}};
/// For a gradient that is applied after the next one is computed.
constexpr GainTable kStaleProbeGains{{{0.35f, 0.25f, 0.95f}, {0.25f, 0.16f, 0.95f}, {0.15f, 0.13f, 0.98f}}};

/// Weak modes converge slowly, and refined positions drift while the probe is wrong. Their rounds are also
/// longer, so fewer rounds hide the probe's allreduce.
uint32_t select_probe_interval(const ScanModel& model) {
  return model.mode_count > 1 || model.placement.position_mode == PositionMode::kRefined ? 2 : 4;
}

}  // namespace

UpdateRule make_update_rule(const SolverParameters& parameters, const ScanModel& model) {
  const UpdateSchedule& schedule = parameters.schedule;
  const uint32_t object_delay = schedule.get_object_delay();
  const uint32_t probe_interval = schedule.probe_interval.value_or(select_probe_interval(model));
  UpdateRule rule{.round_count = parameters.round_count,
                  .object_delay = object_delay,
                  .probe_interval = probe_interval,
                  .probe_delay = schedule.probe_delay.value_or(std::max(probe_interval - 1, 1u)),
                  .object_gains = kObjectGains[object_delay]};
  rule.probe_gains = (rule.probe_delay < rule.probe_interval ? kProbeGains : kStaleProbeGains)[object_delay];
  if (parameters.momentum) rule.object_gains.momentum = static_cast<float>(*parameters.momentum);
  return rule;
}

}  // namespace lockstep::ptycho
