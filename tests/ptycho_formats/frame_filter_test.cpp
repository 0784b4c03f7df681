#include "ptycho/filter/frame_filter.h"

#include <numeric>

#include "ptycho/records/input_records.h"
#include "ptycho/simulation/simulator.h"
#include "ptycho_formats/test_inputs.h"

namespace lockstep::ptycho {
namespace {

using testing::ElementsAre;

class FrameFilterTest : public testing::Test {
 protected:
  Result<bool> filter_frame(uint64_t frame_index, const FrameView& frame) {
    const auto filter =
        *FrameFilter::create(metadata_, *make_scan_geometry(metadata_, geometry_options_), options_);
    return filter->filter_frame(frame_index, {}, frame, record_);
  }

  /// Returns "" for an accepted frame.
  std::string_view get_rejection_reason(uint64_t frame_index, const std::vector<uint16_t>& counts) {
    if (*filter_frame(frame_index, make_frame_view(metadata_.detector_shape, counts))) return "";
    return to_string_view(parse_input_record(to_bytes(record_))->payload);
  }

  /// Returns what the solver reads, with -1 for an invalid pixel.
  template <typename Pixel = uint16_t>
  std::vector<float> filter_pixels(const std::vector<Pixel>& pixels, PixelType type = PixelType::kUint16) {
    LOCKSTEP_CHECK(*filter_frame(
        0, {metadata_.detector_shape, type, FrameEncoding::kRaw, std::as_bytes(std::span(pixels))}));
    const InputRecord frame = *parse_input_record(to_bytes(record_));
    std::vector<uint32_t> order(frame.shape.pixel_count());
    std::iota(order.begin(), order.end(), 0);
    std::vector<float> intensities(order.size());
    EXPECT_OK(decode_frame_pixels(frame, order, intensities));
    return intensities;
  }

