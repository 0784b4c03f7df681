#include "ptycho/stages/position_checks.h"

#include <cmath>

#include "ptycho_formats/test_inputs.h"

namespace lockstep::ptycho {
namespace {

constexpr ScanGeometry kGeometry{.frame_shape = {100, 100}, .object_pixel_width = 1e-8};

std::vector<Position> make_raster(double step, size_t exposure_count = 1) {
  std::vector<Position> positions;
  for (int row = 0; row < 20; ++row) {
    for (int column = 0; column < 20; ++column)
      positions.insert(positions.end(), exposure_count, {row * step, column * step});
  }
  return positions;
}

TEST(PositionChecksTest, AcceptsFineAndCoarseRastersWithUnknownPositions) {
  for (const double step : {0.5, 70.0}) {
    std::vector<Position> positions = make_raster(step, 3);
    positions.resize(20'000, {NAN, NAN});
    EXPECT_OK(check_positions(positions, kGeometry));
  }
}

TEST(PositionChecksTest, RefusesFramesWithoutOverlap) {
  for (const size_t exposure_count : {1, 3})
    EXPECT_THAT(check_positions(make_raster(80, exposure_count), kGeometry),
                IsInputError("do not overlap: 100%"));
}

TEST(PositionChecksTest, RefusesAStationarySampleDespiteOneDistantPosition) {
  std::vector<Position> positions = make_raster(0.01);
  positions.front() = {30, 30};
  EXPECT_THAT(check_positions(positions, kGeometry), IsInputError("barely moves: 399 of 400"));
}

}  // namespace
}  // namespace lockstep::ptycho
