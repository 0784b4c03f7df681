#include "ptycho/simulation/simulator.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "ptycho/simulation/random_generator.h"
#include "ptycho/solver/fft/fourier_transform.h"

namespace lockstep::ptycho {
namespace {

constexpr double kPhaseSmoothingSigmaPixels = 3;
constexpr double kPhaseRmsRadians = 0.4;
constexpr double kProbeRadiusSquared = 800;
constexpr double kProbeCurvature = 0.012;
constexpr double kInitialCurvatureFactor = 0.9;
/// The largest jitter of a position, as a fraction of the raster step.
constexpr double kJitterFraction = 0.3;
/// The fraction of a spiral's area that holds half of its frames.
constexpr double kDenseAreaFraction = 0.1;
constexpr double kMaximumProbeScale = 100;
constexpr uint64_t kMaximumFrameCount = 100'000'000;
constexpr uint32_t kMaximumImageSide = 16384;
constexpr double kMaximumMeanCount = 1e9;
constexpr int kDefectKindCount = 4;

enum RandomStream : uint64_t { kObjectStream, kPositionStream, kMaskStream, kDefectStream, kPhotonStream };

Status validate_range(std::string_view name, double value, double minimum, double maximum) {
  if (value >= minimum && value <= maximum) return {};
  return make_error(ErrorCode::kInvalidArgument, "{} {} is outside the range {} to {}", name, value, minimum,
                    maximum);
}

Status validate_options(const SimulationOptions& options) {
  const auto [height, width] = options.detector_shape;
  LOCKSTEP_RETURN_IF_ERROR(validate_range("frame_count", options.frame_count, 1, kMaximumFrameCount));
  LOCKSTEP_RETURN_IF_ERROR(validate_range("detector height", height, 1, kMaximumImageSide));
  LOCKSTEP_RETURN_IF_ERROR(validate_range("detector width", width, 1, kMaximumImageSide));
  LOCKSTEP_RETURN_IF_ERROR(
      validate_range("probe_size", options.probe_size, 1, std::min({height, width, kMaximumFrameSide})));
  LOCKSTEP_RETURN_IF_ERROR(
      validate_range("object_size", options.object_size, options.probe_size, kMaximumImageSide));
  if (options.object_height) {
    if (options.object != SimulatedObject::kNoise || options.pattern != ScanPattern::kRaster)
      return {ErrorCode::kInvalidArgument, "object_height needs a raster over the noise object"};
    LOCKSTEP_RETURN_IF_ERROR(
        validate_range("object_height", *options.object_height, options.probe_size,
                       std::floor(static_cast<double>(kMaximumObjectPixelCount) / options.object_size)));
  }
  LOCKSTEP_RETURN_IF_ERROR(validate_range("signal_count", options.signal_count, 0, kMaximumMeanCount));
  LOCKSTEP_RETURN_IF_ERROR(
      validate_range("background_count", options.background_count, 0, kMaximumMeanCount));
  LOCKSTEP_RETURN_IF_ERROR(
      validate_range("defect_fraction", options.defect_fraction, 0, 1.0 / kDefectKindCount));
  LOCKSTEP_RETURN_IF_ERROR(
      validate_range("probe_scale", options.probe_scale, 1 / kMaximumProbeScale, kMaximumProbeScale));
  return validate_range("masked_pixel_fraction", options.masked_pixel_fraction, 0, 1);
}

/// Returns normal noise of `height` x `size`, convolved with a Gaussian.
std::vector<float> make_smooth_noise(uint64_t seed, size_t height, size_t size) {
  constexpr int kRadius = static_cast<int>(4 * kPhaseSmoothingSigmaPixels);
  constexpr size_t kBlockSize = 16;
  const size_t padded_size = size + 2 * kRadius;
  std::vector<float> values(padded_size * (height + 2 * kRadius + 1) + 2 * kBlockSize);
  RandomGenerator random(seed, kObjectStream);
  for (float& value : values) value = static_cast<float>(random.draw_normal());
  std::vector<float> weights;
  for (int offset = -kRadius; offset <= kRadius; ++offset) {
    weights.push_back(static_cast<float>(std::exp(-0.5 * std::pow(offset / kPhaseSmoothingSigmaPixels, 2))));
  }
  // Each output depends only on later elements, so both passes work in place.
  for (const size_t stride : {padded_size, size_t{1}}) {
    for (size_t start = 0; start < height * padded_size; start += kBlockSize) {
      float sums[kBlockSize] = {};
      for (size_t tap = 0; tap < weights.size(); ++tap) {
        const float* input = &values[start + tap * stride];
        for (size_t index = 0; index < kBlockSize; ++index) sums[index] += weights[tap] * input[index];
      }
      std::ranges::copy(sums, &values[start]);
    }
  }
  for (size_t row = 1; row < height; ++row)
    std::copy_n(&values[row * padded_size], size, &values[row * size]);
  values.resize(height * size);
  return values;
}

ComplexImage make_noise_object(const SimulationOptions& options) {
  const uint32_t height = options.object_height.value_or(options.object_size);
  const std::vector<float> noise = make_smooth_noise(options.seed, height, options.object_size);
  double square_sum = 0;
  for (const float value : noise) square_sum += value * value;
  const auto scale = static_cast<float>(kPhaseRmsRadians / std::sqrt(square_sum / noise.size()));
  ComplexImage object{height, options.object_size, std::vector<Complex>(noise.size())};
  std::ranges::transform(noise, object.values.begin(),
                         [&](float value) { return std::polar(1.0f, scale * value); });
  return object;
}

/// Returns spokes in concentric rings that shift the phase and absorb, with edges about one pixel wide.
ComplexImage make_siemens_star(uint32_t size) {
  constexpr double kSpokeCount = 36;
  constexpr double kRingCount = 3;
  constexpr double kGapHalfWidthPixels = 2;
  constexpr double kSpokePhaseRadians = -0.8;
  constexpr double kSpokeAbsorption = 0.1;
  const double outer_radius = 0.4 * size;
  ComplexImage object{size, size, {}};
  for (uint32_t row = 0; row < size; ++row) {
    for (uint32_t column = 0; column < size; ++column) {
      const std::complex<double> point(column - size / 2.0, row - size / 2.0);
      const double radius = std::abs(point);
      // In pixels, and positive inside a spoke.
      const double edge_distance =
          std::min({radius * std::sin(kSpokeCount * std::arg(point)) / kSpokeCount,
                    std::abs(std::remainder(radius, outer_radius / kRingCount)) - kGapHalfWidthPixels,
                    outer_radius - radius});
      const double thickness = std::clamp(edge_distance + 0.5, 0.0, 1.0);
      object.values.emplace_back(
          std::polar(1 - kSpokeAbsorption * thickness, kSpokePhaseRadians * thickness));
    }
  }
  return object;
}

Probe make_probe(const SimulationOptions& options, double curvature) {
  const uint32_t size = options.probe_size;
  const double centre = std::floor(size / 2.0);
  Probe probe{1, {size, size}, {}};
  double power = 0;
  for (uint32_t row = 0; row < size; ++row) {
    for (uint32_t column = 0; column < size; ++column) {
      const double radius_squared =
          (std::pow(row - centre, 2) + std::pow(column - centre, 2)) / std::pow(options.probe_scale, 2);
      const auto value = std::polar(std::exp(-radius_squared / kProbeRadiusSquared),
                                    curvature * options.probe_phase_scale * radius_squared);
      probe.values.emplace_back(value);
      power += std::norm(value);
    }
  }
  for (Complex& value : probe.values) value *= static_cast<float>(std::sqrt(options.signal_count / power));
  return probe;
}

/// The raster's lines have equal frame counts, up to rounding, so that it fills the object. Positions are
/// clamped to the object, which therefore is the bounding box of the frames.
std::vector<Position> make_raster_positions(const SimulationOptions& options) {
  const double width = options.object_size - options.probe_size;
  const double height = options.object_height.value_or(options.object_size) - options.probe_size;
  const double aspect_ratio = options.object_height ? height / std::max(width, 1.0) : 1;
  const auto line_count =
      std::clamp<uint64_t>(std::llround(std::sqrt(static_cast<double>(options.frame_count) * aspect_ratio)),
                           1, options.frame_count);
  RandomGenerator random(options.position_seed.value_or(options.seed), kPositionStream);
  const auto draw_coordinate = [&](uint64_t index, uint64_t count, double extent) {
    const double jitter = kJitterFraction * (2 * random.draw_uniform() - 1);
    return std::clamp(std::round((index + jitter) * extent / std::max<uint64_t>(count - 1, 1)), 0.0, extent);
  };
  std::vector<Position> positions;
  for (uint64_t line = 0; line < line_count; ++line) {
    const uint64_t count = options.frame_count * (line + 1) / line_count - positions.size();
    for (uint64_t index = 0; index < count; ++index) {
      positions.push_back({draw_coordinate(line, line_count, height), draw_coordinate(index, count, width)});
    }
  }
  return positions;
}

/// The spiral continues into the object's corners, without the positions that lie outside the object.
std::vector<Position> make_spiral_positions(const SimulationOptions& options) {
  constexpr double kGoldenAngle = 2 * std::numbers::pi * (2 - std::numbers::phi);
  constexpr double kCircumscribedArea = std::numbers::pi / 2;
  const double extent = options.object_size - options.probe_size;
  const double first_angle =
      2 * std::numbers::pi *
      RandomGenerator(options.position_seed.value_or(options.seed), kPositionStream).draw_uniform();
  std::vector<Position> positions;
  // The number of positions inside the object is only approximately proportional to `density`.
  for (auto density = static_cast<double>(options.frame_count); positions.size() < options.frame_count;
       density *= 1.001) {
    positions.clear();
    for (double area = 0, angle = first_angle;
         area < kCircumscribedArea && positions.size() < options.frame_count; angle += kGoldenAngle) {
      const std::complex<double> point = std::polar(std::sqrt(area / std::numbers::pi), angle);
      if (std::max(std::abs(point.real()), std::abs(point.imag())) <= 0.5) {
        positions.push_back(
            {std::round((0.5 + point.imag()) * extent), std::round((0.5 + point.real()) * extent)});
      }
      area += 2 * (area < kDenseAreaFraction ? kDenseAreaFraction : 1 - kDenseAreaFraction) / density;
    }
  }
  return positions;
}

std::vector<uint32_t> make_masked_pixels(const SimulationOptions& options) {
  RandomGenerator random(options.seed, kMaskStream);
  std::vector<uint32_t> indices;
  for (uint32_t index = 0; index < options.detector_shape.pixel_count(); ++index) {
    if (random.draw_uniform() < options.masked_pixel_fraction) indices.push_back(index);
  }
  return indices;
}

/// Adds Poisson counts to pixels. Where the mean is low it draws the intervals between the photons of a
/// Poisson process, so that the cost is per photon and not per pixel.
class PhotonSource {
 public:
  explicit PhotonSource(RandomGenerator random) : random_(random), interval_(random_.draw_exponential()) {}

