// Short reconstructions of a TrialSample. The searches and the model selection use the rounds only through
// it.
#pragma once

#include <functional>

#include "ptycho/solver/input/frame_placement.h"
#include "ptycho/solver/model/object_focus.h"
#include "ptycho/solver/model/trial_sample.h"

namespace lockstep::ptycho {

/// Long enough for a roughly right probe to correct itself.
inline constexpr uint32_t kShortTrialRoundCount = 40;

struct TrialOptions {
  FramePlacement placement;
  uint32_t mode_count = 1;
  uint32_t round_count = 1;
  bool returns_object = false;
};

struct TrialResult {
  double error = HUGE_VAL;          ///< Of the held-out frames. Equal on all ranks.
  double halfway_error = HUGE_VAL;  ///< The same after half of the rounds. Only on rank 0.
  double fitted_error = HUGE_VAL;   ///< Of the other frames. Equal on all ranks.
  Probe probe;                      ///< After the last round. Only on rank 0.
  ObjectWindow object;  ///< The centre of the sample. Only on rank 0, and only with `returns_object`.
};

/// Returns the initial probe of the trial with an index. Called only on rank 0.
using TrialProbeFactory = std::function<Probe(size_t)>;

/// Collective. Runs `trial_count` trials that differ only in their initial probe. Each starts with a uniform
/// object. Requires sample.supports_trials().
Result<std::vector<TrialResult>> run_trials(Gang& gang, const TrialSample& sample,
                                            const TrialOptions& options, size_t trial_count,
                                            const TrialProbeFactory& make_probe);

/// Collective. Runs one trial with rank 0's `probe`.
Result<TrialResult> run_trial(Gang& gang, const TrialSample& sample, const TrialOptions& options,
                              const Probe& probe);

/// Collective. Returns find_object_focus for rank 0's `trial`, which has an object.
Result<ObjectFocus> find_trial_focus(Gang& gang, const TrialResult& trial);

}  // namespace lockstep::ptycho
