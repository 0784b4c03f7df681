#include "ptycho/stages/frame_cropper.h"

#include <algorithm>

#include "ptycho/formats/input_error.h"

namespace lockstep::ptycho {
namespace {

/// Covers the rounding of the beam centre and the shift of a flipped crop.
constexpr double kMarginPixels = 2;

std::pair<uint32_t, uint32_t> get_retained_range(double center, uint32_t crop_size, uint32_t detector_size) {
  const double radius = crop_size / 2.0 + kMarginPixels;
  return {std::clamp<double>(center - radius, 0, detector_size),
          std::clamp<double>(center + radius + 1, 0, detector_size)};
}

}  // namespace

Result<StoredFrame> FrameCropper::crop_frame(const StoredFrame& whole, const GeometryOptions& geometry) {
  const FrameView& frame = whole.frame;
  const Position center = geometry.beam_center.value();
  const auto [top, bottom] = get_retained_range(center.row, geometry.crop_size, frame.shape.height);
  const auto [left, right] = get_retained_range(center.column, geometry.crop_size, frame.shape.width);
  const FrameShape shape{bottom - top, right - left};
  if (shape.pixel_count() == 0) return whole;  // The job reports a beam_center outside the detector.
  LOCKSTEP_ASSIGN_OR_RETURN(const ByteSpan rows, decompress_rows(frame, top, shape.height, row_buffer_));
  const size_t pixel_size_bytes = get_pixel_size_bytes(frame.pixel_type);
  pixels_.clear();
  for (size_t row = 0; row < shape.height; ++row) {
    const ByteSpan part =
        rows.subspan((row * frame.shape.width + left) * pixel_size_bytes, shape.width * pixel_size_bytes);
    pixels_.insert(pixels_.end(), part.begin(), part.end());
  }
  return StoredFrame{whole.frame_index,
                     {shape, frame.pixel_type, FrameEncoding::kRaw, pixels_},
                     StoredWindow{frame.shape, top, left}};
}

Result<FrameView> FrameCropper::expand_frame(const StoredFrame& stored) {
  if (!stored.window) return stored.frame;
  const auto& [shape, top, left] = *stored.window;
  const FrameShape crop_shape = stored.frame.shape;
  LOCKSTEP_RETURN_IF_ERROR(make_detector_shape(shape.height, shape.width).status());
  if (uint64_t{top} + crop_shape.height > shape.height || uint64_t{left} + crop_shape.width > shape.width) {
    return make_input_error("the stored crop at ({}, {}) exceeds the detector of {} x {}", top, left,
                            shape.height, shape.width);
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const FrameView crop, decompress_frame(stored.frame, row_buffer_));
  const size_t pixel_size_bytes = get_pixel_size_bytes(crop.pixel_type);
  const size_t row_size_bytes = crop_shape.width * pixel_size_bytes;
  // All bits set is the mask value of each integer type, and NaN as a float.
  pixels_.assign(shape.pixel_count() * pixel_size_bytes, std::byte{0xFF});
  for (size_t row = 0; row < crop_shape.height; ++row) {
    std::copy_n(&crop.bytes[row * row_size_bytes], row_size_bytes,
                &pixels_[((top + row) * shape.width + left) * pixel_size_bytes]);
  }
  return FrameView{shape, crop.pixel_type, FrameEncoding::kRaw, pixels_};
}

}  // namespace lockstep::ptycho
