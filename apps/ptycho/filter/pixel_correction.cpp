#include "ptycho/filter/pixel_correction.h"

#include <algorithm>
#include <cmath>

#include "ptycho/records/input_records.h"

namespace lockstep::ptycho {
namespace {

/// Has no branches, so that the compiler vectorizes it.
[[gnu::always_inline]] inline PixelTotals correct_counts_up_to(uint16_t limit, std::span<uint16_t> counts) {
  // Narrow accumulators fit more lanes into a vector, and cannot overflow within one chunk.
  constexpr size_t kChunkSize = 1 << 15;
  PixelTotals totals;
  for (size_t offset = 0; offset < counts.size(); offset += kChunkSize) {
    uint16_t invalid_pixel_count = 0;
    uint16_t flagged_pixel_count = 0;
    uint32_t sum = 0;
    for (uint16_t& count : counts.subspan(offset, std::min(kChunkSize, counts.size() - offset))) {
      const uint16_t invalid_bits = -static_cast<uint16_t>(count > limit);
      const uint16_t value = count & ~invalid_bits;
      invalid_pixel_count -= invalid_bits;
      flagged_pixel_count += count >= kSmallestFlag<uint16_t>;
      sum += value;
      count |= invalid_bits;
    }
    totals.saturated_pixel_count += invalid_pixel_count - flagged_pixel_count;
    totals.sum += sum;
  }
  return totals;
}

[[gnu::target("avx2")]] PixelTotals correct_counts_with_avx2(uint16_t limit, std::span<uint16_t> counts) {
  return correct_counts_up_to(limit, counts);
}

}  // namespace

bool narrow_counts(std::span<const uint32_t> wide_counts, std::span<uint16_t> counts) {
  // The addition wraps both flags around to 0 and 1, and carries every count that would become a flag.
  uint32_t all_bits = 0;
  for (size_t index = 0; index < counts.size(); ++index) {
    all_bits |= wide_counts[index] + 2;
    counts[index] = static_cast<uint16_t>(wide_counts[index]);
  }
  return all_bits <= UINT16_MAX;
}

PixelTotals correct_counts(double saturation_value, std::span<uint16_t> counts) {
  const auto limit = static_cast<uint16_t>(std::min<double>(saturation_value, kSmallestFlag<uint16_t> - 1));
  return __builtin_cpu_supports("avx2") ? correct_counts_with_avx2(limit, counts)
                                        : correct_counts_up_to(limit, counts);
}

template <typename Pixel>
PixelTotals correct_intensities(double saturation_value, std::span<const Pixel> pixels,
                                std::span<const float> dark_frame, std::span<float> intensities) {
  PixelTotals totals;
  for (size_t index = 0; index < pixels.size(); ++index) {
    const Pixel pixel = pixels[index];
    const float difference = static_cast<float>(pixel) - dark_frame[index];
    if (pixel > saturation_value || is_flag(pixel) || !std::isfinite(difference)) {
      totals.saturated_pixel_count += pixel > saturation_value && !is_flag(pixel);
      intensities[index] = kInvalidIntensity;
      continue;
    }
    const float intensity = std::max(0.0F, difference);
    intensities[index] = intensity;
    totals.sum += intensity;
  }
  return totals;
}

template PixelTotals correct_intensities(double, std::span<const uint8_t>, std::span<const float>,
                                         std::span<float>);
template PixelTotals correct_intensities(double, std::span<const uint16_t>, std::span<const float>,
                                         std::span<float>);
template PixelTotals correct_intensities(double, std::span<const uint32_t>, std::span<const float>,
                                         std::span<float>);
template PixelTotals correct_intensities(double, std::span<const float>, std::span<const float>,
                                         std::span<float>);

}  // namespace lockstep::ptycho
