#include "ptycho/filter/pixel_correction.h"

#include <algorithm>
#include <cmath>

#include "ptycho/solver/records/input_records.h"

namespace lockstep::ptycho {
namespace {

/// EIGER detectors also flag a defective pixel with the second largest value, which is not saturation.
template <typename Pixel>
constexpr Pixel kSmallestFlag = kMaskedPixel<Pixel> - 1;

/// Has no branches, so that the compiler vectorizes it.
[[gnu::always_inline]] inline FrameStatistics correct_counts_up_to(uint16_t limit,
                                                                   std::span<uint16_t> counts) {
  // Narrow accumulators fit more lanes into a vector, and cannot overflow within one chunk.
  constexpr size_t kChunkSize = 1 << 15;
  FrameStatistics statistics{.valid_pixel_count = counts.size()};
  for (size_t offset = 0; offset < counts.size(); offset += kChunkSize) {
    uint16_t invalid_pixel_count = 0;
    uint16_t flagged_pixel_count = 0;
    uint32_t sum = 0;
    uint64_t square_sum = 0;
    for (uint16_t& count : counts.subspan(offset, std::min(kChunkSize, counts.size() - offset))) {
      const uint16_t invalid_bits = -static_cast<uint16_t>(count > limit);
      const uint16_t value = count & ~invalid_bits;
      invalid_pixel_count -= invalid_bits;
      flagged_pixel_count += count >= kSmallestFlag<uint16_t>;
      sum += value;
      square_sum += uint32_t{value} * value;
      count |= invalid_bits;
    }
    statistics.valid_pixel_count -= invalid_pixel_count;
    statistics.saturated_pixel_count += invalid_pixel_count - flagged_pixel_count;
    statistics.sum += sum;
    statistics.square_sum += static_cast<double>(square_sum);
  }
  return statistics;
}

[[gnu::target("avx2")]] FrameStatistics correct_counts_with_avx2(uint16_t limit, std::span<uint16_t> counts) {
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

FrameStatistics correct_counts(double saturation_value, std::span<uint16_t> counts) {
  const auto limit = static_cast<uint16_t>(std::min<double>(saturation_value, kSmallestFlag<uint16_t> - 1));
  return __builtin_cpu_supports("avx2") ? correct_counts_with_avx2(limit, counts)
                                        : correct_counts_up_to(limit, counts);
}

template <typename Pixel>
FrameStatistics correct_intensities(double saturation_value, std::span<const Pixel> pixels,
                                    std::span<const float> dark_frame, std::span<float> intensities) {
  FrameStatistics statistics;
  for (size_t index = 0; index < pixels.size(); ++index) {
    const Pixel pixel = pixels[index];
    const float difference = static_cast<float>(pixel) - dark_frame[index];
    if (pixel > saturation_value || pixel >= kSmallestFlag<Pixel> || !std::isfinite(difference)) {
      statistics.saturated_pixel_count += pixel > saturation_value && pixel < kSmallestFlag<Pixel>;
      intensities[index] = kInvalidIntensity;
      continue;
    }
    const float intensity = std::max(0.0F, difference);
    intensities[index] = intensity;
    ++statistics.valid_pixel_count;
    statistics.sum += intensity;
    statistics.square_sum += double{intensity} * intensity;
    statistics.has_fractions |= intensity != std::trunc(intensity);
  }
  return statistics;
}

template FrameStatistics correct_intensities(double, std::span<const uint8_t>, std::span<const float>,
                                             std::span<float>);
template FrameStatistics correct_intensities(double, std::span<const uint16_t>, std::span<const float>,
                                             std::span<float>);
template FrameStatistics correct_intensities(double, std::span<const uint32_t>, std::span<const float>,
                                             std::span<float>);
template FrameStatistics correct_intensities(double, std::span<const float>, std::span<const float>,
                                             std::span<float>);

}  // namespace lockstep::ptycho
