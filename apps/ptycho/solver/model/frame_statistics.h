// How much the frames differ from each other: the scale on which an error is judged (docs/solver.md).
#pragma once

#include "ptycho/solver/input/node_frames.h"

namespace lockstep::ptycho {

/// The errors of the best and of the most trivial model. Equal on all ranks.
struct ErrorScale {
  double noise_floor = 0;  ///< Of a perfect model under Poisson noise. 0 if the pixels cannot be counts.
  double featureless_error = 0;  ///< Of the model that predicts the same frame at every position.

  /// Returns the fraction of the differences between the frames, beyond their noise, that a model with
  /// `error` does not explain: 0 for a perfect model, and about 1 or more for one without any information.
  double get_unexplained_fraction(double error) const;
  bool is_good_fit(double error) const;
  /// Returns whether noise causes so much of the differences between the frames that it can hide a wrong
  /// model.
  bool is_dominated_by_noise() const { return noise_floor > featureless_error / 4; }
};

struct FrameStatistics {
  ErrorScale error_scale;
  std::vector<uint32_t> pixel_indices;  ///< In NodeFrames::pixels, of the pixels that the statistics use.
  std::vector<float> mean_amplitudes;   ///< Of those pixels.
  double sampled_intensity = 0;         ///< Their mean sum, divided by ScanSummary::mean_frame_intensity.

  /// Returns the error of the best multiple of the mean frame as a model of the node's frame `frame_index`.
  double compute_contrast(const NodeFrames& frames, size_t frame_index) const;
};

/// Statistics whose allreduce overlaps other collectives.
class PendingFrameStatistics {
 public:
  /// Collective. Reads at most about 2,000 pixels of each frame.
  static Result<PendingFrameStatistics> start(Communicator& communicator, const NodeFrames& frames);
  /// May be called repeatedly.
  Result<FrameStatistics> wait();

 private:
  std::vector<uint32_t> pixel_indices_;
  double mean_frame_intensity_ = 0;
  SharedBuffer sums_;
  Request request_;
};

/// Collective. The blocking form of PendingFrameStatistics.
Result<FrameStatistics> compute_frame_statistics(Communicator& communicator, const NodeFrames& frames);

}  // namespace lockstep::ptycho
