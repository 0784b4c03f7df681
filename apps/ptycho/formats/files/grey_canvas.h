// An 8-bit greyscale raster with the few glyphs that the picture of a result needs.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "lockstep/rectangle.h"

namespace lockstep::ptycho {

struct GreyCanvas {
  /// Of a glyph with a dot_size of 1. The advance includes the space after the glyph.
  static constexpr int64_t kGlyphHeight = 7;
  static constexpr int64_t kGlyphAdvance = 6;
  static constexpr uint8_t kWhite = 255;

  GreyCanvas(int64_t row_count, int64_t column_count)
      : height(row_count), width(column_count), pixels(row_count * column_count, kWhite) {}

  /// Ignores the part of `area` that is outside the canvas.
  void fill_rectangle(const Rectangle& area, uint8_t grey);
  /// Draws `text` in black. '~' is the micro sign, and a character without a glyph is a space.
  void draw_text(int64_t top, int64_t left, std::string_view text, int64_t dot_size);

  int64_t height;
  int64_t width;
  std::vector<uint8_t> pixels;  ///< Row-major.
};

}  // namespace lockstep::ptycho