  void expose_pixel(double mean, uint16_t& count) {
    if (mean >= 1) return add_photons(random_.draw_poisson(mean), count);
    for (interval_ -= mean; interval_ < 0; interval_ += random_.draw_exponential()) add_photons(1, count);
  }

  void expose_uniformly(double mean, std::span<uint16_t> counts) {
    if (mean >= 1) {
      for (uint16_t& count : counts) expose_pixel(mean, count);
    } else if (mean > 0) {
      for (double index = random_.draw_exponential() / mean; index < static_cast<double>(counts.size());
           index += random_.draw_exponential() / mean) {
        add_photons(1, counts[static_cast<int64_t>(index)]);
      }
    }
  }

 private:
  static void add_photons(uint32_t photon_count, uint16_t& count) {
    count = static_cast<uint16_t>(std::min<uint32_t>(count + photon_count, kSimulatedSaturationValue + 1));
  }

  RandomGenerator random_;
  double interval_;  ///< The integral of the mean up to the next photon.
};

class SeededScanSimulator final : public ScanSimulator {
 public:
  explicit SeededScanSimulator(const SimulationOptions& options)
      : options_(options),
        object_(options.object == SimulatedObject::kNoise ? make_noise_object(options)
                                                          : make_siemens_star(options.object_size)),
        probe_(make_probe(options, kProbeCurvature)),
        initial_probe_(make_probe(options, kInitialCurvatureFactor * kProbeCurvature)),
        positions_(options.pattern == ScanPattern::kRaster ? make_raster_positions(options)
                                                           : make_spiral_positions(options)),
        masked_pixels_(make_masked_pixels(options)) {}

