// The values with which detectors and file writers mark an invalid pixel (docs/input-formats.md).
#pragma once

#include <cmath>
#include <cstdint>
#include <limits>
#include <span>

namespace lockstep::ptycho {

/// The flag that Lockstep itself writes.
template <typename Pixel>
inline constexpr Pixel kMaskedPixel = std::numeric_limits<Pixel>::max();

/// EIGER detectors flag a gap with the largest value of their integer type, and a defect with the next one.
template <typename Integer>
inline constexpr Integer kSmallestFlag = kMaskedPixel<Integer> - 1;

/// Returns whether `pixel` is a flag of the type `Integer` that was converted to `Pixel`. The flags of a type
/// are its two largest values and, if it is signed, its smallest.
template <typename Integer, typename Pixel>
constexpr bool is_flag_of(Pixel pixel) {
  using Common = std::conditional_t<std::is_floating_point_v<Pixel>, Pixel, int64_t>;
  const auto value = static_cast<Common>(pixel);
  return value == static_cast<Common>(kSmallestFlag<Integer>) ||
         value == static_cast<Common>(kMaskedPixel<Integer>) ||
         (std::is_signed_v<Integer> && value == static_cast<Common>(std::numeric_limits<Integer>::min()));
}

/// No detector counts to the flags of a 32-bit type, so they remain flags in every other type.
template <typename Pixel>
bool is_flag(Pixel pixel) {
  if (is_flag_of<int32_t>(pixel) || is_flag_of<uint32_t>(pixel)) return true;
  if constexpr (std::is_floating_point_v<Pixel>) {
    // Includes NaN, the infinities and the flags of 64-bit types.
    return !(std::abs(pixel) < static_cast<Pixel>(kSmallestFlag<int64_t>));
  } else {
    return is_flag_of<Pixel>(pixel);
  }
}

/// Replaces the negative pixels of one frame with kMaskedPixel if nearly all of them are -1 or -2, with which
/// PILATUS detectors mark gaps and defects. Otherwise they are the noise of a subtracted background.
template <typename Pixel>
void mask_negative_flags(std::span<Pixel> pixels) {
  constexpr size_t kFlagsPerOtherValue = 16;
  size_t flag_count = 0;
  size_t other_count = 0;
  for (const Pixel pixel : pixels) {
    if (pixel < 0 && !is_flag(pixel)) ++(pixel == -1 || pixel == -2 ? flag_count : other_count);
  }
  if (flag_count <= kFlagsPerOtherValue * other_count) return;
  for (Pixel& pixel : pixels) {
    if (pixel < 0) pixel = kMaskedPixel<Pixel>;
  }
}

}  // namespace lockstep::ptycho
