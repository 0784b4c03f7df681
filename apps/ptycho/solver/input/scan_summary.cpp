#include "ptycho/solver/input/scan_summary.h"

#include <cmath>
#include <numeric>

#include "ptycho/solver/reduce_fields.h"
#include "ptycho/solver/screening/input_screening.h"

namespace lockstep::ptycho {
namespace {

/// The range of a frame's total intensity in which the kernels' single-precision arithmetic is accurate.
constexpr double kMinimumMeanFrameIntensity = 1e-3;
constexpr double kMaximumFrameIntensity = 1e12;

/// Sums over frames. The intensity is in fixed point, so that the order of the frames has no effect.
struct FrameTotals {
  static constexpr double kFractionScale = 0x1p32;

  int64_t rejection_count = 0;
  int64_t duplicate_count = 0;
  int64_t outlier_count = 0;
  int64_t frame_count = 0;
  int64_t whole_intensity = 0;
  int64_t fractional_intensity = 0;

  void add_frame(double intensity) {
    ++frame_count;
    whole_intensity += static_cast<int64_t>(intensity);
    fractional_intensity += static_cast<int64_t>((intensity - std::floor(intensity)) * kFractionScale);
  }
  double get_mean_intensity() const {
    return (whole_intensity + fractional_intensity / kFractionScale) / frame_count;
  }
};

/// The least and greatest value of one property of the frames.
struct Extent {
  double negated_minimum = -HUGE_VAL;
  double maximum = -HUGE_VAL;

  double get_minimum() const { return 0 - negated_minimum; }
  void include_value(double value) {
    negated_minimum = std::max(negated_minimum, -value);
    maximum = std::max(maximum, value);
  }
};

struct FrameExtents {
  Extent row, column, height, width;
  double has_intensity_frames = 0;
};

/// Collective. Returns the error for an input without frames, with the rejections of all ranks.
Status describe_empty_input(Communicator& communicator, const RankInput& input) {
  std::string reasons;
  for (const RejectedFrame& frame : input.rejected_frames) reasons.append(frame.reason).push_back('\0');
  const uint64_t size_bytes = reasons.size();
  std::vector<uint64_t> sizes(communicator.rank_count());
  LOCKSTEP_RETURN_IF_ERROR(communicator.allgather<uint64_t>({&size_bytes, 1}, sizes));
  std::string all_reasons(std::reduce(sizes.begin(), sizes.end()), '\0');
  LOCKSTEP_RETURN_IF_ERROR(communicator.allgather_v<char>(reasons, all_reasons, sizes));
  std::map<std::string_view, uint64_t> counts;
  for (size_t offset = 0; offset < all_reasons.size();) {
    const std::string_view reason(&all_reasons[offset]);
    ++counts[reason];
    offset += reason.size() + 1;
  }
  std::string message = "the scan has no usable frame";
  for (const auto& [reason, count] : counts) message += fmt::format("; {} rejected as {}", count, reason);
  return {ErrorCode::kInvalidArgument, message};
}

FrameExtents measure_extents(const RankInput& input) {
  FrameExtents extents{.has_intensity_frames = input.has_intensity_frames ? 1.0 : 0.0};
  for (const OwnedInputRecord& frame : input.frames) {
    extents.row.include_value(frame.view.position.row);
    extents.column.include_value(frame.view.position.column);
    extents.height.include_value(frame.view.shape.height);
    extents.width.include_value(frame.view.shape.width);
  }
  return extents;
}

/// Returns everything but the totals.
Result<ScanSummary> summarize_extents(const FrameExtents& extents) {
  const Position origin{extents.row.get_minimum(), extents.column.get_minimum()};
  const Position extent{extents.row.maximum - origin.row, extents.column.maximum - origin.column};
  const double height = std::floor(extent.row) + 2 * kMaximumCorrectionPixels + extents.height.maximum;
  const double width = std::floor(extent.column) + 2 * kMaximumCorrectionPixels + extents.width.maximum;
  if (height * width > kMaximumObjectPixelCount) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "the positions span rows {:.6g} to {:.6g} and columns {:.6g} to {:.6g}, so the object of "
        "{:.6g} x {:.6g} pixels exceeds the maximum of {} pixels; check their units and outliers",
        origin.row, extents.row.maximum, origin.column, extents.column.maximum, height, width,
        kMaximumObjectPixelCount);
  }
  return ScanSummary{
      .frame_shape = {static_cast<uint32_t>(extents.height.maximum),
                      static_cast<uint32_t>(extents.width.maximum)},
      .origin = origin,
      .position_extent = extent,
      .pixel_type = extents.has_intensity_frames > 0 ? PixelType::kFloat32 : PixelType::kUint16};
}

Result<FrameTotals> count_rank_frames(const RankInput& input) {
  FrameTotals totals{std::ssize(input.rejected_frames), static_cast<int64_t>(input.duplicate_count),
                     std::ranges::count(input.rejected_frames, kOutlierReason, &RejectedFrame::reason)};
  for (const OwnedInputRecord& frame : input.frames) {
    if (frame.intensity > kMaximumFrameIntensity) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the total count {:g} of frame {} exceeds the maximum of {:g}", frame.intensity,
                        frame.view.frame_index, kMaximumFrameIntensity);
    }
    totals.add_frame(frame.intensity);
  }
  return totals;
}

Status validate_totals(const ScanSummary& scan) {
  if (scan.frame_count > kMaximumUsedFrameCount) {
    return make_error(ErrorCode::kInvalidArgument, "the scan's {} frames exceed the maximum of {}",
                      scan.frame_count, kMaximumUsedFrameCount);
  }
  if (scan.mean_frame_intensity < kMinimumMeanFrameIntensity) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the mean total count of a frame, {:g}, is below the minimum of {:g}",
                      scan.mean_frame_intensity, kMinimumMeanFrameIntensity);
  }
  return {};
}

}  // namespace

Result<ScanSummary> summarize_scan(Communicator& communicator, const RankInput& input) {
  using TotalSum = PendingSum<int64_t, FrameTotals>;
  LOCKSTEP_ASSIGN_OR_RETURN(FrameTotals totals, count_rank_frames(input));
  LOCKSTEP_ASSIGN_OR_RETURN(TotalSum total_sum, TotalSum::start(communicator, totals));
  LOCKSTEP_ASSIGN_OR_RETURN(const FrameExtents extents,
                            reduce_fields<double>(communicator, measure_extents(input), Reduction::kMaximum));
  LOCKSTEP_ASSIGN_OR_RETURN(totals, total_sum.wait());
  if (totals.frame_count == 0) return describe_empty_input(communicator, input);
  LOCKSTEP_ASSIGN_OR_RETURN(ScanSummary scan, summarize_extents(extents));
  scan.frame_count = totals.frame_count;
  scan.rejection_count = totals.rejection_count;
  scan.outlier_count = totals.outlier_count;
  scan.duplicate_count = totals.duplicate_count;
  scan.mean_frame_intensity = totals.get_mean_intensity();
  LOCKSTEP_RETURN_IF_ERROR(validate_totals(scan));
  return scan;
}

}  // namespace lockstep::ptycho
