#include "ptycho/solver/screening/input_screening.h"

#include "ptycho/solver/reduce_fields.h"
#include "ptycho/solver/screening/frame_classifier.h"
#include "ptycho/solver/screening/isolated_pixels.h"
#include "ptycho/solver/screening/sample_regions.h"

namespace lockstep::ptycho {
namespace {

/// A spike exceeds both its own typical intensity and its neighbours by this factor.
constexpr float kSpikeContrast = 16;
/// A spike with a smaller fraction of a frame's total does not affect the image.
constexpr double kMinimumSpikeFraction = 1e-3;
/// Spikes in most frames are single photons on an integrating detector. An outlier exceeds them by this
/// factor.
constexpr double kCommonSpikeRatio = 8;
/// A frame with more outlier pixels is an outlier as a whole.
constexpr size_t kMaximumOutlierPixelCount = 100;
/// The fraction by which an inexact dark frame can raise the background in the beam's area.
constexpr double kBackgroundDrift = 0.25;
/// Patterns are compared in this many cells along each axis, which averages out speckles and photon noise.
constexpr size_t kPatternCellCount = 16;

struct ScanDistribution {
  FrameDistribution frames;
  FrameDistribution::Histogram largest_spikes{};  ///< Of each frame; level 0 without a spike.
};

struct ScreenedFrame {
  FrameMeasurement measurement;
  std::vector<NonzeroPixel> spikes;  ///< By ascending index.
};

/// Compares single frames with the typical frame.
class FrameInspector {
 public:
  explicit FrameInspector(TypicalFrame typical)
      : typical_(std::move(typical)), is_in_beam_(find_beam_area(typical_)) {
    for (size_t index = 0; index < is_in_beam_.size(); ++index) {
      if (typical_.intensities[index] < 0) continue;
      typical_total_ += typical_.intensities[index];
      ++valid_pixel_count_;
      beam_pixel_count_ += is_in_beam_[index] ? 1 : 0;
    }
  }

  double get_typical_total() const { return typical_total_; }

