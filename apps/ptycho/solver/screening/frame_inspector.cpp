#include "ptycho/solver/screening/frame_inspector.h"

#include "ptycho/solver/screening/isolated_pixels.h"

namespace lockstep::ptycho {
namespace {

/// A spike exceeds both its own typical intensity and its neighbours by this factor.
constexpr float kSpikeContrast = 16;
/// The fraction by which an inexact dark frame can raise the background in the beam's area.
constexpr double kBackgroundDrift = 0.25;
/// Patterns are compared in this many cells along each axis, which averages out speckles and photon noise.
constexpr size_t kPatternCellCount = 16;

std::vector<float> expand_pixels(FrameShape shape, std::span<const NonzeroPixel> pixels) {
  std::vector<float> intensities(shape.pixel_count());
  for (const auto [index, intensity] : pixels) intensities[index] = intensity;
  return intensities;
}

Result<std::vector<float>> decode_intensities(const InputRecord& frame) {
  std::vector<NonzeroPixel> pixels;
  LOCKSTEP_RETURN_IF_ERROR(decode_nonzero_pixels(frame, pixels));
  return expand_pixels(frame.shape, pixels);
}

}  // namespace

FrameInspector::FrameInspector(TypicalFrame typical) : typical_(std::move(typical)) {
  const auto [height, width] = typical_.shape;
  is_in_beam_.resize(size_t{count_beam_cells(height)} * count_beam_cells(width));
  std::vector<std::pair<double, size_t>> sums_and_counts(is_in_beam_.size());
  for (uint32_t index = 0; index < typical_.intensities.size(); ++index) {
    const float intensity = typical_.intensities[index];
    if (intensity < 0) continue;
    typical_total_ += intensity;
    ++valid_pixel_count_;
    const uint32_t cell = get_cell_index(index);
    sums_and_counts[cell].first += intensity;
    ++sums_and_counts[cell].second;
  }
  // The beam's area is brighter than the mean of the frame.
  for (size_t cell = 0; cell < is_in_beam_.size(); ++cell) {
    const auto [sum, count] = sums_and_counts[cell];
    is_in_beam_[cell] =
        sum * static_cast<double>(valid_pixel_count_) > typical_total_ * static_cast<double>(count);
    beam_pixel_count_ += is_in_beam_[cell] ? count : 0;
  }
}

Result<ScreenedFrame> FrameInspector::inspect_frame(const OwnedInputRecord& frame) const {
  const bool has_photon_counts = frame.view.kind == InputRecordKind::kCountFrame;
  if (frame.digest && is_sufficient(*frame.digest))
    return ScreenedFrame{measure_digest(*frame.digest, has_photon_counts)};
  std::vector<NonzeroPixel> pixels;
  LOCKSTEP_RETURN_IF_ERROR(decode_nonzero_pixels(frame.view, pixels));
  for (NonzeroPixel& pixel : pixels) pixel.intensity *= typical_.gain;
  ScreenedFrame screened{
      measure_digest(make_frame_digest(typical_.shape, pixels, typical_.intensities), has_photon_counts),
      find_spikes(pixels)};
  // A frame beside an opaque sample has speckles that are bright only compared with the typical frame.
  double regular_total = screened.measurement.total;
  for (const NonzeroPixel spike : screened.spikes) regular_total -= spike.intensity;
  if (regular_total > kUpperGapRatio * typical_total_) {
    std::erase_if(screened.spikes, [&](NonzeroPixel spike) {
      return spike.intensity <= kMinimumSpikeFraction * regular_total;
    });
  }
  return screened;
}

Result<double> FrameInspector::measure_pattern_distance(const InputRecord& frame) const {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<float> intensities, decode_intensities(frame));
  const auto [height, width] = typical_.shape;
  std::array<std::pair<double, double>, kPatternCellCount * kPatternCellCount> cells{};
  for (size_t row = 0, index = 0; row < height; ++row) {
    const size_t first_cell = row * kPatternCellCount / height * kPatternCellCount;
    for (size_t column = 0; column < width; ++column, ++index) {
      if (intensities[index] < 0 || typical_.intensities[index] < 0) continue;
      auto& [sum, typical_sum] = cells[first_cell + column * kPatternCellCount / width];
      sum += intensities[index];
      typical_sum += typical_.intensities[index];
    }
  }
  double overlap = 0;
  double total = 0;
  double typical_total = 0;
  for (const auto& [sum, typical_sum] : cells) {
    overlap += std::sqrt(sum * typical_sum);
    total += sum;
    typical_total += typical_sum;
  }
  return overlap > 0 ? 1 - overlap / std::sqrt(total * typical_total) : 1;
}

uint32_t FrameInspector::get_cell_index(uint32_t pixel_index) const {
  const uint32_t width = typical_.shape.width;
  return pixel_index / width / kBeamCellSide * count_beam_cells(width) + pixel_index % width / kBeamCellSide;
}

