#include "ptycho/formats/files/grey_canvas.h"

#include <algorithm>
#include <array>

namespace lockstep::ptycho {
namespace {

struct Glyph {
  char character;
  std::array<uint8_t, 9> rows;  ///< Bit 4 is the leftmost dot. The last two rows are below the baseline.
};

constexpr Glyph kGlyphs[] = {{'0', {14, 17, 17, 17, 17, 17, 14}},
                             {'1', {4, 12, 4, 4, 4, 4, 14}},
                             {'2', {14, 17, 1, 2, 4, 8, 31}},
                             {'3', {14, 17, 1, 6, 1, 17, 14}},
                             {'4', {2, 6, 10, 18, 31, 2, 2}},
                             {'5', {31, 16, 30, 1, 1, 17, 14}},
                             {'6', {6, 8, 16, 30, 17, 17, 14}},
                             {'7', {31, 1, 2, 2, 4, 4, 4}},
                             {'8', {14, 17, 17, 14, 17, 17, 14}},
                             {'9', {14, 17, 17, 15, 1, 2, 12}},
                             {'.', {0, 0, 0, 0, 0, 0, 4}},
                             {'-', {0, 0, 0, 14}},
                             {'+', {0, 4, 4, 31, 4, 4}},
                             {'(', {2, 4, 8, 8, 8, 4, 2}},
                             {')', {8, 4, 2, 2, 2, 4, 8}},
                             {'A', {4, 10, 17, 17, 31, 17, 17}},
                             {'P', {30, 17, 17, 30, 16, 16, 16}},
                             {'a', {0, 0, 14, 1, 15, 17, 15}},
                             {'d', {1, 1, 15, 17, 17, 17, 15}},
                             {'e', {0, 0, 14, 17, 31, 16, 15}},
                             {'h', {16, 16, 30, 17, 17, 17, 17}},
                             {'i', {4, 0, 12, 4, 4, 4, 14}},
                             {'l', {12, 4, 4, 4, 4, 4, 14}},
                             {'m', {0, 0, 26, 21, 21, 21, 21}},
                             {'n', {0, 0, 30, 17, 17, 17, 17}},
                             {'p', {0, 0, 30, 17, 17, 17, 30, 16, 16}},
                             {'r', {0, 0, 22, 25, 16, 16, 16}},
                             {'s', {0, 0, 15, 16, 14, 1, 30}},
                             {'t', {8, 8, 30, 8, 8, 8, 6}},
                             {'u', {0, 0, 17, 17, 17, 17, 15}},
                             {'~', {0, 0, 17, 17, 17, 19, 29, 16, 16}}};

}  // namespace

void GreyCanvas::fill_rectangle(const Rectangle& area, uint8_t grey) {
  const Rectangle visible = area.intersect({0, 0, height, width});
  if (visible.is_empty()) return;
  for (int64_t row = visible.row; row < visible.end_row(); ++row)
    std::fill_n(&pixels[row * width + visible.column], visible.column_count, grey);
}

void GreyCanvas::draw_text(int64_t top, int64_t left, std::string_view text, int64_t dot_size) {
  for (const char character : text) {
    const Glyph* glyph = std::ranges::find(kGlyphs, character, &Glyph::character);
    for (int64_t row = 0; glyph != std::end(kGlyphs) && row < std::ssize(glyph->rows); ++row) {
      for (int64_t column = 0; column < kGlyphAdvance; ++column) {
        if ((glyph->rows[row] & (16 >> column)) != 0)
          fill_rectangle({top + row * dot_size, left + column * dot_size, dot_size, dot_size}, 0);
      }
    }
    left += kGlyphAdvance * dot_size;
  }
}

}  // namespace lockstep::ptycho
