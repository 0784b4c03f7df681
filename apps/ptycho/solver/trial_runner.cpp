#include "ptycho/solver/trial_runner.h"

#include "ptycho/solver/reconstruction.h"

namespace lockstep::ptycho {
namespace {

/// A trial has few rounds and a poor initial probe, so it updates the probe in every round.
constexpr UpdateSchedule kTrialSchedule{.mode = UpdateMode::kSynchronous, .probe_interval = 1};

}  // namespace

Result<std::vector<TrialResult>> run_trials(Gang& gang, const TrialSample& sample,
                                            const TrialOptions& options, size_t trial_count,
                                            const TrialProbeFactory& make_probe) {
  LOCKSTEP_ASSIGN_OR_RETURN(
      NodeState state, allocate_node_state(gang.communicator(),
                                           {.round_count = options.round_count, .schedule = kTrialSchedule},
                                           sample.frames, {options.placement, options.mode_count}));
  state.held_out_frame_count = sample.node_held_out_count;
  LOCKSTEP_ASSIGN_OR_RETURN(Reconstruction reconstruction,
                            Reconstruction::create(gang.communicator(), state));
  std::vector<TrialResult> results(trial_count);
  for (size_t index = 0; index < trial_count; ++index) {
    LOCKSTEP_RETURN_IF_ERROR(reconstruction.start_from_probe(gang.rank() == 0 ? make_probe(index) : Probe()));
    const auto run_rounds = [&]() -> Status {
      while (reconstruction.get_round() < options.round_count) {
        reconstruction.compute_gradients();
        LOCKSTEP_RETURN_IF_ERROR(reconstruction.apply_gradients());
      }
      return reconstruction.finish_rounds();
    };
    LOCKSTEP_RETURN_IF_ERROR(reconstruction.run_on_team(run_rounds));
    results[index].error = reconstruction.get_final_error() *
                           static_cast<double>(sample.frames.scan.frame_count) /
                           static_cast<double>(sample.held_out_count);
    if (gang.rank() == 0) results[index].probe = convert_to_probe(state.probe, state.frames.scan.frame_shape);
  }
  return results;
}

Result<TrialResult> run_trial(Gang& gang, const TrialSample& sample, const TrialOptions& options,
                              const Probe& probe) {
  LOCKSTEP_ASSIGN_OR_RETURN(std::vector<TrialResult> results,
                            run_trials(gang, sample, options, 1, [&](size_t) { return probe; }));
  return std::move(results[0]);
}

}  // namespace lockstep::ptycho
