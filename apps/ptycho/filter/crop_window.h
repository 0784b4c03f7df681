// The rectangle of detector pixels that becomes a solver frame.
#pragma once

#include <algorithm>

#include "ptycho/formats/scan_geometry.h"

namespace lockstep::ptycho {

/// The window has the detector's orientation and may extend beyond its edges.
class CropWindow {
 public:
  CropWindow(FrameShape detector_shape, const ScanGeometry& geometry);

  /// The rows of the detector that the window covers.
  uint32_t get_first_row() const { return rows_.detector_offset; }
  uint32_t get_row_count() const { return rows_.covered_size; }

  /// Returns the index in the window of a detector pixel, if the window covers it.
  std::optional<uint32_t> find_pixel(uint32_t detector_index) const;

  /// Copies the covered pixels of `detector_rows`, which begin with get_first_row(). `window` is empty, or
  /// the result of an earlier call with the same `outside_value`.
  template <typename Pixel>
  void copy_pixels(const Pixel* detector_rows, Pixel outside_value, std::vector<Pixel>& window) const {
    window.resize(size_t{rows_.size} * columns_.size, outside_value);
    for (size_t row = 0; row < rows_.covered_size; ++row) {
      std::copy_n(detector_rows + row * detector_width_ + columns_.detector_offset, columns_.covered_size,
                  &window[(rows_.window_offset + row) * columns_.size + columns_.window_offset]);
    }
  }

  /// Flips or rotates the `pixels` of a window into the solver's orientation.
  template <typename Pixel>
  void orient_pixels(std::vector<Pixel>& pixels) const {
    if (source_indices_.empty()) return;
    const std::vector<Pixel> window = pixels;
    std::ranges::transform(source_indices_, pixels.begin(), [&](uint32_t index) { return window[index]; });
  }

 private:
  struct Axis {
    uint32_t size = 0;
    uint32_t covered_size = 0;     ///< The part that is on the detector.
    uint32_t detector_offset = 0;  ///< Where the covered part begins.
    uint32_t window_offset = 0;
  };

  static Axis make_axis(uint32_t size, uint32_t detector_size, uint32_t beam_index, bool is_flipped);

  uint32_t detector_width_;
  Axis rows_;
  Axis columns_;
  std::vector<uint32_t> source_indices_;  ///< Of each oriented pixel. Empty for the identity.
};

}  // namespace lockstep::ptycho