  const SimulationOptions& get_options() const override { return options_; }
  const ComplexImage& get_object() const override { return object_; }
  const Probe& get_probe() const override { return probe_; }
  const Probe& get_initial_probe() const override { return initial_probe_; }
  const std::vector<Position>& get_positions() const override { return positions_; }
  const std::vector<uint32_t>& get_masked_pixels() const override { return masked_pixels_; }

  FrameDefect get_defect(uint64_t frame_index) const override {
    const double value = RandomGenerator(options_.seed, kDefectStream, frame_index).draw_uniform();
    if (value >= kDefectKindCount * options_.defect_fraction) return FrameDefect::kNone;
    return static_cast<FrameDefect>(1 + static_cast<int>(value / options_.defect_fraction));
  }

  void generate_frame(uint64_t frame_index, std::span<uint16_t> counts) const override {
    LOCKSTEP_CHECK(frame_index < options_.frame_count);
    LOCKSTEP_CHECK(counts.size() == options_.detector_shape.pixel_count());
    std::fill(counts.begin(), counts.end(), uint16_t{0});
    PhotonSource source(RandomGenerator(options_.seed, kPhotonStream, frame_index));
    source.expose_uniformly(options_.background_count, counts);
    const FrameDefect defect = get_defect(frame_index);
    if (defect != FrameDefect::kBlank) add_signal(positions_[frame_index], source, counts);
    if (defect == FrameDefect::kSaturated) saturate_centre(counts);
    for (const uint32_t index : masked_pixels_) counts[index] = kSimulatedMaskedValue;
  }

