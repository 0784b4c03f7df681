// When each sum is computed and applied, and with which gains (docs/solver.md).
#pragma once

#include "ptycho/solver/model/scan_model.h"

namespace lockstep::ptycho {

/// After every this many rounds, the object's state is rounded to the formats of short_float.h. It does not
/// depend on checkpoint_interval, so that neither does the image.
inline constexpr uint32_t kRoundingInterval = 10;

///     step = step_size * gradient / weight
///     velocity = momentum * velocity + velocity_gain * step
///     value += step + velocity
struct StepGains {
  float step_size = 1;
  float velocity_gain = 0;
  float momentum = 0;
};

/// Independent of the placement. The sum of round r is applied at the end of round r + its delay.
struct UpdateRule {
  /// In earlier rounds the object is still nearly uniform.
  static constexpr uint32_t kFirstProbeRound = 2;
  /// Earlier objects are too blurred to locate a frame in.
  static constexpr uint32_t kFirstPositionRound = 20;

  uint32_t round_count = 0;
  uint32_t object_delay = 0;
  uint32_t probe_interval = 1;
  uint32_t probe_delay = 0;
  /// The least rounds between two scheduled steps of the positions; 0 unless they are refined.
  uint32_t position_interval = 0;
  /// From this round, a position's fraction is a Fourier shift of the probe, as in the result file. These
  /// rounds change only the object. The error after the last round counts as round `round_count`.
  uint32_t first_shifting_round = UINT32_MAX;
  /// In earlier rounds the object lacks a part of its absorption, which the exposures would replace.
  uint32_t first_exposure_round = 30;
  /// Whether the object's state is rounded for compact checkpoints.
  bool rounds_state = true;
  StepGains object_gains;
  StepGains probe_gains;

  /// Returns whether `round`, which may be negative, computes the probe's gradient.
  bool is_probe_round(int64_t round) const {
    return round >= kFirstProbeRound && (round - kFirstProbeRound) % probe_interval == 0 &&
           round + probe_delay < round_count && round < first_shifting_round;
  }
  bool shifts_probe(uint32_t round) const { return round >= first_shifting_round; }
  /// Returns whether `round` computes a step of the positions if it sums new weights. The weights include
  /// that step, and both are applied with the round's object sum.
  bool can_refine_positions(uint32_t round) const {
    return position_interval > 0 && round >= kFirstPositionRound && round + object_delay < round_count &&
           !shifts_probe(round);
  }

  // A sum occupies a slot of a ring from its round until it is applied.
  size_t get_object_slot_count() const { return object_delay + 1; }
  size_t get_object_slot(uint32_t round) const { return round % get_object_slot_count(); }
  size_t get_probe_slot_count() const { return probe_delay / probe_interval + 1; }
  size_t get_probe_slot(uint32_t round) const { return round / probe_interval % get_probe_slot_count(); }

  /// Returns whether the object and its velocity are rounded at the end of `round`.
  bool rounds_object(uint32_t round) const {
    return rounds_state && (round + 1) % kRoundingInterval == 0 && round + 1 < round_count;
  }
  /// Returns whether the object's sum of `round` is rounded, because it is pending when the object is.
  bool rounds_object_sum(uint32_t round) const {
    return rounds_state && round % kRoundingInterval + object_delay >= kRoundingInterval;
  }
};

/// Returns the user's schedule with a probe_interval, so that it no longer depends on the round count.
UpdateSchedule complete_schedule(const SolverParameters& parameters, const ScanModel& model);

UpdateRule make_update_rule(const SolverParameters& parameters, const ScanModel& model);

}  // namespace lockstep::ptycho
