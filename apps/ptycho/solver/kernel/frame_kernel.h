// The solver's computation for one frame.
#pragma once

#include <algorithm>
#include <memory>
#include <span>

#include "lockstep/rectangle.h"
#include "ptycho/records/input_records.h"
#include "ptycho/solver/kernel/layout.h"

namespace lockstep::ptycho {

enum class KernelKind {
  kGeneral,  ///< FFTW. Any shape and CPU.
  kAvx2,     ///< Sides without a prime factor above 13.
  kAvx512,   ///< The same shapes, and the same bits, as kAvx2.
};

/// Not thread-safe: an instance owns its scratch memory.
class FrameKernel {
 public:
  virtual ~FrameKernel() = default;

  /// Returns, for each pixel of a centred row-major frame, its index in FrameOperands::pixels.
  virtual std::vector<uint32_t> make_pixel_order() const = 0;

  /// Computes each mode's residual chi = modulus_projection(probe * object) - probe * object. Adds the
  /// quantized sum of conj(probe) * chi over the modes to `object_sums`, and conj(object) * chi to
  /// `probe_sums`.
  /// Returns the sum of (modelled amplitude - measured amplitude)^2 over the valid pixels.
  float accumulate_gradients(const FrameOperands& operands);

  /// Resizes `spectrum` and fills it with the transform of one probe mode, in an order of the kernel's
  /// choice.
  virtual void compute_spectrum(const ComplexBlock* mode, std::vector<ComplexBlock>& spectrum) = 0;
  /// Stores the mode that has `spectrum`, translated by `shift` pixels through a phase ramp.
  virtual void compute_shifted_mode(std::span<const ComplexBlock> spectrum, Position shift,
                                    ComplexBlock* mode) = 0;

 private:
  /// Stores the residuals for the measured amplitudes times `amplitude_scale` in the scratch memory.
  virtual FrameFit project_frame(const FrameOperands& operands, float amplitude_scale) = 0;
  /// Computes the outputs from those residuals.
  virtual void write_terms(const FrameOperands& operands) = 0;
};

/// Returns whether this CPU can run `kind` on frames of `shape`.
bool is_kernel_supported(KernelKind kind, FrameShape shape);
KernelKind select_fastest_kernel(FrameShape shape);
/// Requires is_kernel_supported.
std::unique_ptr<FrameKernel> make_frame_kernel(KernelKind kind, FrameShape shape, uint32_t mode_count);

/// Rounds to the nearest even integer, like the SIMD conversions. NaN becomes -limit.
inline int32_t quantize_term(float term, Quantization quantization) {
  constexpr float kRoundingOffset = 0x1.8p23f;  // Exact for limits up to 2^22.
  const float clamped =
      std::min(quantization.limit, std::max(-quantization.limit, term * quantization.scale));
  return static_cast<int32_t>(clamped + kRoundingOffset - kRoundingOffset);
}

/// Returns all real and imaginary parts of `blocks`.
template <typename Value>
std::span<Value> get_block_values(std::span<Block<Value>> blocks) {
  return {reinterpret_cast<Value*>(blocks.data()), blocks.size() * 2 * kBlockSize};
}

/// Returns element `index` of a frame's pixels. An invalid pixel is negative.
inline float get_pixel_intensity(const void* pixels, PixelType type, size_t index) {
  if (type == PixelType::kFloat32) return static_cast<const float*>(pixels)[index];
  const uint16_t count = static_cast<const uint16_t*>(pixels)[index];
  return count == kInvalidCount ? kInvalidIntensity : static_cast<float>(count);
}

/// Converts between row-major modes and consecutive modes in ProbeLayout.
std::vector<ComplexBlock> convert_to_blocks(const Probe& probe);
Probe convert_to_probe(std::span<const ComplexBlock> blocks, FrameShape shape);

/// Of the probe's mean intensity. With the solver's quantization, the object's terms of such pixels nearly
/// always round to 0.
inline constexpr float kDarkIntensityFraction = 3e-4f;

/// Returns the FrameOperands::beam_rows of `modes`. A beam includes every intensity above `dark_intensity`.
std::vector<BeamRow> find_beam_rows(std::span<const ComplexBlock> modes, FrameShape shape,
                                    float dark_intensity);

/// Returns the pixels of the frame around all blocks of FrameOperands::term_rows.
Rectangle enclose_term_rows(std::span<const BlockRange> rows, FrameShape shape);

/// Returns the real part of the inner product. The order of the additions is the same on every CPU.
double compute_inner_product(std::span<const ComplexBlock> left, std::span<const ComplexBlock> right);

/// Returns the factor for each index of a transform of `size` that translates its input by `shift`.
std::vector<Complex> make_shift_ramp(uint32_t size, double shift);

}  // namespace lockstep::ptycho
