#include "ptycho/pipeline/frame_cropper.h"

#include <algorithm>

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

Result<FrameView> FrameCropper::mask_outside_crop(const FrameView& frame) {
  const Position center = geometry_.beam_center.value();
  const auto [top, bottom] = get_retained_range(center.row, geometry_.crop_size, frame.shape.height);
  const auto [left, right] = get_retained_range(center.column, geometry_.crop_size, frame.shape.width);
  LOCKSTEP_ASSIGN_OR_RETURN(const ByteSpan rows, decompress_rows(frame, top, bottom - top, row_buffer_));
  // All bits set is the mask value of each integer type, and NaN as a float.
  pixels_.assign(get_raw_size_bytes(frame), std::byte{0xFF});
  const size_t pixel_size_bytes = get_pixel_size_bytes(frame.pixel_type);
  const size_t row_size_bytes = frame.shape.width * pixel_size_bytes;
  for (size_t offset = left * pixel_size_bytes; offset < rows.size(); offset += row_size_bytes) {
    std::copy_n(&rows[offset], (right - left) * pixel_size_bytes, &pixels_[top * row_size_bytes + offset]);
  }
  return FrameView{frame.shape, frame.pixel_type, FrameEncoding::kRaw, pixels_};
}

}  // namespace lockstep::ptycho
