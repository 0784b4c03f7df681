#include "ptycho/solver/screening/isolated_pixels.h"

#include <algorithm>
#include <array>

namespace lockstep::ptycho {
namespace {

constexpr size_t kMaximumClusterSize = 25;
/// Added to the neighbours' median, so that a few photons among empty pixels have a low contrast.
constexpr float kIntensityFloor = 0.5;

template <typename Visitor>
void visit_neighbours(FrameShape shape, uint32_t index, Visitor visit) {
  const uint32_t center_row = index / shape.width;
  const uint32_t center_column = index % shape.width;
  for (uint32_t row = std::max(center_row, 1U) - 1; row < std::min(center_row + 2, shape.height); ++row) {
    for (uint32_t column = std::max(center_column, 1U) - 1; column < std::min(center_column + 2, shape.width);
         ++column) {
      if (row != center_row || column != center_column) visit(row * shape.width + column);
    }
  }
}

}  // namespace

std::optional<float> compute_neighbour_median(const IntensityImage& image, uint32_t index) {
  std::array<float, 8> values{};
  size_t count = 0;
  visit_neighbours(image.shape, index, [&](uint32_t neighbour) {
    if (image.values[neighbour] >= 0) values[count++] = image.values[neighbour];
  });
  if (count < 3) return std::nullopt;
  std::nth_element(values.begin(), values.begin() + count / 2, values.begin() + count);
  return values[count / 2];
}

std::vector<uint32_t> find_isolated_cluster(const IntensityImage& image, uint32_t index, float contrast) {
  const float value = image.values[index];
  if (value <= contrast * kIntensityFloor) return {};
  const float reference = compute_neighbour_median(image, index).value_or(value) + kIntensityFloor;
  if (value <= contrast * reference) return {};
  std::vector<uint32_t> cluster{index};
  for (size_t next = 0; next < cluster.size() && cluster.size() <= kMaximumClusterSize; ++next) {
    visit_neighbours(image.shape, cluster[next], [&](uint32_t neighbour) {
      if (image.values[neighbour] > value / contrast && std::ranges::count(cluster, neighbour) == 0)
        cluster.push_back(neighbour);
    });
  }
  if (cluster.size() <= kMaximumClusterSize) return cluster;
  if (value > kExtremeContrast * reference) return {index};
  return {};
}

}  // namespace lockstep::ptycho
