#include "ptycho_solver/support/synthetic_scan.h"

#include <algorithm>
#include <numbers>

#include "ptycho/records/input_records.h"
#include "ptycho/records/tile_grid.h"
#include "ptycho/simulation/random_generator.h"
#include "ptycho/solver/fft/fourier_transform.h"

namespace lockstep::ptycho {
namespace {

using std::numbers::pi;

constexpr uint32_t kSide = 32;
constexpr FrameShape kShape{kSide, kSide};
constexpr double kMargin = 6;

/// Returns the diameter of the spiral, which also contains the raster.
double get_scan_side(const SyntheticScanOptions& options) {
  return 2 * options.step * options.side_frame_count / std::sqrt(pi);
}

Position make_position(const SyntheticScanOptions& options, uint32_t index) {
  if (!options.is_spiral) {
    const uint32_t row = index / options.side_frame_count;
    return {kMargin + row * options.step, kMargin + index % options.side_frame_count * options.step};
  }
  const std::complex<double> offset =
      std::polar(options.step * std::sqrt(index / pi), index * pi * (3 - std::sqrt(5)));
  const double centre = kMargin + get_scan_side(options) / 2;
  return {centre + offset.real(), centre + offset.imag()};
}

ComplexImage make_object(const SyntheticScanOptions& options, RandomGenerator& random) {
  const auto side = static_cast<uint32_t>(get_scan_side(options) + 2 * kMargin) + kSide;
  const double filled_side = options.filled_fraction * side;
  std::vector<std::complex<double>> grains(static_cast<size_t>(filled_side * filled_side / 40));
  for (std::complex<double>& grain : grains)
    grain = {filled_side * random.draw_uniform(), filled_side * random.draw_uniform()};
  ComplexImage object{side, side};
  for (uint32_t row = 0; row < side; ++row) {
    for (uint32_t column = 0; column < side; ++column) {
      double square_distance = HUGE_VAL;
      std::complex<double> exponent;
      for (size_t index = 0; index < grains.size(); ++index) {
        const double candidate = std::norm(grains[index] - std::complex<double>(row, column));
        if (candidate >= square_distance) continue;
        square_distance = candidate;
        exponent = index % 2 == 0 ? options.exponent : options.second_exponent.value_or(options.exponent);
      }
      object.values.emplace_back(std::exp(exponent * std::exp(-square_distance / 6)));
    }
  }
  return object;
}

double get_pupil_amplitude(const SyntheticScanOptions& options, Position frequency) {
  const double radius = std::hypot(frequency.row, frequency.column) / options.pupil_radius;
  if (options.pupil == Pupil::kAnnulus) return radius > 0.35 && radius < 1;
  if (options.pupil == Pupil::kGaussian) return std::exp(-2 * radius * radius);
  return std::max(1.4 * std::abs(frequency.row), std::abs(frequency.column)) < options.pupil_radius;
}

/// Leaves the beam, moved by `shift` from the frame's centre, in `transform`. Returns its total intensity.
double make_beam(const SyntheticScanOptions& options, Position shift, FourierTransform& transform) {
  double intensity = 0;
  for (uint32_t row = 0; row < kSide; ++row) {
    for (uint32_t column = 0; column < kSide; ++column) {
      const Position frequency{get_frequency(row, kSide), get_frequency(column, kSide)};
      const auto get_cycles = [&](double Position::*axis) {
        return frequency.*axis *
               (kSide / 2.0 + shift.*axis + options.normalized_defocus / 2 * frequency.*axis);
      };
      const Complex value(std::polar(get_pupil_amplitude(options, frequency),
                                     -2 * pi * (get_cycles(&Position::row) + get_cycles(&Position::column))));
      transform.get_row(row)[column] = value;
      intensity += std::norm(value) * kSide * kSide;
    }
  }
  transform.transform_backward();
  return intensity;
}

std::vector<float> make_frame(const SyntheticScanOptions& options, const ComplexImage& object,
                              Position position, FourierTransform& transform, RandomGenerator& random) {
  const double distance = options.source_shift;
  std::vector<Position> sources{{0, 0}, {distance, 0}, {-distance, 0}, {0, distance}, {0, -distance}};
  if (distance == 0) sources.resize(1);
  const auto top = static_cast<uint32_t>(position.row);
  const auto left = static_cast<uint32_t>(position.column);
  std::vector<float> frame(kShape.pixel_count());
  for (const Position source : sources) {
    const double intensity = make_beam(
        options, {position.row - top + source.row, position.column - left + source.column}, transform);
    for (uint32_t index = 0; index < frame.size(); ++index) {
      transform.get_row(index / kSide)[index % kSide] *=
          object.values.at((top + index / kSide) * object.width + left + index % kSide);
    }
    transform.transform_forward();
    const auto scale = static_cast<float>(options.photon_count / intensity /
                                          static_cast<double>(frame.size() * sources.size()));
    for (uint32_t index = 0; index < frame.size(); ++index) {
      frame[index] += scale * std::norm(transform.get_row(get_transform_index(
                                  index / kSide, kSide))[get_transform_index(index % kSide, kSide)]);
    }
  }
  for (float& count : frame) count = static_cast<float>(random.draw_poisson(count));
  return frame;
}

}  // namespace

std::vector<UploadedDataset> SyntheticScan::make_inputs(bool includes_probe, uint32_t rank_count) const {
  const TileGrid grid = make_tile_grid(positions, rank_count);
  std::vector<UploadedDataset> inputs(1);
  inputs[0].partitions.resize(grid.get_partition_count());
  for (size_t index = 0; index < frames.size(); ++index) {
    encode_frame_record(index, positions[index], kShape, frames[index],
                        inputs[0].partitions[grid.get_partition_index(positions[index])].emplace_back());
  }
  if (includes_probe) inputs.push_back({{{encode_probe_record(probe)}}});
  return inputs;
}

SyntheticScan make_synthetic_scan(const SyntheticScanOptions& options) {
  RandomGenerator random(1, 0);
  FourierTransform transform(kShape);
  SyntheticScan scan{make_object(options, random), {1, kShape}};
  make_beam(options, {}, transform);
  for (size_t row = 0; row < kSide; ++row)
    std::ranges::copy(transform.get_row(row), std::back_inserter(scan.probe.values));
  for (uint32_t index = 0; index < options.side_frame_count * options.side_frame_count; ++index) {
    Position position = scan.positions.emplace_back(make_position(options, index));
    position.row += options.position_error * random.draw_normal();
    position.column += options.position_error * random.draw_normal();
    scan.frames.push_back(make_frame(options, scan.object, position, transform, random));
  }
  return scan;
}

}  // namespace lockstep::ptycho