bool FrameInspector::may_be_spike(NonzeroPixel pixel) const {
  return pixel.intensity > kMinimumSpikeFraction * typical_total_ &&
         pixel.intensity > kSpikeContrast * (typical_.intensities[pixel.index] + 1);
}

bool FrameInspector::is_sufficient(const FrameDigest& digest) const {
  const size_t shared_invalid_count = std::ranges::count_if(
      digest.invalid_indices, [this](uint32_t index) { return typical_.intensities[index] < 0; });
  return typical_.gain == 1 && shared_invalid_count == typical_.intensities.size() - valid_pixel_count_ &&
         digest.bright_threshold <= kMinimumSpikeFraction * typical_total_ &&
         std::ranges::none_of(digest.bright_pixels,
                              [this](NonzeroPixel pixel) { return may_be_spike(pixel); });
}

FrameMeasurement FrameInspector::measure_digest(const FrameDigest& digest, bool has_photon_counts) const {
  FrameMeasurement measurement{.valid_total = digest.valid_total / typical_.gain};
  double beam_total = 0;
  double background_square_sum = 0;
  const auto add_to_cell = [&](uint32_t cell_index, double sum, double square_sum) {
    measurement.total += sum;
    beam_total += is_in_beam_[cell_index] ? sum : 0;
    background_square_sum += is_in_beam_[cell_index] ? 0 : square_sum;
  };
  for (const FrameDigest::Cell& cell : digest.cells) add_to_cell(cell.index, cell.sum, cell.square_sum);
  double pair_count = digest.pair_count;
  double invalid_count = 0;
  for (const uint32_t index : digest.invalid_indices) {
    // A frame with a few saturated pixels must not appear dim.
    const double value = typical_.intensities[index];
    if (value < 0) continue;
    ++invalid_count;
    add_to_cell(get_cell_index(index), value, value * value);
    pair_count += value * (value - 1) / 2;
  }
  const auto valid_pixel_count = static_cast<double>(valid_pixel_count_);
  const auto beam_pixel_count = static_cast<double>(beam_pixel_count_);
  const double background_pixel_count = std::max(valid_pixel_count - beam_pixel_count, 1.0);
  const double area_ratio = beam_pixel_count / background_pixel_count;
  const double background = area_ratio * (measurement.total - beam_total);
  measurement.signal = beam_total - background;
  measurement.background_variance = (1 + area_ratio) * background;
  const double pixel_mean = (measurement.total - beam_total) / background_pixel_count;
  const double pixel_variance =
      std::max(background_square_sum / background_pixel_count - pixel_mean * pixel_mean, 0.0);
  const double signal_noise = std::sqrt((1 + area_ratio) * beam_pixel_count * pixel_variance);
  measurement.is_flat = measurement.signal <= kSignificance * signal_noise + kBackgroundDrift * background;
  measurement.saturated_fraction = invalid_count / static_cast<double>(typical_.intensities.size());
  if (has_photon_counts) {
    // Under a uniform background of any level, the pair count has this mean and an equal variance.
    const double expected_count =
        measurement.total * std::max(measurement.total - 1, 0.0) / (2 * std::max(valid_pixel_count, 1.0));
    measurement.pair_excess = (pair_count - expected_count) / (std::sqrt(expected_count) + 1);
  }
  return measurement;
}

std::vector<NonzeroPixel> FrameInspector::find_spikes(std::span<const NonzeroPixel> pixels) const {
  std::vector<uint32_t> indices;
  std::vector<float> intensities;
  for (const auto [index, intensity] : pixels) {
    if (!may_be_spike({index, intensity})) continue;
    if (intensities.empty()) intensities = expand_pixels(typical_.shape, pixels);
    std::ranges::copy(find_isolated_cluster({typical_.shape, intensities}, index, kSpikeContrast),
                      std::back_inserter(indices));
  }
  std::ranges::sort(indices);
  std::vector<NonzeroPixel> spikes;
  for (const uint32_t index : indices) {
    if (spikes.empty() || spikes.back().index != index) spikes.push_back({index, intensities[index]});
  }
  return spikes;
}

Status invalidate_pixels(std::span<const uint32_t> indices, OwnedInputRecord& frame) {
  if (indices.empty()) return {};
  LOCKSTEP_ASSIGN_OR_RETURN(std::vector<float> intensities, decode_intensities(frame.view));
  for (const uint32_t index : indices) intensities[index] = kInvalidIntensity;
  std::string record;
  encode_frame_record(frame.view.frame_index, frame.view.position, frame.view.shape, intensities, record);
  const ByteSpan bytes = to_bytes(record);
  frame.bytes.assign(bytes.begin(), bytes.end());
  frame.digest.reset();
  LOCKSTEP_ASSIGN_OR_RETURN(frame.view, parse_input_record(frame.bytes));
  return {};
}

}  // namespace lockstep::ptycho
