// The gradient terms of one frame, at a whole or a sub-pixel position.
#pragma once

#include "ptycho/solver/kernel/interpolating_kernel.h"
#include "ptycho/solver/kernel/probe_shifter.h"
#include "ptycho/solver/rounds/node_state.h"

namespace lockstep::ptycho {

/// What a pass over the frames computes in addition to the error.
struct PassOptions {
  bool computes_object_gradient = true;
  bool computes_probe_gradient = true;
  bool refines_positions = false;  ///< Computes NodeState::next_corrections.
  bool avoids_wrapping = false;    ///< As in compute_next_correction.
  bool fits_exposures = false;     ///< As in frame_exposure.h.
  /// Models a position's fraction as the result file does, instead of interpolating the object. It excludes
  /// the probe's gradient and refinement.
  bool shifts_probe = false;
  /// Whether a trial's error is that of its fitted frames instead of its held-out frames.
  bool measures_fitted_frames = false;
};

/// Returns the options of `round`, which may sum new weights of the object.
PassOptions make_pass_options(const UpdateRule& rule, uint32_t round, bool computes_weights);

/// Where a frame's results go. Only those that the pass computes are accessed.
struct FrameOutputs {
  PlanarView<int32_t> object_sums;  ///< At the frame's top-left corner.
  SumBlock* probe_sums = nullptr;
  Position* next_correction = nullptr;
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
  float process_frame(size_t frame_index, const FrameOutputs& outputs);
  const PassOptions& get_options() const { return options_; }
  /// Of the latest frame, as in FrameOperands.
  float get_exposure() const { return exposure_; }
  /// Returns the object's pixels outside which the latest frame added nothing to `object_sums`.
  Rectangle get_term_area() const;

 private:
  float get_total_intensity(size_t frame_index);

  const NodeState* state_;
  std::unique_ptr<FrameKernel> kernel_;
  std::optional<InterpolatingKernel> interpolating_kernel_;  ///< Unless all positions are whole.
  ProbeShifter probe_shifter_;
  PassOptions options_;
  std::vector<BeamRow> beam_rows_;
  // Of the latest frame.
  Rectangle frame_area_;
  bool is_interpolated_ = false;
  std::vector<BlockRange> term_rows_;                    ///< Unless it is interpolated.
  std::vector<std::optional<float>> total_intensities_;  ///< Of the held frames that needed one.
  float exposure_ = 1;
};

}  // namespace lockstep::ptycho
