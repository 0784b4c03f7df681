#include "ptycho/solver/kernel/probe_shifter.h"

namespace lockstep::ptycho {

void ProbeShifter::set_probe(std::span<const ComplexBlock> modes, uint32_t mode_count) {
  spectra_.resize(mode_count);
  shifted_modes_.resize(modes.size());
  for (size_t mode = 0; mode < mode_count; ++mode) {
    kernel_->compute_spectrum(&modes[mode * get_mode_block_count()], spectra_[mode]);
  }
}

std::span<const ComplexBlock> ProbeShifter::shift_probe(Position shift) {
  for (size_t mode = 0; mode < spectra_.size(); ++mode) {
    kernel_->compute_shifted_mode(spectra_[mode], shift, &shifted_modes_[mode * get_mode_block_count()]);
  }
  return shifted_modes_;
}

}  // namespace lockstep::ptycho