  Result<ScreenedFrame> inspect_frame(const InputRecord& frame) {
    LOCKSTEP_RETURN_IF_ERROR(decode_nonzero_pixels(frame, pixels_));
    if (typical_.gain != 1) {
      for (NonzeroPixel& pixel : pixels_) pixel.intensity *= typical_.gain;
    }
    ScreenedFrame screened{measure_pixels(frame.kind == InputRecordKind::kCountFrame), find_spikes()};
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

  /// Returns FrameSummary::pattern_distance.
  Result<double> measure_pattern_distance(const InputRecord& frame) {
    LOCKSTEP_RETURN_IF_ERROR(decode_nonzero_pixels(frame, pixels_));
    expand_pixels();
    const auto [height, width] = typical_.shape;
    std::array<std::pair<double, double>, kPatternCellCount * kPatternCellCount> cells{};
    for (size_t row = 0, index = 0; row < height; ++row) {
      const size_t first_cell = row * kPatternCellCount / height * kPatternCellCount;
      for (size_t column = 0; column < width; ++column, ++index) {
        if (intensities_[index] < 0 || typical_.intensities[index] < 0) continue;
        auto& [sum, typical_sum] = cells[first_cell + column * kPatternCellCount / width];
        sum += intensities_[index];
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

  /// The new record equals that of a frame whose `indices` were masked.
  Status invalidate_pixels(std::span<const uint32_t> indices, OwnedInputRecord& frame) {
    if (indices.empty()) return {};
    LOCKSTEP_RETURN_IF_ERROR(decode_nonzero_pixels(frame.view, pixels_));
    expand_pixels();
    for (const uint32_t index : indices) intensities_[index] = kInvalidIntensity;
    encode_frame_record(frame.view.frame_index, frame.view.position, frame.view.shape, intensities_, record_);
    const ByteSpan bytes = to_bytes(record_);
    frame.bytes.assign(bytes.begin(), bytes.end());
    LOCKSTEP_ASSIGN_OR_RETURN(frame.view, parse_input_record(frame.bytes));
    return {};
  }

 private:
  void expand_pixels() {
    intensities_.assign(typical_.intensities.size(), 0);
    for (const auto [index, intensity] : pixels_) intensities_[index] = intensity;
  }

  FrameMeasurement measure_pixels(bool has_photon_counts) const {
    FrameMeasurement measurement;
    double beam_total = 0;
    double pair_count = 0;
    double background_square_sum = 0;
    double invalid_count = 0;
    for (const auto [index, intensity] : pixels_) {
      measurement.valid_total += std::max(intensity, 0.0f);
      const float typical_intensity = typical_.intensities[index];
      if (typical_intensity < 0) continue;
      // A frame with a few saturated pixels must not appear dim.
      const double value = intensity < 0 ? typical_intensity : intensity;
      invalid_count += intensity < 0 ? 1 : 0;
      measurement.total += value;
      beam_total += is_in_beam_[index] ? value : 0;
      background_square_sum += is_in_beam_[index] ? 0 : value * value;
      pair_count += value * (value - 1) / 2;
    }
    measurement.valid_total /= typical_.gain;
    const double background_pixel_count = std::max(valid_pixel_count_ - beam_pixel_count_, 1.0);
    const double area_ratio = beam_pixel_count_ / background_pixel_count;
    const double background = area_ratio * (measurement.total - beam_total);
    measurement.signal = beam_total - background;
    measurement.background_variance = (1 + area_ratio) * background;
    const double pixel_mean = (measurement.total - beam_total) / background_pixel_count;
    const double pixel_variance =
        std::max(background_square_sum / background_pixel_count - pixel_mean * pixel_mean, 0.0);
    const double signal_noise = std::sqrt((1 + area_ratio) * beam_pixel_count_ * pixel_variance);
    measurement.is_flat = measurement.signal <= kSignificance * signal_noise + kBackgroundDrift * background;
    measurement.saturated_fraction = invalid_count / static_cast<double>(typical_.intensities.size());
    if (has_photon_counts) {
      // Under a uniform background of any level, the pair count has this mean and an equal variance.
      const double expected_count =
          measurement.total * std::max(measurement.total - 1, 0.0) / (2 * std::max(valid_pixel_count_, 1.0));
      measurement.pair_excess = (pair_count - expected_count) / (std::sqrt(expected_count) + 1);
    }
    return measurement;
  }

  std::vector<NonzeroPixel> find_spikes() {
    std::vector<uint32_t> indices;
    bool is_expanded = false;
    for (const auto [index, intensity] : pixels_) {
      const float typical_intensity = typical_.intensities[index];
      if (intensity <= kSpikeContrast * (typical_intensity + 1) ||
          intensity <= kMinimumSpikeFraction * typical_total_)
        continue;
      if (!std::exchange(is_expanded, true)) expand_pixels();
      std::ranges::copy(find_isolated_cluster({typical_.shape, intensities_}, index, kSpikeContrast),
                        std::back_inserter(indices));
    }
    std::ranges::sort(indices);
    std::vector<NonzeroPixel> spikes;
    for (const uint32_t index : indices) {
      if (spikes.empty() || spikes.back().index != index) spikes.push_back({index, intensities_[index]});
    }
    return spikes;
  }

  TypicalFrame typical_;
  std::vector<bool> is_in_beam_;
  double typical_total_ = 0;
  double valid_pixel_count_ = 0;
  double beam_pixel_count_ = 0;
  std::vector<NonzeroPixel> pixels_;  ///< Of the current frame.
  std::vector<float> intensities_;
  std::string record_;
};

Result<ScanDistribution> reduce_distribution(Communicator& communicator,
                                             std::span<const ScreenedFrame> frames) {
  ScanDistribution distribution;
  for (const auto& [measurement, spikes] : frames) {
    distribution.frames.add_frame(measurement);
    const float largest =
        spikes.empty() ? 0 : std::ranges::max(spikes, {}, &NonzeroPixel::intensity).intensity;
    ++distribution.largest_spikes[convert_to_level(largest)];
  }
  using DistributionSum = PendingSum<int32_t, ScanDistribution>;
  LOCKSTEP_ASSIGN_OR_RETURN(DistributionSum sum, DistributionSum::start(communicator, distribution));
  return sum.wait();
}

/// Invalidates the spikes above `threshold`, and leaves only these in `screened.spikes`.
Status exclude_spikes(double threshold, FrameInspector& inspector, OwnedInputRecord& frame,
                      ScreenedFrame& screened) {
  std::erase_if(screened.spikes, [&](NonzeroPixel spike) { return spike.intensity <= threshold; });
  if (screened.spikes.empty()) return {};
  std::vector<uint32_t> indices(screened.spikes.size());
  std::ranges::transform(screened.spikes, indices.begin(), &NonzeroPixel::index);
  LOCKSTEP_RETURN_IF_ERROR(inspector.invalidate_pixels(indices, frame));
  LOCKSTEP_ASSIGN_OR_RETURN(const ScreenedFrame corrected, inspector.inspect_frame(frame.view));
  screened.measurement = corrected.measurement;
  return {};
}

Result<std::vector<FrameSummary>> summarize_frames(std::span<const OwnedInputRecord> frames,
                                                   std::span<const ScreenedFrame> screened,
                                                   const FrameClassifier& classifier,
                                                   FrameInspector& inspector) {
  std::vector<FrameSummary> summaries;
  for (size_t index = 0; index < frames.size(); ++index) {
    const InputRecord& frame = frames[index].view;
    const FrameMeasurement& measurement = screened[index].measurement;
    double distance = 0;
    if (classifier.has_bright_frames()) {
      LOCKSTEP_ASSIGN_OR_RETURN(distance, inspector.measure_pattern_distance(frame));
    }
    summaries.push_back({frame.frame_index, frame.position, static_cast<float>(measurement.total),
                         static_cast<float>(measurement.signal), static_cast<float>(distance),
                         classifier.classify_frame(measurement)});
  }
  return summaries;
}

std::optional<std::string_view> find_rejection_reason(const ScreenedFrame& screened, FrameClass frame_class,
                                                      const ScreeningOptions& options) {
  const FrameMeasurement& frame = screened.measurement;
  if (screened.spikes.size() > kMaximumOutlierPixelCount) return kOutlierReason;
  if (frame.saturated_fraction > options.maximum_saturated_fraction) return "saturated";
  if (frame_class == FrameClass::kBlank) {
    if (options.rejects_blank_frames) return "blank";
  } else if (!options.keeps_outliers && frame_class != FrameClass::kRegular) {
    return kOutlierReason;
  }
  return std::nullopt;
}

}  // namespace

Result<ExcludedPixels> screen_input(Communicator& communicator, ScreeningOptions options, FrameShape shape,
                                    RankInput& input) {
  PixelSums sums(shape);
  for (const OwnedInputRecord& frame : input.frames) LOCKSTEP_RETURN_IF_ERROR(sums.add_frame(frame.view));
  return screen_input(communicator, options, sums, input);
}

Result<ExcludedPixels> screen_input(Communicator& communicator, ScreeningOptions options,
                                    const PixelSums& sums, RankInput& input) {
  const TimelineSpan span(communicator, "screen_frames");
  LOCKSTEP_ASSIGN_OR_RETURN(TypicalFrame typical, compute_typical_frame(communicator, sums, input.frames));
  const uint64_t scan_frame_count = typical.frame_count;
  if (scan_frame_count == 0) return ExcludedPixels();
  options.keeps_outliers |= scan_frame_count < kMinimumScreenedFrameCount;
  ExcludedPixels excluded;
  if (!options.keeps_outliers) excluded.defective_indices = find_defective_pixels(typical);
  for (const uint32_t index : excluded.defective_indices) typical.intensities[index] = kInvalidIntensity;

  const bool scan_has_pattern = has_diffraction_pattern(typical);
  FrameInspector inspector(std::move(typical));
  std::vector<OwnedInputRecord> frames = std::exchange(input.frames, {});
  std::vector<ScreenedFrame> screened(frames.size());
  for (size_t index = 0; index < frames.size(); ++index) {
    LOCKSTEP_RETURN_IF_ERROR(inspector.invalidate_pixels(excluded.defective_indices, frames[index]));
    LOCKSTEP_ASSIGN_OR_RETURN(screened[index], inspector.inspect_frame(frames[index].view));
    if (options.keeps_outliers) screened[index].spikes.clear();
  }
  LOCKSTEP_ASSIGN_OR_RETURN(ScanDistribution distribution, reduce_distribution(communicator, screened));

  if (std::cmp_less(distribution.largest_spikes[0], scan_frame_count)) {
    const double common_spike = convert_to_intensity(find_quantile_level(distribution.largest_spikes, 0.5));
    const double threshold = std::min(kCommonSpikeRatio * common_spike, inspector.get_typical_total());
    for (size_t index = 0; index < frames.size(); ++index)
      LOCKSTEP_RETURN_IF_ERROR(exclude_spikes(threshold, inspector, frames[index], screened[index]));
    LOCKSTEP_ASSIGN_OR_RETURN(distribution, reduce_distribution(communicator, screened));
  }

  const FrameClassifier classifier(distribution.frames, scan_has_pattern);
  std::vector<uint64_t> sample_indices;
  if (classifier.has_strong_contrast()) {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto summaries,
                              summarize_frames(frames, screened, classifier, inspector));
    LOCKSTEP_ASSIGN_OR_RETURN(sample_indices, find_sample_frames(communicator, summaries, sums.get_shape()));
  }
  for (size_t index = 0; index < frames.size(); ++index) {
    const uint64_t frame_index = frames[index].view.frame_index;
    const FrameClass frame_class = std::ranges::binary_search(sample_indices, frame_index)
                                       ? FrameClass::kRegular
                                       : classifier.classify_frame(screened[index].measurement);
    if (const auto reason = find_rejection_reason(screened[index], frame_class, options)) {
      input.rejected_frames.push_back({frame_index, std::string(*reason)});
      continue;
    }
    for (const NonzeroPixel spike : screened[index].spikes)
      excluded.outliers.push_back({frame_index, spike.index});
    frames[index].intensity = screened[index].measurement.valid_total;
    input.frames.push_back(std::move(frames[index]));
  }
  return excluded;
}

}  // namespace lockstep::ptycho