  ScanMetadata metadata_ = make_metadata({2, 3});
  GeometryOptions geometry_options_;
  FilterOptions options_{.minimum_count = 0, .maximum_saturated_fraction = 1};
  std::string record_;
};

TEST_F(FrameFilterTest, InvalidatesMaskedFlaggedAndSaturatedPixels) {
  metadata_.masked_pixels = {0};
  metadata_.saturation_value = 100;
  const auto expected = ElementsAre(-1, 100, -1, -1, -1, 0);
  EXPECT_THAT(filter_pixels<uint8_t>({5, 100, 101, 254, 255, 0}, PixelType::kUint8), expected);
  EXPECT_THAT(filter_pixels({5, 100, 101, 65534, 65535, 0}), expected);
  EXPECT_THAT(filter_pixels<uint32_t>({5, 100, 101, ~1U, ~0U, 0}, PixelType::kUint32), expected);
  EXPECT_THAT(filter_pixels<float>({5, 100, 101, NAN, -INFINITY, -3}, PixelType::kFloat32), expected);
}

TEST_F(FrameFilterTest, KeepsWideCountsApartFromFlags) {
  for (const uint32_t count : {65533, 65534, 65535, 65536}) {
    EXPECT_THAT(filter_pixels<uint32_t>({count, ~1U, ~0U, 0, 1, 2}, PixelType::kUint32),
                ElementsAre(count, -1, -1, 0, 1, 2));
  }
}

TEST_F(FrameFilterTest, RecognizesTheFlagsOfOtherTypes) {
  EXPECT_THAT(filter_pixels<uint32_t>({INT32_MAX, INT32_MAX - 1, 1 << 30, 0, 0, 0}, PixelType::kUint32),
              ElementsAre(-1, -1, 1 << 30, 0, 0, 0));
  EXPECT_THAT(filter_pixels<float>({0x1p31, 0x1p32, -0x1p31, 0x1p64, 0x1p33, -2}, PixelType::kFloat32),
              ElementsAre(-1, -1, -1, -1, 0x1p33, -1));
}

TEST_F(FrameFilterTest, TakesNegativeNoiseForZero) {
  EXPECT_THAT(filter_pixels<float>({-1, -2, -3, -0.5, 1, 2}, PixelType::kFloat32),
              ElementsAre(0, 0, 0, 0, 1, 2));
}

TEST_F(FrameFilterTest, CropsTheDarkFrameAndTheMaskWithTheFrame) {
  metadata_.mean_dark_frame = {0, 0.5, 9, 0, 1, 0};
  metadata_.masked_pixels = {0, 5};
  geometry_options_ = {.crop_size = 2, .beam_center = Position{1, 2}};
  EXPECT_THAT(filter_pixels({1, 2, 3, 4, 5, 6}), ElementsAre(1.5, 0, 4, -1));
}

TEST_F(FrameFilterTest, PixelsBeyondTheDetectorAreInvalid) {
  geometry_options_ = {.crop_size = 3, .beam_center = Position{0, 2}};
  EXPECT_THAT(filter_pixels({1, 2, 3, 4, 5, 6}), ElementsAre(-1, -1, -1, 2, 3, -1, 5, 6, -1));
}

TEST_F(FrameFilterTest, OrientsTheFrameAroundTheBeam) {
  const std::pair<std::string, std::vector<float>> cases[] = {
      {"x,y", {1, 2, 3, 4, 5, 6}},   {"-x,y", {3, 2, 1, 6, 5, 4}}, {"x,-y", {4, 5, 6, 1, 2, 3}},
      {"-x,-y", {6, 5, 4, 3, 2, 1}}, {"y,x", {1, 4, 2, 5, 3, 6}},  {"-y,x", {4, 1, 5, 2, 6, 3}},
      {"y,-x", {3, 6, 2, 5, 1, 4}},  {"-y,-x", {6, 3, 5, 2, 4, 1}}};
  for (const auto& [orientation, expected] : cases) {
    geometry_options_ = {.detector_orientation = *parse_axis_mapping(orientation)};
    EXPECT_EQ(filter_pixels({1, 2, 3, 4, 5, 6}), expected) << orientation;
    for (size_t index = 0; index < expected.size(); ++index) {
      const Position pixel =
          make_scan_geometry(metadata_, geometry_options_)->convert_to_detector_pixel(index);
      EXPECT_EQ(3 * pixel.row + pixel.column + 1, expected[index]) << orientation;
    }
    geometry_options_.crop_size = 2;
    geometry_options_.beam_center = Position{0, 1};
    EXPECT_EQ(filter_pixels({1, 2, 3, 4, 5, 6}).back(), 2) << orientation;
  }
}

TEST_F(FrameFilterTest, AppliesTheUsersThresholds) {
  options_ = {.minimum_count = 10,
              .saturation_value = 50,
              .maximum_saturated_fraction = 0.2,
              .skipped_frame_count = 1};
  EXPECT_EQ(get_rejection_reason(0, {10, 0, 0, 0, 0, 0}), "skipped");
  EXPECT_EQ(get_rejection_reason(1, {10, 51, 65535, 65534, 0, 0}), "");
  EXPECT_EQ(get_rejection_reason(1, {10, 51, 51, 0, 0, 0}), "saturated");
  EXPECT_EQ(get_rejection_reason(1, {9, 51, 0, 0, 0, 0}), "blank");
}

TEST_F(FrameFilterTest, DefaultsRejectOnlySaturatedAndZeroFrames) {
  options_ = {};
  for (const auto& [signal_count, background_count] :
       {std::pair{460'000.0, 0.01}, {460'000, 5}, {100, 0.01}, {460'000, 0}}) {
    const auto simulator = *ScanSimulator::create({.frame_count = 100,
                                                   .detector_shape = {130, 140},
                                                   .object_size = 200,
                                                   .signal_count = signal_count,
                                                   .background_count = background_count,
                                                   .defect_fraction = 0.2});
    metadata_ = make_metadata(simulator->get_options().detector_shape);
    metadata_.saturation_value = kSimulatedSaturationValue;
    std::vector<uint16_t> counts(metadata_.detector_shape.pixel_count());
    for (uint64_t frame_index = 0; frame_index < 100; ++frame_index) {
      simulator->generate_frame(frame_index, counts);
      const FrameDefect defect = simulator->get_defect(frame_index);
      EXPECT_EQ(get_rejection_reason(frame_index, counts),
                defect == FrameDefect::kBlank && background_count == 0 ? "blank"
                : defect == FrameDefect::kSaturated                    ? "saturated"
                                                                       : "")
          << signal_count << " counts over " << background_count;
    }
  }
}

TEST_F(FrameFilterTest, RejectsAFrameOfAnotherShape) {
  const std::vector<uint16_t> counts(6);
  EXPECT_THAT(filter_frame(8, make_frame_view({3, 2}, counts)), IsInputError("frame 8 is 3 x 2"));
}

}  // namespace
}  // namespace lockstep::ptycho
