#include "ptycho/formats/scan_geometry.h"

#include <cmath>

#include "ptycho_formats/test_inputs.h"

namespace lockstep::ptycho {
namespace {

TEST(ScanGeometryTest, RowIsYAndColumnIsX) {
  const ScanGeometry geometry = *make_scan_geometry(make_metadata({200, 300}), {.crop_size = 100});
  EXPECT_DOUBLE_EQ(geometry.object_pixel_height, 2e-8);
  EXPECT_DOUBLE_EQ(geometry.object_pixel_width, 4e-8);
  EXPECT_EQ(geometry.convert_to_position({.x = 1e-7, .y = -2e-7}), (Position{-10, 2.5}));
}

TEST(ScanGeometryTest, DetectorAxesOrientTheFramesAndNotThePositions) {
  ScanMetadata metadata = make_metadata({100, 200});
  metadata.detector_axes = *parse_axis_mapping("Y, +X");
  GeometryOptions options{.position_axes = *parse_axis_mapping("-x,y")};
  const ScanGeometry geometry = *make_scan_geometry(metadata, options);
  EXPECT_EQ(geometry.convert_to_position({2e-8, 6e-8}), (Position{3, -1}));
  EXPECT_EQ(geometry.frame_shape, (FrameShape{200, 100}));
  EXPECT_EQ(geometry.detector_orientation, *parse_axis_mapping("y,x"));
  EXPECT_EQ(geometry.convert_to_position(geometry.convert_to_translation({2827, 13})), (Position{2827, 13}));
  options.detector_orientation = AxisMapping{};
  const ScanGeometry overridden_geometry = *make_scan_geometry(metadata, options);
  EXPECT_EQ(overridden_geometry.convert_to_position({2e-8, 6e-8}), (Position{3, -1}));
  EXPECT_EQ(overridden_geometry.frame_shape, (FrameShape{100, 200}));
  EXPECT_EQ(overridden_geometry.detector_orientation, AxisMapping{});
}

TEST(ScanGeometryTest, OptionsOverrideMetadata) {
  const ScanGeometry geometry = *make_scan_geometry(make_full_metadata(), {.crop_size = 4,
                                                                           .photon_energy_ev = 6199.21,
                                                                           .detector_distance = 8,
                                                                           .pixel_size = 4e-4,
                                                                           .beam_center = Position{1, 7.6}});
  EXPECT_NEAR(geometry.object_pixel_width, 1e-6, 1e-12);
  EXPECT_EQ(geometry.beam_row, 1);
  EXPECT_EQ(geometry.beam_column, 8);
}

TEST(ScanGeometryTest, NamesAnAbsentOrInvalidValue) {
  ScanMetadata metadata = make_metadata({64, 64});
  EXPECT_THAT(make_scan_geometry(metadata, {.crop_size = 65}), IsInputError("crop size 65 exceeds"));
  EXPECT_THAT(make_scan_geometry(metadata, {.pixel_size = NAN}), IsInputError("pixel size is nan"));
  EXPECT_THAT(make_scan_geometry(metadata, {.beam_center = Position{64, 0}}),
              IsInputError("outside the 64 x 64 detector"));
  EXPECT_THAT(make_scan_geometry(make_metadata({4362, 4148}), {}), IsInputError("give a crop size"));
  EXPECT_THAT(parse_axis_mapping("x,x"), IsInputError("must name x and y once each"));
  metadata.detector_distance.reset();
  EXPECT_THAT(make_scan_geometry(metadata, {}), IsInputError("no detector distance"));
}

}  // namespace
}  // namespace lockstep::ptycho
