#include "ptycho/simulation/image_error.h"
#include "ptycho/simulation/random_generator.h"
#include "ptycho/simulation/simulator.h"
#include "support/status_matchers.h"

namespace lockstep::ptycho {
namespace {

constexpr SimulationOptions kOptions{.frame_count = 400, .object_size = 300, .defect_fraction = 0};

std::vector<uint16_t> generate_frame(const SimulationOptions& options, uint64_t frame_index) {
  std::vector<uint16_t> counts(options.detector_shape.pixel_count());
  ScanSimulator::create(options).value()->generate_frame(frame_index, counts);
  return counts;
}

TEST(RandomGeneratorTest, DrawsPoissonValuesWhoseVarianceEqualsTheirMean) {
  constexpr int kSampleCount = 100'000;
  for (const double mean : {0.5, 5.0, 30.0, 20'000.0}) {
    RandomGenerator random(1, 2);
    double deviation_sum = 0;
    double square_sum = 0;
    for (int sample = 0; sample < kSampleCount; ++sample) {
      const double deviation = (random.draw_poisson(mean) - mean) / std::sqrt(mean);
      deviation_sum += deviation;
      square_sum += deviation * deviation;
    }
    EXPECT_NEAR(deviation_sum / kSampleCount, 0, 0.015) << mean;
    EXPECT_NEAR(square_sum / kSampleCount, 1, 0.03) << mean;
  }
}

TEST(ScanSimulatorTest, SpiralHasHalfOfItsFramesInATenthOfTheArea) {
  for (const uint64_t frame_count : {1, 2, 31, 2000}) {
    const auto simulator =
        ScanSimulator::create(
            {.frame_count = frame_count, .object_size = 528, .pattern = ScanPattern::kSpiral})
            .value();
    const std::vector<Position>& positions = simulator->get_positions();
    ASSERT_EQ(positions.size(), frame_count);
    double dense_count = 0;
    for (const auto [row, column] : positions) {
      EXPECT_LE(std::max(std::abs(row - 200), std::abs(column - 200)), 200);
      dense_count += M_PI * std::pow(std::hypot(row - 200, column - 200), 2) < 0.1 * 400 * 400 ? 1 : 0;
    }
    EXPECT_NEAR(dense_count, 0.5 * frame_count, 2 + 0.01 * frame_count);
  }
}

TEST(ScanSimulatorTest, ProbeScaleMagnifiesTheProbe) {
  const auto get_relative_value = [](double probe_scale, size_t radius) {
    const Probe probe =
        ScanSimulator::create({.object_size = 128, .probe_scale = probe_scale}).value()->get_probe();
    return probe.values[64 * 128 + 64 + radius] / probe.values[64 * 128 + 64];
  };
  EXPECT_LT(std::abs(get_relative_value(2.5, 50) - get_relative_value(1, 20)), 1e-6);
}

TEST(ScanSimulatorTest, GeneratesFramesThatDependOnlyOnSeedAndIndex) {
  SimulationOptions other_options = kOptions;
  other_options.seed = 2;
  EXPECT_EQ(generate_frame(kOptions, 7), generate_frame(kOptions, 7));
  EXPECT_NE(generate_frame(kOptions, 7), generate_frame(kOptions, 8));
  EXPECT_NE(generate_frame(kOptions, 7), generate_frame(other_options, 7));
}

TEST(ScanSimulatorTest, GeneratesTheSignalAndBackgroundCounts) {
  for (const double signal_count : {0.0, 460'000.0}) {
    SimulationOptions options = kOptions;
    options.signal_count = signal_count;
    options.masked_pixel_fraction = 0;
    double total = 0;
    for (const uint16_t count : generate_frame(options, 0)) total += count;
    const double expected = signal_count + options.background_count * options.detector_shape.pixel_count();
    EXPECT_NEAR(total, expected, 4 * std::sqrt(expected));
  }
}

TEST(ScanSimulatorTest, GivesEachDefectToItsFractionOfTheFrames) {
  const auto simulator = ScanSimulator::create({.frame_count = 20'000, .object_size = 200}).value();
  std::map<FrameDefect, int> counts;
  for (uint64_t index = 0; index < 20'000; ++index) ++counts[simulator->get_defect(index)];
  counts.erase(FrameDefect::kNone);
  EXPECT_EQ(counts.size(), 4);
  for (const auto& [defect, count] : counts) EXPECT_NEAR(count, 200, 50);
}

TEST(ScanSimulatorTest, NamesTheOptionThatIsOutOfRange) {
  EXPECT_THAT(ScanSimulator::create({.object_size = 100}),
              HasError(ErrorCode::kInvalidArgument, "object_size"));
}

class ImageErrorTest : public testing::Test {
 protected:
  const ComplexImage truth_ = ScanSimulator::create(kOptions).value()->get_object();
  SolverResult result_{.object = truth_, .probe = {1, {128, 128}}};
};

TEST_F(ImageErrorTest, IgnoresTranslationPhaseRampAndFactor) {
  std::rotate(result_.object.values.begin(), result_.object.values.begin() + (2 * truth_.width + 3),
              result_.object.values.end());
  for (size_t index = 0; index < truth_.values.size(); ++index) {
    const size_t row = index / truth_.width;
    result_.object.values[index] *= std::polar(3.0f, 1 + 0.2f * row - 0.03f * (index % truth_.width));
  }
  EXPECT_LT(compute_image_error(truth_, result_).value(), 1e-3);
}

TEST_F(ImageErrorTest, EqualsThePhaseContrastForAUniformObject) {
  std::ranges::fill(result_.object.values, 1);
  EXPECT_NEAR(compute_image_error(truth_, result_).value(), std::sqrt(1 - std::exp(-0.4 * 0.4)), 0.02);
}

}  // namespace
}  // namespace lockstep::ptycho
