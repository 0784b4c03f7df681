// The result file's model of a position between pixels: a Fourier shift of the probe.
#pragma once

#include "ptycho/solver/kernel/frame_kernel.h"

namespace lockstep::ptycho {

/// Keeps the probe's spectrum, so that a shift needs one transform per mode. Not thread-safe.
class ProbeShifter {
 public:
  /// `kernel` must outlive this object.
  explicit ProbeShifter(FrameKernel& kernel) : kernel_(&kernel) {}

  void set_probe(std::span<const ComplexBlock> modes, uint32_t mode_count);
  /// Returns the probe's modes, translated by `shift` pixels. They are valid until the next call of any
  /// method.
  std::span<const ComplexBlock> shift_probe(Position shift);

 private:
  size_t get_mode_block_count() const { return shifted_modes_.size() / spectra_.size(); }

  FrameKernel* kernel_;
  std::vector<std::vector<ComplexBlock>> spectra_;  ///< Of each mode.
  std::vector<ComplexBlock> shifted_modes_;
};

}  // namespace lockstep::ptycho
