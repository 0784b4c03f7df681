#include "ptycho/solver/screening/typical_frame.h"

#include <cmath>
#include <numeric>

#include "ptycho/solver/node_memory.h"
#include "ptycho/solver/reduce_fields.h"
#include "ptycho/solver/screening/frame_classifier.h"
#include "ptycho/solver/screening/isolated_pixels.h"

namespace lockstep::ptycho {
namespace {

/// The far field of a probe that is at most half as wide as the frame has a contrast below 5.
constexpr float kHotPixelContrast = 10;
/// A pixel that is zero in every frame is dead if its neighbours have this intensity.
constexpr float kDeadPixelNeighbourIntensity = 10;
constexpr float kLitLineIntensity = 1;
constexpr int kGainExponentCount = 48;
/// A brighter frame is in photons, and its small values are read noise.
constexpr double kMaximumNormalizedTotal = 1000;
/// A simulated frame without noise has arbitrarily small pixels.
constexpr double kMaximumAmplifiedTotal = 4e6;

uint32_t find_median_index(std::span<const uint32_t> counts) {
  int64_t remaining_count = std::reduce(counts.begin(), counts.end(), int64_t{1}) / 2;
  uint32_t index = 0;
  while ((remaining_count -= counts[index]) > 0) ++index;
  return index;
}

/// Returns the binary exponent of the gain that makes the median positive pixel at least one count.
uint32_t find_gain_exponent(std::span<const NonzeroPixel> pixels) {
  double total = 0;
  std::array<uint32_t, kGainExponentCount> counts{};
  for (const NonzeroPixel pixel : pixels) {
    if (pixel.intensity <= 0) continue;
    total += pixel.intensity;
    ++counts[std::clamp<int>(-std::ilogb(pixel.intensity), 0, kGainExponentCount - 1)];
  }
  uint32_t exponent = total < kMaximumNormalizedTotal ? find_median_index(counts) : 0;
  while (exponent > 0 && std::ldexp(total, static_cast<int>(exponent)) > kMaximumAmplifiedTotal) --exponent;
  return exponent;
}

/// The direct beam of an unfocused probe, or the zero order of a zone plate, can be a single pixel.
bool is_near_center(FrameShape shape, uint32_t index) {
  const auto is_near_middle = [](int64_t coordinate, int64_t side) {
    return std::abs(coordinate - side / 2) <= std::max<int64_t>(2, side / 32);
  };
  return is_near_middle(index / shape.width, shape.height) &&
         is_near_middle(index % shape.width, shape.width);
}

/// Returns for each row or column whether it lies in an empty band between two lit lines: a module gap of a
/// detector that sends masked pixels as zeros. `maxima` has the greatest intensity of each line.
std::vector<bool> find_dead_lines(std::span<const float> maxima) {
  std::vector<bool> is_dead(maxima.size());
  size_t previous = 0;
  for (size_t line = 1; line < maxima.size(); ++line) {
    if (maxima[line] <= 0) continue;
    const bool is_between_lit_lines = std::min(maxima[previous], maxima[line]) >= kLitLineIntensity;
    while (++previous < line) is_dead[previous] = is_between_lit_lines;
  }
  return is_dead;
}

std::vector<uint32_t> find_zeroed_gaps(const IntensityImage& image) {
  const auto [height, width] = image.shape;
  std::vector<float> row_maxima(height);
  std::vector<float> column_maxima(width);
  for (uint32_t row = 0, index = 0; row < height; ++row) {
    for (uint32_t column = 0; column < width; ++column, ++index) {
      row_maxima[row] = std::max(row_maxima[row], image.values[index]);
      column_maxima[column] = std::max(column_maxima[column], image.values[index]);
    }
  }
  const std::vector<bool> is_dead_row = find_dead_lines(row_maxima);
  const std::vector<bool> is_dead_column = find_dead_lines(column_maxima);
  std::vector<uint32_t> indices;
  for (uint32_t index = 0; index < image.values.size(); ++index) {
    if (image.values[index] == 0 && (is_dead_row[index / width] || is_dead_column[index % width]))
      indices.push_back(index);
  }
  return indices;
}

}  // namespace

void PixelSums::add_multiple(InputRecordKind kind, std::span<const NonzeroPixel> pixels, uint32_t factor) {
  pixels_.resize(shape_.pixel_count());
  gain_votes_.resize(kGainExponentCount);
  frame_count_ += factor;
  if (kind != InputRecordKind::kCountFrame) gain_votes_[find_gain_exponent(pixels)] += factor;
  for (const auto [index, intensity] : pixels) {
    pixels_[index].level_sum += factor * convert_to_level(gain_ * intensity);
    pixels_[index].invalid_count += intensity < 0 ? factor : 0;
    pixels_[index].flag_count += is_possible_flag(intensity) ? factor : 0;
  }
}

void PixelSums::add_sums(const PixelSums& other) {
  if (other.frame_count_ == 0) return;
  pixels_.resize(shape_.pixel_count());
  gain_votes_.resize(kGainExponentCount);
  frame_count_ += other.frame_count_;
  std::ranges::transform(gain_votes_, other.gain_votes_, gain_votes_.begin(), std::plus());
  std::ranges::transform(pixels_, other.pixels_, pixels_.begin(), [](Pixel left, Pixel right) {
    return Pixel{left.level_sum + right.level_sum, left.invalid_count + right.invalid_count,
                 left.flag_count + right.flag_count};
  });
}

Result<TypicalFrame> PixelSums::reduce_frames(Communicator& communicator, bool needs_pixels) const {
  const size_t pixel_count = shape_.pixel_count();
  // In separate arrays, the counts are mostly zeros, which the allreduce does not send.
  std::span<uint32_t> level_sums, invalid_counts, flag_counts, gain_votes;
  uint32_t* frame_count_sum = nullptr;
  NodeArrayAllocator allocator;
  for (std::span<uint32_t>* array : {&level_sums, &invalid_counts, &flag_counts})
    allocator.add_array(*array, pixel_count);
  allocator.add_array(gain_votes, kGainExponentCount);
  allocator.add_value(frame_count_sum);
  LOCKSTEP_ASSIGN_OR_RETURN(const SharedBuffer buffer, allocator.allocate_arrays(communicator));
  add_atomically(frame_count_, *frame_count_sum);
  for (size_t index = 0; index < gain_votes_.size(); ++index)
    add_atomically(gain_votes_[index], gain_votes[index]);
  for (size_t index = 0; index < pixels_.size(); ++index) {
    add_atomically(pixels_[index].level_sum, level_sums[index]);
    add_atomically(pixels_[index].invalid_count, invalid_counts[index]);
    add_atomically(pixels_[index].flag_count, flag_counts[index]);
  }
  LOCKSTEP_RETURN_IF_ERROR(communicator.start_node_allreduce(buffer.as_span<uint32_t>()).wait());
  const uint32_t frame_count = *frame_count_sum;
  const float required_gain = std::ldexp(1.0F, static_cast<int>(find_median_index(gain_votes)));
  if (!needs_pixels) return TypicalFrame{.frame_count = frame_count, .gain = required_gain};

  TypicalFrame typical{shape_, frame_count, std::vector(pixel_count, kInvalidIntensity), {}, required_gain};
  for (uint32_t index = 0; index < pixel_count; ++index) {
    const uint32_t valid_count = frame_count - invalid_counts[index];
    if (flag_counts[index] > 0.75 * frame_count) {
      typical.stuck_indices.push_back(index);
    } else if (valid_count > frame_count / 2) {
      typical.intensities[index] = convert_to_intensity(static_cast<double>(level_sums[index]) / valid_count);
    }
  }
  return typical;
}

Result<TypicalFrame> compute_typical_frame(Communicator& communicator, const PixelSums& sums,
                                           std::span<const OwnedInputRecord> frames) {
  const bool needs_pixels = !frames.empty() || communicator.local_rank() == 0;
  LOCKSTEP_ASSIGN_OR_RETURN(TypicalFrame typical, sums.reduce_frames(communicator, needs_pixels));
  if (typical.gain == 1) return typical;
  PixelSums amplified(sums.get_shape(), typical.gain);
  std::vector<NonzeroPixel> pixels;
  for (const OwnedInputRecord& frame : frames) {
    LOCKSTEP_RETURN_IF_ERROR(decode_nonzero_pixels(frame.view, pixels));
    amplified.add_frame(frame.view.kind, pixels);
  }
  return amplified.reduce_frames(communicator, needs_pixels);
}

std::vector<uint32_t> find_defective_pixels(const TypicalFrame& typical) {
  const IntensityImage image{typical.shape, typical.intensities};
  std::vector<uint32_t> indices = find_zeroed_gaps(image);
  std::ranges::copy(typical.stuck_indices, std::back_inserter(indices));
  for (uint32_t index = 0; index < image.values.size(); ++index) {
    if (image.values[index] == 0) {
      if (compute_neighbour_median(image, index) >= kDeadPixelNeighbourIntensity) indices.push_back(index);
      continue;
    }
    const float contrast = is_near_center(image.shape, index) ? kExtremeContrast : kHotPixelContrast;
    std::ranges::copy(find_isolated_cluster(image, index, contrast), std::back_inserter(indices));
  }
  std::ranges::sort(indices);
  indices.erase(std::unique(indices.begin(), indices.end()), indices.end());
  return indices;
}

bool has_diffraction_pattern(const TypicalFrame& typical) {
  double count = 0;
  double sum = 0;
  double square_sum = 0;
  double product_sum = 0;
  for (size_t index = 1; index < typical.intensities.size(); ++index) {
    const double left = typical.intensities[index - 1];
    const double right = typical.intensities[index];
    if (left < 0 || right < 0) continue;
    ++count;
    sum += (left + right) / 2;
    square_sum += (left * left + right * right) / 2;
    product_sum += left * right;
  }
  // The correlation coefficient of independent pixels has a standard deviation of 1 / sqrt(count).
  return (count * product_sum - sum * sum) * std::sqrt(count) >
         kSignificance * (count * square_sum - sum * sum);
}

}  // namespace lockstep::ptycho
