#include "ptycho/solver/input/node_frames.h"

#include <cmath>
#include <numeric>

#include "ptycho/solver/node_cores.h"
#include "ptycho/solver/node_memory.h"
#include "ptycho/solver/node_output.h"
#include "ptycho/solver/reduce_fields.h"
#include "ptycho/solver/screening/input_screening.h"

namespace lockstep::ptycho {
namespace {

/// The range of a frame's total intensity in which the kernels' single-precision arithmetic is accurate.
constexpr double kMinimumMeanFrameIntensity = 1e-3;
constexpr double kMaximumFrameIntensity = 1e12;
/// A higher rate of outlier frames indicates a fault of the experiment.
constexpr int64_t kFramesPerExpectedOutlier = 20;
/// A node borrows frames only while all that it holds would fit into this fraction of its available memory.
constexpr double kMaximumMemoryFraction = 0.5;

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
  Extent row, column, height, width, kind;

  Position get_origin() const { return {row.get_minimum(), column.get_minimum()}; }
  Position get_position_extent() const {
    return {row.maximum - row.get_minimum(), column.maximum - column.get_minimum()};
  }
  FrameShape get_frame_shape() const {
    return {static_cast<uint32_t>(height.maximum), static_cast<uint32_t>(width.maximum)};
  }
  PixelType get_pixel_type() const {
    return kind.maximum == static_cast<double>(InputRecordKind::kIntensityFrame) ? PixelType::kFloat32
                                                                                 : PixelType::kUint16;
  }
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

FrameExtents measure_extents(std::span<const OwnedInputRecord> frames) {
  FrameExtents extents;
  for (const OwnedInputRecord& frame : frames) {
    extents.row.include_value(frame.view.position.row);
    extents.column.include_value(frame.view.position.column);
    extents.height.include_value(frame.view.shape.height);
    extents.width.include_value(frame.view.shape.width);
    extents.kind.include_value(static_cast<double>(frame.view.kind));
  }
  return extents;
}

/// Collective. Fails unless there are frames, and all have one shape.
Result<FrameExtents> reduce_extents(Communicator& communicator, FrameExtents extents,
                                    const RankInput& input) {
  LOCKSTEP_ASSIGN_OR_RETURN(extents, reduce_fields<double>(communicator, extents, Reduction::kMaximum));
  if (extents.height.maximum < 0) return describe_empty_input(communicator, input);
  if (extents.height.get_minimum() == extents.height.maximum &&
      extents.width.get_minimum() == extents.width.maximum)
    return extents;
  return make_error(ErrorCode::kInvalidArgument, "the frames' shapes vary from {} x {} to {} x {}",
                    extents.height.get_minimum(), extents.width.get_minimum(), extents.height.maximum,
                    extents.width.maximum);
}

/// Collective. Also writes the excluded pixels and the beam centre to the output.
Status screen_frames(Gang& gang, FrameShape shape, RankInput& input) {
  const TimelineSpan span(gang.communicator(), "screen_frames");
  LOCKSTEP_ASSIGN_OR_RETURN(const SolverParameters parameters, decode_solver_parameters(gang.parameters()));
  LOCKSTEP_ASSIGN_OR_RETURN(ExcludedPixels pixels,
                            screen_input(gang.communicator(), parameters.screening, shape, input));
  if (gang.rank() != 0) pixels.defective_indices.clear();
  if (pixels != ExcludedPixels{})
    LOCKSTEP_RETURN_IF_ERROR(gang.write_record(to_bytes(encode_excluded_pixels_record(pixels))));
  if (input.beam_center)
    LOCKSTEP_RETURN_IF_ERROR(
        gang.write_record(to_bytes(encode_beam_center_output_record(*input.beam_center))));
  return {};
}

/// Collective over the node.
Status write_unused_frames(Gang& gang, RankInput input) {
  const bool has_unused_frames = !input.rejected_frames.empty() || input.duplicate_count > 0;
  const FrameList frames{.rejected_frames = std::move(input.rejected_frames),
                         .duplicate_count = input.duplicate_count};
  return write_through_first_rank(gang, has_unused_frames ? encode_frame_list_record(frames) : "");
}

/// Returns everything but the frame count and the intensity.
Result<ScanSummary> summarize_extents(const FrameExtents& extents) {
  const Position origin = extents.get_origin();
  const Position extent = extents.get_position_extent();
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
  return ScanSummary{.frame_shape = extents.get_frame_shape(),
                     .origin = origin,
                     .position_extent = extent,
                     .pixel_type = extents.get_pixel_type()};
}

Result<double> decode_frame(const InputRecord& frame, std::span<const uint32_t> order, PixelType type,
                            std::byte* pixels) {
  return type == PixelType::kUint16
             ? decode_frame_pixels(frame, order, {reinterpret_cast<uint16_t*>(pixels), order.size()})
             : decode_frame_pixels(frame, order, {reinterpret_cast<float*>(pixels), order.size()});
}

/// Collective over the node.
Result<NodeCapacity> measure_capacity(Communicator& communicator, FrameShape shape, PixelType pixel_type) {
  NodeCapacity capacity;
  LOCKSTEP_ASSIGN_OR_RETURN(capacity.core_share, compute_core_share(communicator));
  if (is_single_host(communicator) || communicator.local_rank() != 0) return capacity;
  LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t available_bytes, read_available_memory_size());
  const double frame_count = kMaximumMemoryFraction * static_cast<double>(available_bytes) *
                             communicator.local_rank_count() / communicator.host_rank_count() /
                             static_cast<double>(shape.pixel_count() * get_pixel_size_bytes(pixel_type));
  capacity.maximum_frame_count = static_cast<uint32_t>(std::min<double>(frame_count, UINT32_MAX));
  return capacity;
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

void NodeFrames::decode_borrowed_frame(size_t index) const {
  held_records->is_decoded[index - positions.size()] = true;
  // The frame's owner has decoded the same record.
  LOCKSTEP_CHECK(
      decode_frame(get_record(index), held_records->pixel_order, scan.pixel_type, get_pixels(index)).ok());
}

Result<NodeFrames> make_node_frames(Communicator& communicator, const ScanSummary& scan,
                                    const NodeShare& share) {
  const TimelineSpan span(communicator, "decode_frames");
  NodeFrames frames{.scan = scan,
                    .kernel_kind = select_fastest_kernel(scan.frame_shape),
                    .excluded_pixels = share.excluded_pixels};
  frames.borrowed_count = std::ranges::count(share.frames, false, &ReceivedFrame::is_own);
  frames.groups = share.groups;
  frames.group_buffer = share.group_buffer;
  const size_t held_count = share.frames.size();
  HeldRecords held{.buffer = share.buffer};
  NodeArrayAllocator allocator;
  allocator.add_array(frames.positions, held_count);
  allocator.add_array(frames.frame_indices, held_count);
  allocator.add_array(frames.item_ids, held_count);
  allocator.add_array(held.is_decoded, frames.borrowed_count);
  allocator.add_array(frames.pixels, held_count * frames.get_frame_size_bytes());
  LOCKSTEP_ASSIGN_OR_RETURN(frames.buffer, allocator.allocate_arrays(communicator));
  frames.positions = frames.positions.first(held_count - frames.borrowed_count);

  held.pixel_order = make_frame_kernel(frames.kernel_kind, scan.frame_shape, 1)->make_pixel_order();
  for (size_t index = communicator.local_rank(); index < held_count;
       index += communicator.local_rank_count()) {
    const InputRecord& frame = share.frames[index].view;
    if (share.frames[index].is_own) {
      LOCKSTEP_RETURN_IF_ERROR(
          decode_frame(frame, held.pixel_order, scan.pixel_type, frames.get_pixels(index)).status());
    }
    frames.get_held_positions()[index] = {frame.position.row - scan.origin.row,
                                          frame.position.column - scan.origin.column};
    frames.frame_indices[index] = frame.frame_index;
    frames.item_ids[index] = share.frames[index].item_id;
  }
  for (const ReceivedFrame& frame : share.frames) held.records.push_back(frame.view);
  frames.held_records = std::make_shared<HeldRecords>(std::move(held));
  LOCKSTEP_RETURN_IF_ERROR(communicator.node_barrier());
  return frames;
}

Result<NodeFrames> load_node_frames(Gang& gang, RankInput input, bool shares_frames) {
  Communicator& communicator = gang.communicator();
  LOCKSTEP_ASSIGN_OR_RETURN(FrameExtents extents,
                            reduce_extents(communicator, measure_extents(input.frames), input));
  LOCKSTEP_RETURN_IF_ERROR(screen_frames(gang, extents.get_frame_shape(), input));
  const FrameExtents used_extents = measure_extents(input.frames);

  // The next three allreduces overlap.
  using TotalSum = PendingSum<int64_t, FrameTotals>;
  LOCKSTEP_ASSIGN_OR_RETURN(FrameTotals totals, count_rank_frames(input));
  LOCKSTEP_ASSIGN_OR_RETURN(TotalSum total_sum, TotalSum::start(communicator, totals));
  ExchangeOptions options{extents.get_origin(), extents.get_position_extent(), extents.get_frame_shape()};
  // On one host, the nodes' times show only the order of their scheduling.
  if (shares_frames && !is_single_host(communicator)) options.holder_count = kMaximumHolderCount;
  LOCKSTEP_ASSIGN_OR_RETURN(options.capacity,
                            measure_capacity(communicator, options.frame_shape, extents.get_pixel_type()));
  LOCKSTEP_ASSIGN_OR_RETURN(
      FrameExchange exchange,
      FrameExchange::start(communicator, std::exchange(input.frames, {}), input.total_record_count, options));
  LOCKSTEP_ASSIGN_OR_RETURN(extents, reduce_extents(communicator, used_extents, input));

  LOCKSTEP_RETURN_IF_ERROR(write_unused_frames(gang, std::move(input)));
  LOCKSTEP_ASSIGN_OR_RETURN(ScanSummary scan, summarize_extents(extents));
  LOCKSTEP_ASSIGN_OR_RETURN(totals, total_sum.wait());
  scan.frame_count = totals.frame_count;
  scan.rejection_count = totals.rejection_count;
  scan.duplicate_count = totals.duplicate_count;
  scan.mean_frame_intensity = totals.get_mean_intensity();
  LOCKSTEP_RETURN_IF_ERROR(validate_totals(scan));
  if (gang.rank() == 0 &&
      totals.outlier_count > std::max<int64_t>(1, totals.frame_count / kFramesPerExpectedOutlier)) {
    LOCKSTEP_RETURN_IF_ERROR(gang.write_record(
        to_bytes(encode_warning_record(fmt::format("{} frames are far brighter or dimmer than the others and "
                                                   "were rejected as outliers; check the beam and the "
                                                   "exposure, or give --keep-outliers",
                                                   totals.outlier_count)))));
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const NodeShare share, exchange.receive_share());
  return make_node_frames(communicator, scan, share);
}

}  // namespace lockstep::ptycho
