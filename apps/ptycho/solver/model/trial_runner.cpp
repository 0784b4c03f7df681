#include "ptycho/solver/model/trial_runner.h"

#include "ptycho/solver/model/propagation.h"
#include "ptycho/solver/rounds/reconstruction.h"

namespace lockstep::ptycho {
namespace {

/// A trial has few rounds and a poor initial probe, so it updates the probe in every round.
constexpr UpdateSchedule kTrialSchedule{.mode = UpdateMode::kSynchronous, .probe_interval = 1};
/// Of ObjectWindow::scanned_area, and of the pixels around it.
constexpr int64_t kMaximumScannedSide = 128;
constexpr int64_t kMaximumWindowMargin = 32;

/// Collective. Returns the centre of the object on rank 0.
Result<ObjectWindow> gather_object_window(Communicator& communicator, const NodeState& state,
                                          std::span<const Rectangle> patches) {
  const FrameShape object = state.frames.scan.object_shape;
  const FrameShape frame = state.frames.scan.frame_shape;
  const int64_t margin =
      std::clamp<int64_t>(std::min(frame.height, frame.width) / 2, 1, kMaximumWindowMargin);
  const Rectangle scanned_area{margin, margin,
                               std::min<int64_t>(object.height - frame.height, kMaximumScannedSide),
                               std::min<int64_t>(object.width - frame.width, kMaximumScannedSide)};
  const int64_t height = scanned_area.row_count + 2 * margin;
  const int64_t width = scanned_area.column_count + 2 * margin;
  const Rectangle window{(object.height - height) / 2, (object.width - width) / 2, height, width};
  LOCKSTEP_ASSIGN_OR_RETURN(const SharedBuffer buffer,
                            communicator.allocate_node_buffer(height * width * sizeof(Complex)));
  const std::span<Complex> values = buffer.as_span<Complex>();
  for (const Rectangle& patch : patches) {
    const Rectangle area = patch.intersect(window);
    if (area.is_empty()) continue;
    const PlanarView<float> view = state.region.get_view(state.object, area);
    for (int64_t row = 0; row < area.row_count; ++row) {
      for (int64_t column = 0; column < area.column_count; ++column) {
        values[(area.row - window.row + row) * width + area.column - window.column + column] =
            Complex(view.get_real_row(row)[column], view.get_imaginary_row(row)[column]) -
            kInitialObjectValue;
      }
    }
  }
  // At most one node owns a pixel, so the sum of the bit patterns is that node's value.
  LOCKSTEP_RETURN_IF_ERROR(communicator.start_node_allreduce(buffer.as_span<int32_t>()).wait());
  if (communicator.rank() != 0) return ObjectWindow{};
  ComplexImage image{static_cast<uint32_t>(height), static_cast<uint32_t>(width)};
  for (const Complex value : values) image.values.push_back(value + kInitialObjectValue);
  return ObjectWindow{std::move(image), scanned_area};
}

}  // namespace

Result<std::vector<TrialResult>> run_trials(Gang& gang, const TrialSample& sample,
                                            const TrialOptions& options, size_t trial_count,
                                            const TrialProbeFactory& make_probe) {
  LOCKSTEP_ASSIGN_OR_RETURN(
      NodeState state, allocate_node_state(gang.communicator(),
                                           {.round_count = options.round_count, .schedule = kTrialSchedule},
                                           sample.frames, {options.placement, options.mode_count}));
  // No file holds a trial, so its errors can all be those of the interpolated object.
  state.rule.first_shifting_round = UINT32_MAX;
  // A fitted exposure would hide a part of a wrong model's error.
  state.rule.first_exposure_round = UINT32_MAX;
  state.held_out_frame_count = sample.node_held_out_count;
  state.known_layout.detached_nodes = sample.unused_nodes;
  LOCKSTEP_ASSIGN_OR_RETURN(Reconstruction reconstruction,
                            Reconstruction::create(gang.communicator(), state));
  std::vector<TrialResult> results(trial_count);
  for (size_t index = 0; index < trial_count; ++index) {
    LOCKSTEP_RETURN_IF_ERROR(reconstruction.start_from_probe(gang.rank() == 0 ? make_probe(index) : Probe()));
    const auto run_rounds = [&]() -> Status {
      if (reconstruction.is_detached()) return reconstruction.leave_rounds();
      while (reconstruction.get_round() < options.round_count) {
        LOCKSTEP_RETURN_IF_ERROR(reconstruction.compute_gradients().status());
        LOCKSTEP_RETURN_IF_ERROR(reconstruction.apply_gradients());
      }
      LOCKSTEP_RETURN_IF_ERROR(reconstruction.finish_rounds());
      return reconstruction.compute_fitted_error();
    };
    LOCKSTEP_RETURN_IF_ERROR(reconstruction.run_on_team(run_rounds));
    const double error_factor =
        static_cast<double>(sample.frames.scan.frame_count) / static_cast<double>(sample.held_out_count);
    std::array errors{reconstruction.get_final_error(), reconstruction.get_fitted_error()};
    if (!state.known_layout.detached_nodes.empty())
      LOCKSTEP_RETURN_IF_ERROR(gang.communicator().broadcast(std::span<double>(errors), 0));
    results[index].error = errors[0] * error_factor;
    results[index].fitted_error = errors[1] * error_factor / (error_factor - 1);
    if (gang.rank() == 0) {
      results[index].halfway_error = state.error_history[options.round_count / 2] * error_factor;
      results[index].probe = convert_to_probe(state.probe, state.frames.scan.frame_shape);
    }
    if (options.returns_object) {
      LOCKSTEP_ASSIGN_OR_RETURN(
          results[index].object,
          gather_object_window(gang.communicator(), state, reconstruction.get_result_patches()));
    }
  }
  return results;
}

Result<TrialResult> run_trial(Gang& gang, const TrialSample& sample, const TrialOptions& options,
                              const Probe& probe) {
  LOCKSTEP_ASSIGN_OR_RETURN(std::vector<TrialResult> results,
                            run_trials(gang, sample, options, 1, [&](size_t) { return probe; }));
  return std::move(results[0]);
}

Result<ObjectFocus> find_trial_focus(Gang& gang, const TrialResult& trial) {
  ObjectFocus focus;
  if (gang.rank() == 0) focus = find_object_focus(trial.object, measure_defocus(trial.probe));
  LOCKSTEP_RETURN_IF_ERROR(gang.communicator().broadcast(std::as_writable_bytes(std::span(&focus, 1)), 0));
  return focus;
}

}  // namespace lockstep::ptycho
