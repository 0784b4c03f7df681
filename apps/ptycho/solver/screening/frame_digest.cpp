#include "ptycho/solver/screening/frame_digest.h"

#include <algorithm>
#include <utility>

namespace lockstep::ptycho {

FrameDigest make_frame_digest(FrameShape shape, std::span<const NonzeroPixel> pixels,
                              std::span<const float> typical_intensities) {
  FrameDigest digest;
  std::vector<FrameDigest::Cell> band(count_beam_cells(shape.width));  // One row of cells.
  for (auto pixel = pixels.begin(); pixel != pixels.end();) {
    const uint32_t band_index = pixel->index / shape.width / kBeamCellSide;
    const uint32_t end_index = (band_index + 1) * kBeamCellSide * shape.width;
    for (; pixel != pixels.end() && pixel->index < end_index; ++pixel) {
      const auto [index, intensity] = *pixel;
      if (intensity < 0) {
        digest.invalid_indices.push_back(index);
        continue;
      }
      digest.valid_total += intensity;
      if (!typical_intensities.empty() && typical_intensities[index] < 0) continue;
      digest.pair_count += intensity * (intensity - 1.0) / 2;
      FrameDigest::Cell& cell = band[index % shape.width / kBeamCellSide];
      cell.sum += intensity;
      cell.square_sum += intensity * intensity;
    }
    for (uint32_t column = 0; column < band.size(); ++column) {
      if (band[column].sum == 0) continue;
      digest.cells.push_back(std::exchange(band[column], {}));
      digest.cells.back().index = band_index * static_cast<uint32_t>(band.size()) + column;
    }
  }
  digest.cells.shrink_to_fit();
  digest.bright_threshold = kMinimumSpikeFraction * digest.valid_total / 2;
  std::ranges::copy_if(pixels, std::back_inserter(digest.bright_pixels),
                       [&](NonzeroPixel pixel) { return pixel.intensity > digest.bright_threshold; });
  return digest;
}

}  // namespace lockstep::ptycho
