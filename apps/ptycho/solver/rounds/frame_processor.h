// The gradient terms of one frame, at a whole or a sub-pixel position.
#pragma once

#include "ptycho/solver/rounds/position_refinement.h"

namespace lockstep::ptycho {

/// What a pass over the frames computes in addition to the error.
struct PassOptions {
  bool computes_object_gradient = true;
  bool computes_probe_gradient = true;
  bool refines_positions = false;  ///< Computes NodeState::next_corrections.
  /// Whether a trial's error is that of its fitted frames instead of its held-out frames.
  bool measures_fitted_frames = false;
};

/// Not thread-safe: each rank has its own.
class FrameProcessor {
 public:
  /// `state` must outlive this object.
  explicit FrameProcessor(const NodeState& state);

  /// Precedes the frames of a pass, during which the object and the probe are constant.
  void begin_pass(const PassOptions& options);

  /// Adds the frame's terms to `object_sums` and `probe_sums`, and returns its error. Without the probe's
  /// gradient it does not access `probe_sums`, which may be in an allreduce.
  float process_frame(size_t frame_index, std::span<int32_t> object_sums, std::span<SumBlock> probe_sums);

 private:
  /// Sets its probe at the first call of a pass, so that whole positions do not pay for that transform.
  SubpixelKernel& get_subpixel_kernel();

  const NodeState* state_;
  std::unique_ptr<FrameKernel> kernel_;
  SubpixelKernel subpixel_kernel_;
  bool has_probe_spectrum_ = false;
  PassOptions options_;
  std::optional<PositionRefiner> position_refiner_;
  std::vector<ComplexBlock> probe_terms_;  ///< Of the latest frame, for `position_refiner_`.
};

}  // namespace lockstep::ptycho
