#include "ptycho/solver/model/propagation.h"

#include <algorithm>
#include <array>
#include <future>
#include <numbers>

#include "ptycho/solver/fft/fourier_transform.h"

namespace lockstep::ptycho {
namespace {

using std::numbers::pi;

void compute_far_field(std::span<const Complex> values, FourierTransform& transform) {
  const auto [height, width] = transform.get_shape();
  for (size_t row = 0; row < height; ++row)
    std::ranges::copy(values.subspan(row * width, width), transform.get_row(row).begin());
  transform.transform_forward();
}

/// Returns the factor of each frequency of one axis, including the normalization of the transforms.
std::vector<Complex> make_transfer_function(uint32_t size, double distance) {
  std::vector<Complex> factors;
  for (uint32_t index = 0; index < size; ++index)
    factors.emplace_back(std::polar(1.0 / size, -pi * distance * std::pow(get_frequency(index, size), 2)));
  return factors;
}

struct Ray {
  double weight = 0;
  double offset = 0;
};

/// The phase difference between adjacent values of the far field, along an axis of `size`, is a ray's offset.
Ray measure_ray(Complex value, Complex next_value, uint32_t size) {
  const std::complex<double> difference =
      -std::complex<double>(value) * std::conj(std::complex<double>(next_value));
  return {std::abs(difference), std::arg(difference) * size / (2 * pi)};
}

/// A weighted regression of the rays' offsets from the frame's centre along one axis on their frequencies.
struct RaySums {
  double weight = 0;
  double frequency = 0;
  double offset = 0;
  double square_frequency = 0;
  double product = 0;

  void add_ray(Ray ray, double ray_frequency) {
    const auto [ray_weight, ray_offset] = ray;
    weight += ray_weight;
    frequency += ray_weight * ray_frequency;
    offset += ray_weight * ray_offset;
    square_frequency += ray_weight * ray_frequency * ray_frequency;
    product += ray_weight * ray_frequency * ray_offset;
  }

  double get_covariance() const { return weight > 0 ? product - frequency * offset / weight : 0; }
};

/// Element [i][j] has the offsets along axis i and the frequencies of axis j. Axis 0 is that of the rows.
std::array<std::array<RaySums, 2>, 2> sum_rays(const Probe& probe) {
  const auto [height, width] = probe.shape;
  FourierTransform transform(probe.shape);
  std::array<std::array<RaySums, 2>, 2> axes;
  for (size_t mode = 0; mode < probe.mode_count; ++mode) {
    compute_far_field(std::span(probe.values).subspan(mode * probe.shape.pixel_count()), transform);
    for (uint32_t row = 0; row < height; ++row) {
      for (uint32_t column = 0; column < width; ++column) {
        const Complex value = transform.get_row(row)[column];
        const std::array rays{measure_ray(value, transform.get_row((row + 1) % height)[column], height),
                              measure_ray(value, transform.get_row(row)[(column + 1) % width], width)};
        for (const size_t axis : {0, 1}) {
          axes[axis][0].add_ray(rays[axis], get_frequency(row, height));
          axes[axis][1].add_ray(rays[axis], get_frequency(column, width));
        }
      }
    }
  }
  return axes;
}

/// The symmetric matrix of the covariances of the rays' offsets and frequencies.
struct Curvature {
  double row = 0;
  double column = 0;
  double cross = 0;

  /// Returns the number of principal axes along which the beam diverges.
  int count_diverging_axes() const { return row * column < cross * cross ? 1 : row + column > 0 ? 2 : 0; }
};

Curvature measure_curvature(const Probe& probe) {
  const auto [row, column] = sum_rays(probe);
  return {row[0].get_covariance(), column[1].get_covariance(),
          (row[1].get_covariance() + column[0].get_covariance()) / 2};
}

}  // namespace

void propagate_wave(FrameShape shape, double distance, std::span<Complex> values) {
  FourierTransform transform(shape);
  compute_far_field(values, transform);
  const std::vector<Complex> row_factors = make_transfer_function(shape.height, distance);
  const std::vector<Complex> column_factors = make_transfer_function(shape.width, distance);
  for (size_t row = 0; row < shape.height; ++row) {
    const std::span<Complex> spectrum = transform.get_row(row);
    std::ranges::transform(spectrum, column_factors, spectrum.begin(), [&](Complex value, Complex factor) {
      return multiply_finite(value, multiply_finite(factor, row_factors[row]));
    });
  }
  transform.transform_backward();
  for (size_t row = 0; row < shape.height; ++row)
    std::ranges::copy(transform.get_row(row), &values[row * shape.width]);
}

Probe propagate_probe(Probe probe, double distance) {
  const size_t pixel_count = probe.shape.pixel_count();
  for (size_t mode = 0; mode < probe.mode_count; ++mode)
    propagate_wave(probe.shape, distance, std::span(probe.values).subspan(mode * pixel_count, pixel_count));
  return probe;
}

bool has_reversed_curvature(const Probe& probe, const Probe& reference) {
  // The whole gang waits for this after the last round.
  std::future<Curvature> expected = std::async(std::launch::async, measure_curvature, std::cref(reference));
  const Curvature curvature = measure_curvature(probe);
  return curvature.count_diverging_axes() != expected.get().count_diverging_axes();
}

double measure_defocus(const Probe& probe) {
  double covariance = 0;
  double variance = 0;
  const auto [row, column] = sum_rays(probe);
  for (const RaySums& sums : {row[0], column[1]}) {
    if (sums.weight == 0) continue;
    covariance += sums.get_covariance();
    variance += sums.square_frequency - sums.frequency * sums.frequency / sums.weight;
  }
  return variance > 0 ? covariance / variance : 0;
}

Probe make_twin_probe(const Probe& probe) {
  const auto [height, width] = probe.shape;
  const auto reflect_index = [](size_t index, size_t size) { return (size / 2 * 2 + size - index) % size; };
  Probe twin{probe.mode_count, probe.shape};
  for (size_t mode = 0; mode < probe.mode_count; ++mode) {
    for (size_t row = 0; row < height; ++row) {
      const Complex* values = &probe.values[(mode * height + reflect_index(row, height)) * width];
      for (size_t column = 0; column < width; ++column)
        twin.values.push_back(std::conj(values[reflect_index(column, width)]));
    }
  }
  return twin;
}

bool resembles_twin_probe(const Probe& probe) {
  constexpr double kMinimumOverlap = 0.8;
  const Probe twin = make_twin_probe(probe);
  std::complex<double> overlap;
  double intensity = 0;
  for (size_t index = 0; index < probe.shape.pixel_count(); ++index) {
    overlap += multiply_finite(probe.values[index], std::conj(twin.values[index]));
    intensity += std::norm(probe.values[index]);
  }
  return std::abs(overlap) > kMinimumOverlap * intensity;
}

}  // namespace lockstep::ptycho
