#include "ptycho/filter/beam_locator.h"

#include <cmath>
#include <functional>

#include "ptycho/simulation/random_generator.h"
#include "ptycho_formats/test_inputs.h"

namespace lockstep::ptycho {
namespace {

constexpr FrameShape kShape{150, 200};
constexpr Position kDefaultCenter{75, 100};

/// The detector has a module gap at rows 44 to 47, a hot column and a hot pixel.
std::optional<Position> locate_beam(Position center, const std::function<double(double)>& get_mean_count,
                                    float gain = 1, float right_half_offset = 0,
                                    bool has_hot_cluster = false) {
  RandomGenerator random(1, 0);
  BeamProfile profile(kShape);
  for (int frame_index = 0; frame_index < 64; ++frame_index) {
    std::vector<NonzeroPixel> pixels;
    for (uint32_t index = 0; index < kShape.pixel_count(); ++index) {
      const uint32_t row = index / kShape.width;
      const uint32_t column = index % kShape.width;
      auto count = static_cast<float>(
          random.draw_poisson(0.01 + get_mean_count(std::hypot(row - center.row, column - center.column))));
      if (column == 5 || index == 29'000) count = 1e8;
      if (has_hot_cluster && row / 4 == 30 && column / 4 == 45) count = 1e6;
      count = gain * (count + (column < kShape.width / 2 ? 0 : right_half_offset));
      if (row / 4 == 11) count = kInvalidIntensity;
      if (count != 0) pixels.push_back({index, count});
    }
    profile.add_frame(pixels);
  }
  return find_beam_center(profile, kDefaultCenter);
}

double get_ring_count(double radius) { return radius > 18 && radius < 28 ? 500 : 0; }

TEST(BeamLocatorTest, FindsWideNarrowAndWeakBeams) {
  constexpr Position kCenter{35, 140};
  EXPECT_EQ(locate_beam(kCenter, get_ring_count), kCenter);
  EXPECT_EQ(locate_beam(kCenter, [](double radius) { return 1e5 * std::exp(-radius * radius); }), kCenter);
  EXPECT_EQ(locate_beam(kCenter, [](double radius) { return 0.3 * std::exp(-radius * radius / 100); }),
            kCenter);
}

TEST(BeamLocatorTest, IgnoresTheUnitAndAFaintBackground) {
  constexpr Position kCenter{100, 60};
  for (const float gain : {1e-6F, 1.0F, 1e4F}) {
    EXPECT_EQ(locate_beam(kCenter, get_ring_count, gain), kCenter) << gain;
    EXPECT_EQ(locate_beam(kCenter, get_ring_count, gain, 8), kCenter) << gain;
    for (const float offset : {0.0F, 8.0F}) {
      const Position center = locate_beam(kCenter, get_ring_count, gain, offset, true).value_or(Position{});
      EXPECT_LE(std::hypot(center.row - kCenter.row, center.column - kCenter.column), 1) << gain;
    }
  }
}

TEST(BeamLocatorTest, FindsNothingWithoutABeam) {
  EXPECT_EQ(locate_beam({}, [](double) { return 0; }), std::nullopt);
}

TEST(BeamLocatorTest, KeepsTheDefaultCenterNearABeam) {
  EXPECT_EQ(locate_beam({77, 99}, get_ring_count), kDefaultCenter);
  EXPECT_EQ(locate_beam({79, 99}, get_ring_count), (Position{79, 99}));
}

}  // namespace
}  // namespace lockstep::ptycho
