#include "ptycho/formats/files/result_picture.h"

#include <png.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <fstream>
#include <numeric>

#include "ptycho/formats/files/file_io.h"
#include "ptycho/formats/files/grey_canvas.h"
#include "ptycho/formats/input_error.h"
#include "utilities/statistics.h"

namespace lockstep::ptycho {
namespace {

/// The longer side of the image is scaled into this range by a whole factor.
constexpr int64_t kMinimumPanelSide = 400;
constexpr int64_t kMaximumPanelSide = 1600;
/// Of the pixels at each end of a grey scale, so that outliers do not reduce the contrast.
constexpr double kClippedFraction = 0.005;
constexpr float kMinimumValueRange = 1e-4F;

/// Returns the pixels [begin, end) of one axis that are within an eighth of a frame of the beam's centre.
std::pair<uint32_t, uint32_t> get_scanned_range(std::span<const Position> positions, double Position::*axis,
                                                uint32_t frame_side, uint32_t object_side) {
  if (positions.empty()) return {0, object_side};
  const auto [first, last] = std::ranges::minmax(positions, {}, axis);
  const double begin = std::clamp(first.*axis + frame_side * 0.375, 0.0, object_side - 1.0);
  const double end = std::clamp<double>(last.*axis + frame_side * 0.625, begin + 1, object_side);
  return {static_cast<uint32_t>(begin), static_cast<uint32_t>(end)};
}

Rectangle find_scanned_area(const SolverResult& result) {
  const ComplexImage& object = result.object;
  const auto [top, bottom] =
      get_scanned_range(result.positions, &Position::row, result.probe.shape.height, object.height);
  const auto [left, right] =
      get_scanned_range(result.positions, &Position::column, result.probe.shape.width, object.width);
  return {top, left, bottom - top, right - left};
}

/// Each pixel of the result is the mean of the pixels of `area` that it covers.
ComplexImage resample_image(const ComplexImage& image, const Rectangle& area, uint32_t height,
                            uint32_t width) {
  const auto get_source_range = [](size_t index, size_t size, size_t source_size) {
    const size_t begin = index * source_size / size;
    return std::pair(begin, std::max(begin + 1, (index + 1) * source_size / size));
  };
  ComplexImage resampled{height, width};
  for (size_t row = 0; row < height; ++row) {
    const auto [top, bottom] = get_source_range(row, height, area.row_count);
    for (size_t column = 0; column < width; ++column) {
      const auto [left, right] = get_source_range(column, width, area.column_count);
      Complex sum;
      for (size_t source_row = top; source_row < bottom; ++source_row) {
        const Complex* values = &image.values[(area.row + source_row) * image.width + area.column];
        sum = std::accumulate(values + left, values + right, sum);
      }
      resampled.values.push_back(sum / static_cast<float>((bottom - top) * (right - left)));
    }
  }
  return resampled;
}

/// The scanned area with square pixels, and the sizes that follow from it.
struct PanelLayout {
  ComplexImage image;
  double metres_per_pixel = 0;
  int64_t dot_size = 0;  ///< Of the glyphs.

