#include "ptycho/solver/model/initial_probe.h"

#include <numbers>
#include <numeric>

#include "ptycho/solver/fft/fourier_transform.h"
#include "ptycho/solver/node_memory.h"

namespace lockstep::ptycho {
namespace {

/// The fixed-point value of a pixel that holds a mean frame's whole intensity.
constexpr double kMeanFrameScale = 0x1p38;
/// The intensity of each added mode, relative to the first.
constexpr double kAddedModeIntensity = 0.05;
/// The limit of the dark field, relative to the amplitude of the pixel that receives the median photon.
constexpr float kDarkFieldAmplitude = 0.2f;

/// Replaces each negative value with the mean of its left and upper neighbours.
void fill_invalid_pixels(FrameShape shape, std::span<float> values) {
  for (size_t index = 0; index < values.size(); ++index) {
    if (values[index] >= 0) continue;
    const float left = index % shape.width > 0 ? values[index - 1] : 0;
    const float above = index >= shape.width ? values[index - shape.width] : 0;
    values[index] = (left + above) / 2;
  }
}

double compute_intensity(std::span<const Complex> values) {
  double intensity = 0;
  for (const Complex value : values) intensity += std::norm(std::complex<double>(value));
  return intensity;
}

void scale_to_intensity(std::span<Complex> values, double intensity) {
  const double current_intensity = compute_intensity(values);
  if (current_intensity == 0) return;
  const double factor = std::sqrt(intensity / current_intensity);
  for (Complex& value : values) value = Complex(factor * std::complex<double>(value));
}

void subtract_projection(std::span<const Complex> basis, std::span<Complex> values) {
  const double intensity = compute_intensity(basis);
  if (intensity == 0) return;
  std::complex<double> product;
  for (size_t index = 0; index < basis.size(); ++index) product += std::conj(basis[index]) * values[index];
  const Complex coefficient(product / intensity);
  for (size_t index = 0; index < basis.size(); ++index) values[index] -= coefficient * basis[index];
}

/// Appends the first mode times the next monomial of y, x, y^2, xy, x^2 and so on, orthogonal to all modes.
void append_mode(Probe& probe) {
  uint32_t degree = 0;
  uint32_t column_exponent = probe.mode_count;
  while (column_exponent > degree) column_exponent -= ++degree;
  const auto [height, width] = probe.shape;
  std::vector<Complex> mode;
  for (size_t row = 0; row < height; ++row) {
    for (size_t column = 0; column < width; ++column) {
      const double factor = std::pow(2.0 * row / height - 1, degree - column_exponent) *
                            std::pow(2.0 * column / width - 1, column_exponent);
      mode.push_back(static_cast<float>(factor) * probe.values[mode.size()]);
    }
  }
  for (size_t index = 0; index < probe.mode_count; ++index) {
    subtract_projection(std::span(probe.values).subspan(index * mode.size(), mode.size()), mode);
  }
  scale_to_intensity(mode,
                     kAddedModeIntensity * compute_intensity(std::span(probe.values).first(mode.size())));
  probe.values.insert(probe.values.end(), mode.begin(), mode.end());
  ++probe.mode_count;
}

/// Calls `visit(amplitude, row, column, frequency)` with the indices of the transform.
template <typename Visitor>
void visit_spectrum(std::span<const float> amplitudes, FrameShape shape, Visitor visit) {
  for (uint32_t centred_row = 0; centred_row < shape.height; ++centred_row) {
    for (uint32_t centred_column = 0; centred_column < shape.width; ++centred_column) {
      const uint32_t row = get_transform_index(centred_row, shape.height);
      const uint32_t column = get_transform_index(centred_column, shape.width);
      visit(amplitudes[size_t{centred_row} * shape.width + centred_column], row, column,
            Position{get_frequency(row, shape.height), get_frequency(column, shape.width)});
    }
  }
}

/// The centroid and RMS radius of a far field, in cycles per pixel.
struct SpectrumMoments {
  Position centre;
  double radius = 0;
};

SpectrumMoments compute_moments(std::span<const float> amplitudes, FrameShape shape) {
  double total = 0;
  double square_sum = 0;
  Position sum;
  visit_spectrum(amplitudes, shape, [&](double amplitude, uint32_t, uint32_t, Position frequency) {
    const double intensity = amplitude * amplitude;
    total += intensity;
    sum = {sum.row + intensity * frequency.row, sum.column + intensity * frequency.column};
    square_sum += intensity * (frequency.row * frequency.row + frequency.column * frequency.column);
  });
  const Position centre{sum.row / total, sum.column / total};
  return {centre, std::sqrt(std::max(
                      0.0, square_sum / total - centre.row * centre.row - centre.column * centre.column))};
}

}  // namespace

Result<std::vector<float>> compute_mean_amplitudes(Communicator& communicator, const NodeFrames& frames) {
  const ScanSummary& scan = frames.scan;
  const size_t pixel_count = scan.frame_shape.pixel_count();
  LOCKSTEP_ASSIGN_OR_RETURN(const SharedBuffer buffer,
                            communicator.allocate_node_buffer(2 * pixel_count * sizeof(int64_t)));
  const std::span<int64_t> sums = buffer.as_span<int64_t>().first(pixel_count);
  const std::span<int64_t> valid_counts = buffer.as_span<int64_t>().subspan(pixel_count);
  // The sums are row-major, because the kernel's pixel order depends on the node's CPU.
  const std::vector<uint32_t> pixel_order =
      make_frame_kernel(frames.kernel_kind, scan.frame_shape, 1)->make_pixel_order();
  const double scale = kMeanFrameScale / scan.mean_frame_intensity;
  const IndexRange part =
      get_equal_part(pixel_count, communicator.local_rank(), communicator.local_rank_count());
  for (size_t frame = 0; frame < frames.positions.size(); ++frame) {
    const std::byte* pixels = frames.get_pixels(frame);
    for (size_t index = part.begin; index < part.end; ++index) {
      const float intensity = get_pixel_intensity(pixels, scan.pixel_type, pixel_order[index]);
      if (intensity < 0) continue;
      sums[index] += static_cast<int64_t>(intensity * scale);
      ++valid_counts[index];
    }
  }
  LOCKSTEP_RETURN_IF_ERROR(communicator.start_node_allreduce(buffer.as_span<int64_t>()).wait());

  std::vector<float> amplitudes;
  for (size_t index = 0; index < pixel_count; ++index) {
    const bool is_valid = valid_counts[index] > 0;
    amplitudes.push_back(is_valid ? static_cast<float>(std::sqrt(sums[index] / scale / valid_counts[index]))
                                  : -1);
  }
  fill_invalid_pixels(scan.frame_shape, amplitudes);
  return amplitudes;
}

Probe estimate_probe(std::span<const float> mean_amplitudes, FrameShape shape, double normalized_defocus) {
  const Position axis = compute_moments(mean_amplitudes, shape).centre;
  const Position centre{std::floor(shape.height / 2.0), std::floor(shape.width / 2.0)};
  FourierTransform transform(shape);
  visit_spectrum(mean_amplitudes, shape,
                 [&](double amplitude, uint32_t row, uint32_t column, Position frequency) {
                   const double translation = frequency.row * centre.row + frequency.column * centre.column;
                   const double propagation =
                       normalized_defocus / 2 *
                       (std::pow(frequency.row - axis.row, 2) + std::pow(frequency.column - axis.column, 2));
                   transform.get_row(row)[column] =
                       Complex(std::polar(amplitude, -2 * std::numbers::pi * (translation + propagation)));
                 });
  transform.transform_backward();
  Probe probe{1, shape};
  for (size_t row = 0; row < shape.height; ++row)
    std::ranges::copy(transform.get_row(row), std::back_inserter(probe.values));
  return probe;
}

std::vector<float> remove_dark_field(std::span<const float> mean_amplitudes) {
  std::vector<float> amplitudes(mean_amplitudes.begin(), mean_amplitudes.end());
  std::ranges::sort(amplitudes);
  std::vector<double> cumulative_intensities(amplitudes.size());
  std::transform_inclusive_scan(amplitudes.begin(), amplitudes.end(), cumulative_intensities.begin(),
                                std::plus(), [](double amplitude) { return amplitude * amplitude; });
  const auto median = std::ranges::lower_bound(cumulative_intensities, cumulative_intensities.back() / 2);
  const float threshold = kDarkFieldAmplitude * amplitudes[median - cumulative_intensities.begin()];
  std::ranges::replace_copy_if(
      mean_amplitudes, amplitudes.begin(), [&](float amplitude) { return amplitude < threshold; }, 0.0f);
  return amplitudes;
}

double compute_rms_frequency(std::span<const float> mean_amplitudes, FrameShape shape) {
  return std::max(compute_moments(mean_amplitudes, shape).radius, 1.0 / std::min(shape.height, shape.width));
}

Result<Probe> prepare_probe(Probe probe, uint32_t mode_count, double intensity) {
  probe.mode_count = std::min(probe.mode_count, mode_count);
  probe.values.resize(probe.mode_count * probe.shape.pixel_count());
  if (const double total = compute_intensity(probe.values); !std::isnormal(total)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the initial probe's total intensity is {}, expected a positive, finite value", total);
  }
  scale_to_intensity(probe.values, intensity);
  while (probe.mode_count < mode_count) append_mode(probe);
  scale_to_intensity(probe.values, intensity);
  return probe;
}

}  // namespace lockstep::ptycho
