// The ordinary rounds, on the frames of one window.
#pragma once

#include "ptycho/solver/rounds/round_driver.h"

namespace lockstep::ptycho {

struct WindowRun {
  uint32_t round_count = 0;
  /// Frames without a sample do not determine the probe, so they must not change it.
  bool freezes_probe = false;
};

/// Its object is the part of the scan's that its frames cover. It has a prior, which starts as zeros.
class Window {
 public:
  /// Collective. `frames` are not placed, and lie within the positions of `planned_scan`.
  static Result<std::unique_ptr<Window>> create(Communicator& communicator,
                                                const SolverParameters& parameters,
                                                const ScanSummary& planned_scan, const ScanModel& model,
                                                const NodeFrames& frames, WindowRun run);

  const NodeState& get_state() const { return state_; }
  Reconstruction& get_reconstruction() { return *reconstruction_; }
  const Reconstruction& get_reconstruction() const { return *reconstruction_; }
  /// Within the scan's object.
  const Rectangle& get_area() const { return area_; }

 private:
  NodeState state_;
  SharedBuffer prior_buffer_;
  std::optional<Reconstruction> reconstruction_;  ///< Refers to `state_`.
  Rectangle area_;
};

}  // namespace lockstep::ptycho
