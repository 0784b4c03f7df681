#include "ptycho/solver/kernel/subpixel_kernel.h"

#include <utility>

#include "utilities/vector_clones.h"

namespace lockstep::ptycho {
namespace {

LOCKSTEP_VECTOR_CLONES void add_rounded_terms(std::span<const float> terms, float limit, int32_t* sums) {
  for (size_t index = 0; index < terms.size(); ++index)
    sums[index] += quantize_term(terms[index], {1, limit});
}

}  // namespace

void SubpixelKernel::set_probe(std::span<const ComplexBlock> modes, uint32_t mode_count) {
  spectra_.resize(mode_count);
  shifted_modes_.resize(modes.size());
  for (size_t mode = 0; mode < mode_count; ++mode) {
    kernel_->compute_spectrum(&modes[mode * get_mode_block_count()], spectra_[mode]);
  }
}

std::span<const ComplexBlock> SubpixelKernel::shift_probe(Position shift) {
  for (size_t mode = 0; mode < spectra_.size(); ++mode) {
    kernel_->compute_shifted_mode(spectra_[mode], shift, &shifted_modes_[mode * get_mode_block_count()]);
  }
  return shifted_modes_;
}

float SubpixelKernel::accumulate_gradients(Position shift, FrameOperands operands) {
  operands.probe = shift_probe(shift).data();
  SumBlock* const sums = std::exchange(operands.probe_sums, nullptr);
  if (sums != nullptr && operands.probe_terms == nullptr) operands.probe_terms = shifted_modes_.data();
  const float error = kernel_->accumulate_gradients(operands);
  if (operands.probe_terms == nullptr) return error;
  const size_t block_count = get_mode_block_count();
  for (size_t first_block = 0; first_block < shifted_modes_.size(); first_block += block_count) {
    const std::span terms(operands.probe_terms + first_block, block_count);
    kernel_->compute_spectrum(terms.data(), term_spectrum_);
    kernel_->compute_shifted_mode(term_spectrum_, {-shift.row, -shift.column}, terms.data());
    if (sums == nullptr) continue;
    add_rounded_terms(get_block_values(terms), operands.probe_quantization.limit,
                      get_block_values(std::span(sums + first_block, block_count)).data());
  }
  return error;
}

}  // namespace lockstep::ptycho
