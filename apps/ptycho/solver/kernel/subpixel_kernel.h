// The solver's computation for one frame whose position is between pixels.
#pragma once

#include "ptycho/solver/kernel/frame_kernel.h"

namespace lockstep::ptycho {

/// Keeps the probe's spectrum, so that a frame needs one more transform per mode than at a whole position.
/// Its probe terms need another two. Not thread-safe.
class SubpixelKernel {
 public:
  /// `kernel` must outlive this object.
  explicit SubpixelKernel(FrameKernel& kernel) : kernel_(&kernel) {}

  /// Sets the probe of the following frames.
  void set_probe(std::span<const ComplexBlock> modes, uint32_t mode_count);
  /// Returns the probe's modes, translated by `shift` pixels. They are valid until the next call of any
  /// method.
  std::span<const ComplexBlock> shift_probe(Position shift);

  /// Like FrameKernel::accumulate_gradients, with shift_probe(`shift`) in place of `operands.probe`. The
  /// probe's terms are translated back before they are quantized.
  float accumulate_gradients(Position shift, FrameOperands operands);

 private:
  size_t get_mode_block_count() const { return shifted_modes_.size() / spectra_.size(); }

  FrameKernel* kernel_;
  std::vector<std::vector<ComplexBlock>> spectra_;  ///< Of each mode.
  // Scratch memory.
  std::vector<ComplexBlock> shifted_modes_;
  std::vector<ComplexBlock> term_spectrum_;
};

}  // namespace lockstep::ptycho
