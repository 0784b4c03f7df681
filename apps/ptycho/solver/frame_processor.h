// The gradient terms of one frame, at a whole or a sub-pixel position.
#pragma once

#include "ptycho/solver/position_refinement.h"

namespace lockstep::ptycho {

/// What a pass over the frames computes in addition to the error.
struct PassOptions {
  bool computes_object_gradient = true;
  bool computes_probe_gradient = true;
  bool refines_positions = false;  ///< Computes NodeState::next_corrections.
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
  /// Leaves the frame's term of the probe's gradient in `shifted_modes_`.
  float process_shifted_frame(Position shift, FrameOperands operands, bool adds_probe_term);

  const NodeState* state_;
  std::unique_ptr<FrameKernel> kernel_;
  PassOptions options_;
  std::optional<PositionRefiner> position_refiner_;
  // Scratch memory for sub-pixel positions.
  std::vector<ComplexBlock> shifted_modes_;
  std::vector<SumBlock> shifted_terms_;
};

}  // namespace lockstep::ptycho
