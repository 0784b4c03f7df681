// Converts detector pixels to the solver's counts or intensities, and measures them in the same pass.
#pragma once

#include <cstdint>
#include <span>

#include "ptycho/formats/invalid_pixels.h"

namespace lockstep::ptycho {

struct PixelTotals {
  uint64_t saturated_pixel_count = 0;  ///< Above the saturation value, and not a flag.
  double sum = 0;                      ///< Of the valid pixels after the correction.
};

/// Copies `wide_counts` to `counts` with their flags. Returns false if a count does not fit.
bool narrow_counts(std::span<const uint32_t> wide_counts, std::span<uint16_t> counts);

/// Replaces each flag and each count above `saturation_value` with kInvalidCount.
PixelTotals correct_counts(double saturation_value, std::span<uint16_t> counts);

/// Writes max(pixel - dark, 0) to `intensities`, or kInvalidIntensity for a masked, saturated or non-finite
/// pixel. `Pixel` is uint8_t, uint16_t, uint32_t or float.
template <typename Pixel>
PixelTotals correct_intensities(double saturation_value, std::span<const Pixel> pixels,
                                std::span<const float> dark_frame, std::span<float> intensities);

}  // namespace lockstep::ptycho