  int64_t get_line_height() const { return 2 * GreyCanvas::kGlyphHeight * dot_size; }
  int64_t get_width() const { return std::max<int64_t>(image.width, kMinimumPanelSide); }
};

PanelLayout make_panel_layout(const SolverResult& result, const ScanGeometry& geometry) {
  const Rectangle area = find_scanned_area(result);
  const auto height = static_cast<double>(area.row_count);
  const auto width = static_cast<double>(area.column_count);
  const double aspect_ratio = geometry.object_pixel_height / geometry.object_pixel_width;
  const double side = std::max(width, height * aspect_ratio);
  const double zoom = side < kMinimumPanelSide ? std::ceil(kMinimumPanelSide / side)
                                               : 1 / std::ceil(side / kMaximumPanelSide);
  const auto scale_side = [&](double size) { return static_cast<uint32_t>(std::max(1.0, size * zoom)); };
  return {resample_image(result.object, area, scale_side(height * aspect_ratio), scale_side(width)),
          geometry.object_pixel_width / zoom, 1 + scale_side(side) / kMinimumPanelSide};
}

/// Draws the longest bar of 1, 2 or 5 times a power of 10 that is at most a third of the panel's width.
void draw_scale_bar(const PanelLayout& layout, int64_t top, int64_t left, GreyCanvas& canvas) {
  constexpr std::array kUnitNames{"pm", "nm", "~m", "mm"};
  const double maximum_picometres =
      1e12 * layout.metres_per_pixel * static_cast<double>(layout.get_width()) / 3;
  const double power = std::pow(10, std::floor(std::log10(maximum_picometres)));
  const double picometres = power * (maximum_picometres >= 5 * power   ? 5
                                     : maximum_picometres >= 2 * power ? 2
                                                                       : 1);
  const auto unit_index =
      static_cast<size_t>(std::clamp(std::log10(1.5 * power) / 3, 0.0, kUnitNames.size() - 1.0));
  const int64_t length = std::llround(1e-12 * picometres / layout.metres_per_pixel);
  const int64_t dot_size = layout.dot_size;
  canvas.fill_rectangle({top + 2 * dot_size, left, 3 * dot_size, length}, 0);
  canvas.draw_text(top, left + length,
                   fmt::format(" {:g} {}", picometres / std::pow(1000, unit_index), kUnitNames[unit_index]),
                   dot_size);
}

/// Draws a title, `get_value` of each pixel, the grey scale and the scale bar, from top to bottom.
void draw_panel(const PanelLayout& layout, int64_t left, std::string_view title,
                const std::function<float(Complex)>& get_value, GreyCanvas& canvas) {
  const ComplexImage& image = layout.image;
  std::vector<float> values(image.values.size());
  std::ranges::transform(image.values, values.begin(), get_value);
  std::ranges::replace_if(
      values, [](float value) { return !std::isfinite(value); }, 0.0F);
  const float black_value = compute_quantile(values, kClippedFraction);
  const float range =
      std::max(compute_quantile(values, 1 - kClippedFraction) - black_value, kMinimumValueRange);
  const int64_t line_height = layout.get_line_height();
  canvas.draw_text(line_height / 2, left, title, layout.dot_size);
  int64_t top = 3 * line_height / 2;
  for (int64_t row = 0; row < image.height; ++row, ++top) {
    std::ranges::transform(
        std::span(values).subspan(row * image.width, image.width), &canvas.pixels[top * canvas.width + left],
        [&](float value) {
          return static_cast<uint8_t>(std::clamp((value - black_value) / range * 256, 0.0F, 255.0F));
        });
  }
  top += line_height / 2;
  const int64_t width = layout.get_width();
  canvas.fill_rectangle({top - 1, left - 1, line_height / 2 + 2, width + 2}, 0);
  for (int64_t column = 0; column < width; ++column)
    canvas.fill_rectangle({top, left + column, line_height / 2, 1},
                          static_cast<uint8_t>(256 * column / width));
  const int decimal_count = std::max(0, 2 - static_cast<int>(std::floor(std::log10(range))));
  for (const int64_t half_count : {0, 1, 2}) {
    const std::string label =
        fmt::format("{:.{}f}", black_value + range * static_cast<float>(half_count) / 2, decimal_count);
    const int64_t label_width = std::ssize(label) * GreyCanvas::kGlyphAdvance * layout.dot_size;
    canvas.draw_text(top + 3 * line_height / 4, left + (width - label_width) * half_count / 2, label,
                     layout.dot_size);
  }
  draw_scale_bar(layout, top + 7 * line_height / 4, left, canvas);
}

GreyCanvas draw_result(const SolverResult& result, const ScanGeometry& geometry) {
  const PanelLayout layout = make_panel_layout(result, geometry);
  const std::vector<Complex>& values = layout.image.values;
  const int64_t margin = layout.get_line_height();
  GreyCanvas canvas(layout.image.height + 5 * margin, 2 * layout.get_width() + 3 * margin);
  // The phase is relative to the mean, whose own phase is arbitrary.
  const std::complex<double> sum = std::accumulate(values.begin(), values.end(), std::complex<double>(),
                                                   std::plus<std::complex<double>>());
  const Complex rotation = std::polar(1.0F, static_cast<float>(-std::arg(sum)));
  draw_panel(
      layout, margin, "Amplitude", [](Complex value) { return std::sqrt(std::norm(value)); }, canvas);
  draw_panel(
      layout, layout.get_width() + 2 * margin, "Phase (rad)",
      [&](Complex value) { return std::arg(multiply_finite(value, rotation)); }, canvas);
  return canvas;
}

/// The signature and the IHDR chunk.
constexpr size_t kPngHeaderSizeBytes = 33;
/// The chunk that marks a picture as replaceable: its length, type, keyword, text and CRC.
constexpr std::string_view kSoftwareChunk{"\0\0\0\x11tEXtSoftware\0Lockstep\x29\x0b\x2d\x71", 29};

}  // namespace

Status check_picture_path(const std::filesystem::path& path) {
  LOCKSTEP_RETURN_IF_ERROR(check_output_path(path));
  std::string prefix(kPngHeaderSizeBytes + kSoftwareChunk.size(), '\0');
  std::ifstream(path, std::ios::binary).read(prefix.data(), std::ssize(prefix));
  if (!has_content(path) || prefix.ends_with(kSoftwareChunk)) return {};
  return make_input_error("the picture of the result would replace {}, which Lockstep did not write",
                          path.string());
}

Status write_result_picture(const std::filesystem::path& path, const SolverResult& result,
                            const ScanGeometry& geometry) {
  LOCKSTEP_CHECK(!result.object.values.empty());
  const GreyCanvas canvas = draw_result(result, geometry);
  png_image image{.version = PNG_IMAGE_VERSION,
                  .width = static_cast<uint32_t>(canvas.width),
                  .height = static_cast<uint32_t>(canvas.height),
                  .format = PNG_FORMAT_GRAY,
                  .flags = PNG_IMAGE_FLAG_FAST};
  std::string content(PNG_IMAGE_PNG_SIZE_MAX(image), '\0');
  size_t size_bytes = content.size();
  if (png_image_write_to_memory(&image, content.data(), &size_bytes, 0, canvas.pixels.data(), 0, nullptr) ==
      0) {
    return {ErrorCode::kInternal, image.message};
  }
  content.resize(size_bytes);
  LOCKSTEP_RETURN_IF_ERROR(check_picture_path(path));
  return replace_file_content(path, content.insert(kPngHeaderSizeBytes, kSoftwareChunk));
}

}  // namespace lockstep::ptycho
