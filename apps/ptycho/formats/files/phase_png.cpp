#include "ptycho/formats/files/phase_png.h"

#include <png.h>

#include <algorithm>
#include <fstream>
#include <numeric>

#include "ptycho/formats/files/file_io.h"
#include "ptycho/formats/input_error.h"
#include "utilities/statistics.h"

namespace lockstep::ptycho {
namespace {

/// Returns the pixels [begin, end) of one axis that are within an eighth of a frame of the beam's centre.
std::pair<uint32_t, uint32_t> get_scanned_range(std::span<const Position> positions, double Position::*axis,
                                                uint32_t frame_side, uint32_t object_side) {
  if (positions.empty()) return {0, object_side};
  const auto [first, last] = std::ranges::minmax(positions, {}, axis);
  const double begin = std::clamp(first.*axis + frame_side * 0.375, 0.0, object_side - 1.0);
  const double end = std::clamp<double>(last.*axis + frame_side * 0.625, begin + 1, object_side);
  return {static_cast<uint32_t>(begin), static_cast<uint32_t>(end)};
}

ComplexImage crop_scanned_area(const SolverResult& result) {
  const ComplexImage& object = result.object;
  const auto [top, bottom] =
      get_scanned_range(result.positions, &Position::row, result.probe.shape.height, object.height);
  const auto [left, right] =
      get_scanned_range(result.positions, &Position::column, result.probe.shape.width, object.width);
  ComplexImage area{bottom - top, right - left};
  for (size_t row = top; row < bottom; ++row) {
    const Complex* values = &object.values[row * object.width];
    area.values.insert(area.values.end(), values + left, values + right);
  }
  return area;
}

/// The phase is relative to the mean, whose own phase is arbitrary. Outliers do not reduce the contrast.
std::vector<uint8_t> convert_phase_to_grey(std::span<const Complex> values) {
  constexpr double kClippedFraction = 0.005;
  const std::complex<double> sum = std::accumulate(values.begin(), values.end(), std::complex<double>(),
                                                   std::plus<std::complex<double>>());
  const Complex rotation = std::polar(1.0F, static_cast<float>(-std::arg(sum)));
  std::vector<float> phases(values.size());
  std::ranges::transform(values, phases.begin(), [&](Complex value) {
    const float phase = std::arg(multiply_finite(value, rotation));
    return std::isnan(phase) ? 0 : phase;
  });
  const float black_phase = compute_quantile(phases, kClippedFraction);
  const float scale = 256 / std::max(compute_quantile(phases, 1 - kClippedFraction) - black_phase, 1e-6F);
  std::vector<uint8_t> pixels(values.size());
  std::ranges::transform(phases, pixels.begin(), [&](float phase) {
    return static_cast<uint8_t>(std::clamp((phase - black_phase) * scale, 0.0F, 255.0F));
  });
  return pixels;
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

Status write_phase_png(const std::filesystem::path& path, const SolverResult& result) {
  LOCKSTEP_CHECK(!result.object.values.empty());
  const ComplexImage area = crop_scanned_area(result);
  const std::vector<uint8_t> pixels = convert_phase_to_grey(area.values);
  png_image image{.version = PNG_IMAGE_VERSION,
                  .width = area.width,
                  .height = area.height,
                  .format = PNG_FORMAT_GRAY,
                  .flags = PNG_IMAGE_FLAG_FAST};
  std::string content(PNG_IMAGE_PNG_SIZE_MAX(image), '\0');
  size_t size_bytes = content.size();
  if (png_image_write_to_memory(&image, content.data(), &size_bytes, 0, pixels.data(), 0, nullptr) == 0) {
    return {ErrorCode::kInternal, image.message};
  }
  content.resize(size_bytes);
  LOCKSTEP_RETURN_IF_ERROR(check_picture_path(path));
  return replace_file_content(path, content.insert(kPngHeaderSizeBytes, kSoftwareChunk));
}

}  // namespace lockstep::ptycho
