// Finds bright pixels whose edges are too sharp to come from diffraction
// (journal/decisions/outlier-screening.md).
#pragma once

#include <optional>
#include <span>

#include "ptycho/records/image.h"

namespace lockstep::ptycho {

/// A contrast between adjacent pixels that even a probe which fills the whole frame does not reach.
inline constexpr float kExtremeContrast = 256;

/// Row-major intensities. A negative one is invalid.
struct IntensityImage {
  FrameShape shape;
  std::span<const float> values;
};

/// Returns the upper median of the valid ones among the 8 neighbours of pixel `index`, if at least 3 are
/// valid.
std::optional<float> compute_neighbour_median(const IntensityImage& image, uint32_t index);

/// Returns nothing unless pixel `index` exceeds `contrast` times the median of its neighbours. Otherwise
/// returns the connected pixels of similar or greater intensity, if they are a small cluster. A pixel of a
/// larger feature, such as a line, is returned alone, and only at kExtremeContrast.
std::vector<uint32_t> find_isolated_cluster(const IntensityImage& image, uint32_t index, float contrast);

}  // namespace lockstep::ptycho
