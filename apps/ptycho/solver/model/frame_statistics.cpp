#include "ptycho/solver/model/frame_statistics.h"

#include <cmath>

#include "ptycho/solver/node_memory.h"
#include "ptycho/solver/reduce_fields.h"

namespace lockstep::ptycho {
namespace {

/// The most rows and columns of a frame that the statistics use.
constexpr uint32_t kSampledSide = 48;
/// The fixed-point value of a mean frame's whole intensity, and of its square root.
constexpr double kFixedPointScale = 0x1p36;
/// The mean of kNoiseTerms[min(n, 4)] over a Poisson count n is within 4% of the variance of sqrt(n),
/// whatever the mean of n.
constexpr double kNoiseTerms[] = {0, 1, 0, 0.45, 0.25};
/// Counts vary at least by their noise. Frames whose variance is below this fraction of it have been scaled.
constexpr double kMinimumCountVariance = 0.5;
/// Differences between the frames below this fraction of the noise are within the accuracy of the noise
/// floor.
constexpr double kMinimumSignalToNoise = 0.5;
/// The same for the rounding errors of frames without noise.
constexpr double kMinimumSignal = 1e-5;
/// See journal/decisions/solver-fit-diagnosis.md.
constexpr double kMaximumUnexplainedFraction = 0.2;

/// The result is in row-major order, because the kernel's order depends on each node's CPU.
std::vector<uint32_t> select_pixels(const NodeFrames& frames) {
  const auto [height, width] = frames.scan.frame_shape;
  const std::vector<uint32_t> order =
      frames.held_records ? frames.held_records->pixel_order
                          : make_frame_kernel(frames.kernel_kind, {height, width}, 1)->make_pixel_order();
  const uint32_t row_step = (height + kSampledSide - 1) / kSampledSide;
  const uint32_t column_step = (width + kSampledSide - 1) / kSampledSide;
  std::vector<uint32_t> indices;
  for (uint32_t row = height / 2 % row_step; row < height; row += row_step) {
    for (uint32_t column = width / 2 % column_step; column < width; column += column_step) {
      indices.push_back(order[row * width + column]);
    }
  }
  return indices;
}

/// Fixed-point sums over the frames in which a pixel is valid.
struct PixelSums {
  int64_t valid_count;
  int64_t amplitude;
  int64_t intensity;
  int64_t noise;  ///< In counts, unlike the others, which are relative to the mean frame.
};

void accumulate_pixel_sums(const NodeFrames& frames, std::span<const uint32_t> pixel_indices, IndexRange part,
                           std::span<PixelSums> sums) {
  for (size_t frame = part.begin; frame < part.end; ++frame) {
    const std::byte* pixels = frames.get_pixels(frame);
    for (size_t index = 0; index < sums.size(); ++index) {
      const float count = get_pixel_intensity(pixels, frames.scan.pixel_type, pixel_indices[index]);
      sums[index].valid_count += count >= 0;
      if (count <= 0) continue;
      const double intensity = count / frames.scan.mean_frame_intensity;
      const size_t term_index = std::min<size_t>(std::llround(count), std::size(kNoiseTerms) - 1);
      sums[index].noise += static_cast<int64_t>(kNoiseTerms[term_index] * kFixedPointScale);
      sums[index].amplitude += static_cast<int64_t>(std::sqrt(intensity) * kFixedPointScale);
      sums[index].intensity += static_cast<int64_t>(intensity * kFixedPointScale);
    }
  }
}

}  // namespace

double ErrorScale::get_unexplained_fraction(double error) const {
  const double signal =
      std::max({featureless_error - noise_floor, kMinimumSignalToNoise * noise_floor, kMinimumSignal});
  return std::max(0.0, error - noise_floor) / signal;
}

bool ErrorScale::is_good_fit(double error) const {
  return get_unexplained_fraction(error) <= kMaximumUnexplainedFraction;
}

double FrameStatistics::compute_contrast(const NodeFrames& frames, size_t frame_index) const {
  const std::byte* pixels = frames.get_pixels(frame_index);
  double frame_norm = 0;
  double mean_norm = 0;
  double product = 0;
  for (size_t index = 0; index < pixel_indices.size(); ++index) {
    const float intensity = get_pixel_intensity(pixels, frames.scan.pixel_type, pixel_indices[index]);
    if (intensity < 0) continue;
    frame_norm += intensity;
    mean_norm += mean_amplitudes[index] * mean_amplitudes[index];
    product += std::sqrt(intensity) * mean_amplitudes[index];
  }
  return mean_norm > 0
             ? std::max(0.0, frame_norm - product * product / mean_norm) / frames.scan.mean_frame_intensity
             : 0;
}

Result<PendingFrameStatistics> PendingFrameStatistics::start(Communicator& communicator,
                                                             const NodeFrames& frames) {
  PendingFrameStatistics pending;
  pending.pixel_indices_ = select_pixels(frames);
  pending.mean_frame_intensity_ = frames.scan.mean_frame_intensity;
  std::vector<PixelSums> rank_sums(pending.pixel_indices_.size());
  accumulate_pixel_sums(
      frames, pending.pixel_indices_,
      get_equal_part(frames.positions.size(), communicator.local_rank(), communicator.local_rank_count()),
      rank_sums);
  LOCKSTEP_ASSIGN_OR_RETURN(pending.sums_,
                            communicator.allocate_node_buffer(rank_sums.size() * sizeof(PixelSums)));
  for (size_t index = 0; index < rank_sums.size(); ++index) {
    for (const auto field :
         {&PixelSums::valid_count, &PixelSums::amplitude, &PixelSums::intensity, &PixelSums::noise})
      add_atomically(rank_sums[index].*field, pending.sums_.as_span<PixelSums>()[index].*field);
  }
  pending.request_ = communicator.start_node_allreduce(pending.sums_.as_span<int64_t>());
  return pending;
}

Result<FrameStatistics> PendingFrameStatistics::wait() {
  LOCKSTEP_RETURN_IF_ERROR(request_.wait());
  FrameStatistics statistics{.pixel_indices = pixel_indices_};
  double total = 0;
  double noise = 0;
  double variance = 0;
  for (const PixelSums& sums : sums_.as_span<PixelSums>()) {
    const double divisor = kFixedPointScale * static_cast<double>(std::max<int64_t>(sums.valid_count, 1));
    const double amplitude = static_cast<double>(sums.amplitude) / divisor;
    const double intensity = static_cast<double>(sums.intensity) / divisor;
    statistics.mean_amplitudes.push_back(static_cast<float>(amplitude));
    total += intensity;
    noise += static_cast<double>(sums.noise) / divisor / mean_frame_intensity_;
    variance += intensity - amplitude * amplitude;
  }
  statistics.sampled_intensity = total;
  const bool has_counts = variance >= kMinimumCountVariance * noise;
  if (total > 0) statistics.error_scale = {has_counts ? noise / total : 0, variance / total};
  return statistics;
}

Result<FrameStatistics> compute_frame_statistics(Communicator& communicator, const NodeFrames& frames) {
  LOCKSTEP_ASSIGN_OR_RETURN(auto pending, PendingFrameStatistics::start(communicator, frames));
  return pending.wait();
}

}  // namespace lockstep::ptycho
