// Live images of a running reconstruction.
#pragma once

#include "ptycho/solver/rounds/reconstruction.h"

namespace lockstep::ptycho {

/// Returns the object pixels per preview pixel, in each dimension.
int64_t compute_preview_step(FrameShape object_shape);

/// Publishes the phase and the amplitude of the subsampled `object`, and the first mode of `probe`.
Status publish_preview_images(Gang& gang, const ComplexImage& object, const Probe& probe);

/// The preview of a scan of which the rounds reconstruct one window at a time.
struct ScanPreview {
  FrameShape object_shape;  ///< Of the whole scan.
  Rectangle window_area;    ///< The rounds' object within it.
  /// Rank 0's latest samples, which outlast a window. 0 where no frame has been.
  std::vector<Complex> samples;
};

/// Collects a subsampled object in the background, and publishes "phase", "amplitude" and "probe" from rank
/// 0. Each node's first rank uses one in Reconstruction::run_on_team.
class PreviewPublisher {
 public:
  /// The arguments must outlive this object. Without `scan`, the object of `state` is the whole scan's.
  PreviewPublisher(Gang& gang, const NodeState& state, Reconstruction& reconstruction,
                   ScanPreview* scan = nullptr);

  /// Publishes the images of the previous call, and starts to collect those of the current round.
  Status update_previews();
  /// Waits for the last images and publishes them. It must not come between start_gradients and
  /// compute_gradients, like update_previews.
  Status publish_pending_previews();

 private:
  void sample_stored_patches();
  Status publish_images() const;

  Gang* gang_;
  Reconstruction* reconstruction_;
  const NodeState* state_;
  ScanPreview* scan_;
  int64_t step_;  ///< The object pixels per preview pixel, in each dimension.
  FrameShape shape_;
  std::vector<int32_t> samples_;  ///< Pairs of fixed-point real and imaginary parts.
  std::optional<uint32_t> pending_round_;
};

}  // namespace lockstep::ptycho