 private:
  std::span<uint16_t> get_crop_row(std::span<uint16_t> counts, uint32_t row) const {
    const auto [height, width] = options_.detector_shape;
    const uint32_t size = options_.probe_size;
    return counts.subspan(size_t{height / 2 - size / 2 + row} * width + width / 2 - size / 2, size);
  }

  FourierTransform& transform_exit_wave(Position position) const {
    thread_local std::optional<FourierTransform> transform;
    if (!transform || transform->get_shape() != probe_.shape) transform.emplace(probe_.shape);
    const size_t size = options_.probe_size;
    for (size_t row = 0; row < size; ++row) {
      const Complex* probe = &probe_.values[row * size];
      const Complex* object = &object_.values[(static_cast<size_t>(position.row) + row) * object_.width +
                                              static_cast<size_t>(position.column)];
      std::transform(probe, probe + size, object, transform->get_row(row).begin(), multiply_finite);
    }
    transform->transform_forward();
    return *transform;
  }

  void add_signal(Position position, PhotonSource source, std::span<uint16_t> counts) const {
    FourierTransform& spectrum = transform_exit_wave(position);
    const uint32_t size = options_.probe_size;
    const float normalization = 1.0f / static_cast<float>(probe_.shape.pixel_count());
    for (uint32_t row = 0; row < size; ++row) {
      const std::span<const Complex> amplitudes = spectrum.get_row(get_transform_index(row, size));
      const std::span<uint16_t> crop_row = get_crop_row(counts, row);
      for (uint32_t column = 0; column < size; ++column) {
        source.expose_pixel(normalization * std::norm(amplitudes[get_transform_index(column, size)]),
                            crop_row[column]);
      }
    }
  }

  void saturate_centre(std::span<uint16_t> counts) const {
    const uint32_t size = options_.probe_size;
    for (uint32_t row = size / 4; row < size / 4 + size / 2; ++row) {
      std::ranges::fill(get_crop_row(counts, row).subspan(size / 4, size / 2), kSimulatedSaturationValue + 1);
    }
  }

  SimulationOptions options_;
  ComplexImage object_;
  Probe probe_;
  Probe initial_probe_;
  std::vector<Position> positions_;
  std::vector<uint32_t> masked_pixels_;
};

}  // namespace

Result<std::unique_ptr<ScanSimulator>> ScanSimulator::create(const SimulationOptions& options) {
  LOCKSTEP_RETURN_IF_ERROR(validate_options(options));
  return std::make_unique<SeededScanSimulator>(options);
}

}  // namespace lockstep::ptycho
