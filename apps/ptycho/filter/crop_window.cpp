#include "ptycho/filter/crop_window.h"

namespace lockstep::ptycho {

CropWindow::CropWindow(FrameShape detector_shape, const ScanGeometry& geometry)
    : detector_width_(detector_shape.width) {
  const AxisMapping inverse = geometry.detector_orientation.get_inverse();
  const auto [height, width] = geometry.frame_shape;
  rows_ = make_axis(inverse.swaps_axes ? width : height, detector_shape.height, geometry.beam_row,
                    inverse.negates_y);
  columns_ = make_axis(inverse.swaps_axes ? height : width, detector_shape.width, geometry.beam_column,
                       inverse.negates_x);
  if (inverse == AxisMapping{}) return;
  for (uint32_t index = 0; index < height * width; ++index) {
    uint32_t row = index / width;
    uint32_t column = index % width;
    if (inverse.swaps_axes) std::swap(row, column);
    if (inverse.negates_y) row = rows_.size - 1 - row;
    if (inverse.negates_x) column = columns_.size - 1 - column;
    source_indices_.push_back(row * columns_.size + column);
  }
}

std::optional<uint32_t> CropWindow::find_pixel(uint32_t detector_index) const {
  // A pixel before the window wraps around to a large offset.
  const uint32_t row = detector_index / detector_width_ - rows_.detector_offset;
  const uint32_t column = detector_index % detector_width_ - columns_.detector_offset;
  if (row >= rows_.covered_size || column >= columns_.covered_size) return std::nullopt;
  return (rows_.window_offset + row) * columns_.size + columns_.window_offset + column;
}

CropWindow::Axis CropWindow::make_axis(uint32_t size, uint32_t detector_size, uint32_t beam_index,
                                       bool is_flipped) {
  // The beam must be at size / 2 after the flip.
  const uint32_t size_before_beam = (size - is_flipped) / 2;
  const uint32_t covered_before_beam = std::min(size_before_beam, beam_index);
  return {.size = size,
          .covered_size = covered_before_beam + std::min(size - size_before_beam, detector_size - beam_index),
          .detector_offset = beam_index - covered_before_beam,
          .window_offset = size_before_beam - covered_before_beam};
}

}  // namespace lockstep::ptycho
