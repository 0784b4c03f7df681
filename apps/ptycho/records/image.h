// Frame shapes, scan positions and complex images.
#pragma once

#include <complex>
#include <cstdint>
#include <vector>

namespace lockstep::ptycho {

using Complex = std::complex<float>;

/// Returns `left` * `right` without operator*'s handling of infinities, which costs a branch per product.
inline Complex multiply_finite(Complex left, Complex right) {
  return {left.real() * right.real() - left.imag() * right.imag(),
          left.real() * right.imag() + left.imag() * right.real()};
}

inline constexpr uint32_t kMaximumFrameSide = 4096;
inline constexpr uint32_t kMaximumProbeModeCount = 16;
inline constexpr uint64_t kMaximumObjectPixelCount = uint64_t{1} << 30;

struct FrameShape {
  uint32_t height = 0;
  uint32_t width = 0;

  size_t pixel_count() const { return size_t{height} * width; }

  friend bool operator==(const FrameShape&, const FrameShape&) = default;
};

/// A frame's top-left corner, in object pixels.
struct Position {
  double row = 0;
  double column = 0;

  friend bool operator==(const Position&, const Position&) = default;
};

struct ComplexImage {
  uint32_t height = 0;
  uint32_t width = 0;
  std::vector<Complex> values;  ///< Row-major.

  friend bool operator==(const ComplexImage&, const ComplexImage&) = default;
};

struct Probe {
  uint32_t mode_count = 0;
  FrameShape shape;
  std::vector<Complex> values;  ///< (mode, row, column), with the beam at the frame's centre.

  friend bool operator==(const Probe&, const Probe&) = default;
};

/// Returns the row-major intensity, summed over the modes.
inline std::vector<float> compute_probe_intensity(const Probe& probe) {
  std::vector<float> intensity(probe.shape.pixel_count());
  for (size_t index = 0; index < probe.values.size(); ++index)
    intensity[index % intensity.size()] += std::norm(probe.values[index]);
  return intensity;
}

}  // namespace lockstep::ptycho
