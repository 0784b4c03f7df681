#include "ptycho/solver/screening/input_screening.h"

#include "ptycho/solver/node_threads.h"
#include "ptycho/solver/reduce_fields.h"
#include "ptycho/solver/screening/frame_inspector.h"
#include "ptycho/solver/screening/sample_regions.h"

namespace lockstep::ptycho {
namespace {

/// Spikes in most frames are single photons on an integrating detector. An outlier exceeds them by this
/// factor.
constexpr double kCommonSpikeRatio = 8;
/// A frame with more outlier pixels is an outlier as a whole.
constexpr size_t kMaximumOutlierPixelCount = 100;
/// A higher rate of outlier frames indicates a fault of the experiment.
constexpr uint64_t kFramesPerExpectedOutlier = 20;

struct ScanDistribution {
  FrameDistribution frames;
  FrameDistribution::Histogram largest_spikes{};  ///< Of each frame; level 0 without a spike.
};

/// What all ranks need of rank 0's ScreeningContext.
struct ContextSummary {
  uint64_t frame_count = 0;
  uint64_t defective_count = 0;
  double gain_ratio = 1;  ///< The context's gain / the block's.
};

/// Collective with a `context`, which takes the block's `gain` if it has no frame yet.
Result<ContextSummary> share_context(Communicator& communicator, ScreeningContext* context, float gain) {
  if (context == nullptr) return ContextSummary();
  const auto frame_count = static_cast<uint64_t>(context->distribution.count_frames());
  if (frame_count == 0) context->gain = gain;
  ContextSummary summary{frame_count, context->defective_indices.size(), context->gain / gain};
  LOCKSTEP_RETURN_IF_ERROR(communicator.broadcast(std::as_writable_bytes(std::span(&summary, 1)), 0));
  return summary;
}

void scale_measurement(double factor, FrameMeasurement& measurement) {
  measurement.total *= factor;
  measurement.signal *= factor;
  measurement.background_variance *= factor;
}

/// Collective. Returns the sum of all ranks' `frames` and `other_frames`.
Result<ScanDistribution> reduce_distribution(Communicator& communicator,
                                             std::span<const ScreenedFrame> frames,
                                             const FrameDistribution& other_frames = {}) {
  ScanDistribution distribution{other_frames};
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
Status exclude_spikes(double threshold, const FrameInspector& inspector, OwnedInputRecord& frame,
                      ScreenedFrame& screened) {
  std::erase_if(screened.spikes, [&](NonzeroPixel spike) { return spike.intensity <= threshold; });
  if (screened.spikes.empty()) return {};
  std::vector<uint32_t> indices(screened.spikes.size());
  std::ranges::transform(screened.spikes, indices.begin(), &NonzeroPixel::index);
  LOCKSTEP_RETURN_IF_ERROR(invalidate_pixels(indices, frame));
  LOCKSTEP_ASSIGN_OR_RETURN(const ScreenedFrame corrected, inspector.inspect_frame(frame));
  screened.measurement = corrected.measurement;
  return {};
}

FrameSummary summarize_frame(const InputRecord& frame, const FrameMeasurement& measurement, double distance,
                             FrameClass frame_class) {
  return {frame.frame_index,
          frame.position,
          static_cast<float>(measurement.total),
          static_cast<float>(measurement.signal),
          static_cast<float>(distance),
          frame_class};
}

Result<std::vector<FrameSummary>> summarize_frames(std::span<const OwnedInputRecord> frames,
                                                   std::span<const ScreenedFrame> screened,
                                                   const FrameClassifier& classifier,
                                                   const FrameInspector& inspector, size_t thread_count) {
  std::vector<FrameSummary> summaries(frames.size());
  LOCKSTEP_RETURN_IF_ERROR(run_on_threads(frames.size(), thread_count, [&](size_t index) -> Status {
    const InputRecord& frame = frames[index].view;
    const FrameMeasurement& measurement = screened[index].measurement;
    double distance = 0;
    if (classifier.has_bright_frames()) {
      LOCKSTEP_ASSIGN_OR_RETURN(distance, inspector.measure_pattern_distance(frame));
    }
    summaries[index] = summarize_frame(frame, measurement, distance, classifier.classify_frame(measurement));
    return {};
  }));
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

std::optional<std::string> make_outlier_warning(uint64_t outlier_count, uint64_t used_count) {
  if (outlier_count <= std::max<uint64_t>(1, used_count / kFramesPerExpectedOutlier)) return std::nullopt;
  return fmt::format(
      "{} frames are far brighter or dimmer than the others and were rejected as outliers; check "
      "the beam and the exposure, or give --keep-outliers",
      outlier_count);
}

Result<ExcludedPixels> screen_input(Communicator& communicator, ScreeningOptions options, FrameShape shape,
                                    RankInput& input, ScreeningContext* context) {
  PixelSums sums(shape);
  std::vector<NonzeroPixel> pixels;
  for (OwnedInputRecord& frame : input.frames) {
    LOCKSTEP_RETURN_IF_ERROR(decode_nonzero_pixels(frame.view, pixels));
    sums.add_frame(frame.view.kind, pixels);
    frame.digest = make_frame_digest(shape, pixels);
  }
  return screen_input(communicator, options, sums, /*thread_count=*/1, input, context);
}

Result<ExcludedPixels> screen_input(Communicator& communicator, ScreeningOptions options,
                                    const PixelSums& sums, size_t thread_count, RankInput& input,
                                    ScreeningContext* context) {
  const TimelineSpan span(communicator, "screen_frames");
  LOCKSTEP_ASSIGN_OR_RETURN(TypicalFrame typical, compute_typical_frame(communicator, sums, input.frames));
  const uint64_t scan_frame_count = typical.frame_count;
  if (scan_frame_count == 0) return ExcludedPixels();
  LOCKSTEP_ASSIGN_OR_RETURN(const ContextSummary earlier, share_context(communicator, context, typical.gain));
  const bool has_pixel_statistics = scan_frame_count >= kMinimumScreenedFrameCount;
  options.keeps_outliers |= !has_pixel_statistics && earlier.frame_count < kMinimumScreenedFrameCount;
  ExcludedPixels excluded;
  if (has_pixel_statistics && !options.keeps_outliers) {
    excluded.defective_indices = find_defective_pixels(typical);
  } else if (earlier.defective_count > 0) {
    excluded.defective_indices = context->defective_indices;
    excluded.defective_indices.resize(earlier.defective_count);
    LOCKSTEP_RETURN_IF_ERROR(communicator.broadcast<uint32_t>(excluded.defective_indices, 0));
  }
  if (!typical.intensities.empty()) {
    for (const uint32_t index : excluded.defective_indices) typical.intensities[index] = kInvalidIntensity;
  }

  const bool scan_has_pattern = has_diffraction_pattern(typical);
  const FrameInspector inspector(std::move(typical));
  std::vector<OwnedInputRecord> frames = std::exchange(input.frames, {});
  std::vector<ScreenedFrame> screened(frames.size());
  LOCKSTEP_RETURN_IF_ERROR(run_on_threads(frames.size(), thread_count, [&](size_t index) -> Status {
    LOCKSTEP_RETURN_IF_ERROR(invalidate_pixels(excluded.defective_indices, frames[index]));
    LOCKSTEP_ASSIGN_OR_RETURN(screened[index], inspector.inspect_frame(frames[index]));
    frames[index].digest.reset();
    if (options.keeps_outliers) screened[index].spikes.clear();
    return {};
  }));
  LOCKSTEP_ASSIGN_OR_RETURN(ScanDistribution distribution, reduce_distribution(communicator, screened));

  if (std::cmp_less(distribution.largest_spikes[0], scan_frame_count)) {
    const double common_spike = convert_to_intensity(find_quantile_level(distribution.largest_spikes, 0.5));
    const double threshold = std::min(kCommonSpikeRatio * common_spike, inspector.get_typical_total());
    LOCKSTEP_RETURN_IF_ERROR(run_on_threads(frames.size(), thread_count, [&](size_t index) {
      return exclude_spikes(threshold, inspector, frames[index], screened[index]);
    }));
    LOCKSTEP_ASSIGN_OR_RETURN(distribution, reduce_distribution(communicator, screened));
  }

  if (earlier.frame_count > 0) {
    for (ScreenedFrame& frame : screened) scale_measurement(earlier.gain_ratio, frame.measurement);
    LOCKSTEP_ASSIGN_OR_RETURN(distribution,
                              reduce_distribution(communicator, screened, context->distribution));
  }

  const FrameClassifier classifier(distribution.frames, scan_has_pattern);
  std::vector<uint64_t> sample_indices;
  if (classifier.has_strong_contrast()) {
    LOCKSTEP_ASSIGN_OR_RETURN(auto summaries,
                              summarize_frames(frames, screened, classifier, inspector, thread_count));
    if (context != nullptr) std::ranges::copy(context->used_frames, std::back_inserter(summaries));
    LOCKSTEP_ASSIGN_OR_RETURN(sample_indices, find_sample_frames(communicator, summaries, sums.get_shape()));
  }
  FrameDistribution beam_frames;
  std::vector<FrameSummary> used_frames;
  for (size_t index = 0; index < frames.size(); ++index) {
    const uint64_t frame_index = frames[index].view.frame_index;
    const FrameMeasurement& measurement = screened[index].measurement;
    const FrameClass measured_class = classifier.classify_frame(measurement);
    if (measured_class != FrameClass::kDim && measured_class != FrameClass::kBlank)
      beam_frames.add_frame(measurement);
    const FrameClass frame_class =
        std::ranges::binary_search(sample_indices, frame_index) ? FrameClass::kRegular : measured_class;
    if (const auto reason = find_rejection_reason(screened[index], frame_class, options)) {
      input.rejected_frames.push_back({frame_index, std::string(*reason)});
      continue;
    }
    if (context != nullptr)
      used_frames.push_back(summarize_frame(frames[index].view, measurement, NAN, FrameClass::kRegular));
    for (const NonzeroPixel spike : screened[index].spikes)
      excluded.outliers.push_back({frame_index, spike.index});
    frames[index].intensity = measurement.valid_total;
    input.frames.push_back(std::move(frames[index]));
  }
  if (context == nullptr) return excluded;

  LOCKSTEP_ASSIGN_OR_RETURN(const ScanDistribution block, reduce_distribution(communicator, {}, beam_frames));
  if (communicator.rank() == 0) {
    context->add_distribution(block.frames);
    context->defective_indices = excluded.defective_indices;
  }
  LOCKSTEP_RETURN_IF_ERROR(context->gather_used_frames(communicator, used_frames));
  return excluded;
}

}  // namespace lockstep::ptycho
