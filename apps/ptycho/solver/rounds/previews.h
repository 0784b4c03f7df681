// Live images of a running reconstruction.
#pragma once

#include "ptycho/solver/rounds/node_state.h"

namespace lockstep::ptycho {

/// Returns the object pixels per preview pixel, in each dimension.
int64_t compute_preview_step(FrameShape object_shape);

/// Publishes the phase and the amplitude of the subsampled `object`, and the first mode of `probe`.
Status publish_preview_images(Gang& gang, const ComplexImage& object, const Probe& probe);

/// Collects a subsampled object in the background, and publishes "phase", "amplitude" and "probe" from rank
/// 0.
class PreviewPublisher {
 public:
  /// Collective. `gang` and `state` must outlive the result.
  static Result<PreviewPublisher> create(Gang& gang, const NodeState& state);

  /// Each node's first rank calls these two. Publishes the images of the previous call, and starts to
  /// collect those of `object`.
  Status update_previews(std::span<float> object);
  /// Waits for the last images and publishes them.
  Status publish_pending_previews();

 private:
  PreviewPublisher(Gang& gang, const NodeState& state);

  void sample_owned_patches(std::span<float> object) const;
  Status publish_images() const;

  Gang* gang_;
  const NodeState* state_;
  int64_t step_;  ///< The object pixels per preview pixel, in each dimension.
  FrameShape shape_;
  SharedBuffer samples_;  ///< Pairs of fixed-point real and imaginary parts.
  std::optional<Request> request_;
};

}  // namespace lockstep::ptycho
