// Converts detector pixels to the solver's counts or intensities, and measures them in the same pass.
#pragma once

#include <cstdint>
#include <limits>
#include <span>

namespace lockstep::ptycho {

/// The value of a masked detector pixel.
template <typename Pixel>
inline constexpr Pixel kMaskedPixel = std::numeric_limits<Pixel>::max();

/// All fields but `saturated_pixel_count` describe the valid pixels after the correction.
struct FrameStatistics {
  uint64_t valid_pixel_count = 0;
  uint64_t saturated_pixel_count = 0;
  double sum = 0;
  double square_sum = 0;
  bool has_fractions = false;
};

/// Copies `wide_counts` to `counts` with their flags. Returns false if a count does not fit.
bool narrow_counts(std::span<const uint32_t> wide_counts, std::span<uint16_t> counts);

/// Replaces each flag and each count above `saturation_value` with kInvalidCount.
FrameStatistics correct_counts(double saturation_value, std::span<uint16_t> counts);

/// Writes max(pixel - dark, 0) to `intensities`, or kInvalidIntensity for a masked, saturated or non-finite
/// pixel. `Pixel` is uint8_t, uint16_t, uint32_t or float.
template <typename Pixel>
FrameStatistics correct_intensities(double saturation_value, std::span<const Pixel> pixels,
                                    std::span<const float> dark_frame, std::span<float> intensities);

}  // namespace lockstep::ptycho
