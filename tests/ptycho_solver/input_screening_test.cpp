#include "ptycho/solver/screening/input_screening.h"

#include <mutex>
#include <random>

#include "ptycho/simulation/simulator.h"
#include "support/status_matchers.h"
#include "thread_gang/thread_gang.h"

namespace lockstep::ptycho {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Reasons = std::map<uint64_t, std::string>;

constexpr FrameShape kShape{128, 128};

constexpr uint32_t get_index(uint32_t row, uint32_t column) { return row * kShape.width + column; }

struct Outcome {
  ExcludedPixels pixels;
  Reasons reasons;
  std::map<uint64_t, std::vector<std::byte>> used_records;

  friend bool operator==(const Outcome&, const Outcome&) = default;
};

class InputScreeningTest : public testing::Test {
 protected:
  /// Returns the reasons of the simulator's blank frames.
  Reasons simulate_frames(double signal_count = 460'000, double background_count = 0.01,
                          double defect_fraction = 0) {
    const auto simulator = *ScanSimulator::create({.frame_count = 60,
                                                   .detector_shape = kShape,
                                                   .object_size = 220,
                                                   .signal_count = signal_count,
                                                   .background_count = background_count,
                                                   .defect_fraction = defect_fraction,
                                                   .masked_pixel_fraction = 0});
    frames_.clear();
    Reasons reasons;
    std::vector<uint16_t> counts(kShape.pixel_count());
    for (uint64_t index = 0; index < simulator->get_options().frame_count; ++index) {
      if (simulator->get_defect(index) == FrameDefect::kSaturated) continue;
      if (simulator->get_defect(index) == FrameDefect::kBlank) reasons[frames_.size()] = "blank";
      simulator->generate_frame(index, counts);
      frames_.emplace_back(counts.begin(), counts.end());
    }
    return reasons;
  }

  void set_in_all_frames(std::span<const uint32_t> indices, float intensity) {
    for (std::vector<float>& frame : frames_) {
      for (const uint32_t index : indices) frame[index] = intensity;
    }
  }

  void scale_frame(size_t frame_index, float factor) {
    for (float& intensity : frames_[frame_index]) intensity = std::round(intensity * factor);
  }

  Outcome screen_on_nodes(const std::vector<uint32_t>& placement) {
    Outcome outcome;
    std::mutex mutex;
    EXPECT_OK(run_thread_gang(placement, [&](Communicator& communicator) -> Status {
      RankInput input;
      std::string record;
      for (size_t index = communicator.rank(); index < frames_.size(); index += communicator.rank_count()) {
        const auto [row, column] = std::div(static_cast<int>(index), 10);
        encode_frame_record(index, {raster_step_ * row, raster_step_ * column}, kShape, frames_[index],
                            record);
        OwnedInputRecord& frame = input.frames.emplace_back();
        std::ranges::copy(to_bytes(record), std::back_inserter(frame.bytes));
        frame.view = *parse_input_record(frame.bytes);
      }
      LOCKSTEP_ASSIGN_OR_RETURN(const ExcludedPixels pixels,
                                screen_input(communicator, options_, kShape, input));
      const std::lock_guard lock(mutex);
      outcome.pixels.defective_indices = pixels.defective_indices;
      std::ranges::copy(pixels.outliers, std::back_inserter(outcome.pixels.outliers));
      for (const auto& [index, reason] : input.rejected_frames) outcome.reasons[index] = reason;
      for (const OwnedInputRecord& frame : input.frames)
        outcome.used_records[frame.view.frame_index] = frame.bytes;
      return {};
    }));
    std::ranges::sort(outcome.pixels.outliers);
    return outcome;
  }

  /// Also checks that the placement has no effect.
  Outcome screen_frames() {
    Outcome outcome = screen_on_nodes({1});
    EXPECT_TRUE(screen_on_nodes({2, 1, 2}) == outcome);
    return outcome;
  }

  void expect_no_exclusion() {
    const Outcome outcome = screen_frames();
    EXPECT_THAT(outcome.reasons, IsEmpty());
    EXPECT_EQ(outcome.pixels, ExcludedPixels{});
  }

  ScreeningOptions options_{.rejects_blank_frames = true, .maximum_saturated_fraction = 0.01};
  std::vector<std::vector<float>> frames_;
  double raster_step_ = 0;  ///< Of a raster with 10 frames in each line.
  std::minstd_rand random_;
};

TEST_F(InputScreeningTest, RejectsExactlyTheBlankFramesAtEveryDose) {
  for (const auto& [signal_count, background_count] : {std::pair{460'000.0, 0.01},
                                                       {460'000, 5},
                                                       {460'000, 0},
                                                       {1000, 0.01},
                                                       {200, 0.01},
                                                       {100, 0.01},
                                                       {5000, 5}}) {
    const Reasons expected = simulate_frames(signal_count, background_count, 0.2);
    const Outcome outcome = screen_frames();
    EXPECT_EQ(outcome.reasons, expected) << signal_count << " counts over " << background_count;
    EXPECT_EQ(outcome.pixels, ExcludedPixels{});
  }
}

TEST_F(InputScreeningTest, KeepsEveryFrameOfALowDoseScan) {
  for (const auto& [signal_count, background_count] :
       {std::pair{100.0, 0.01}, {30, 0.01}, {10, 0}, {100, 0.1}}) {
    SCOPED_TRACE(signal_count + background_count);
    simulate_frames(signal_count, background_count);
    expect_no_exclusion();
  }
}

TEST_F(InputScreeningTest, RejectsBlankFramesThatAreTheMajority) {
  simulate_frames();
  const std::vector<std::vector<float>> exposed(frames_.begin(), frames_.begin() + 4);
  simulate_frames(0);
  Reasons expected;
  for (size_t index = 0; index < frames_.size(); ++index) expected[index] = "blank";
  EXPECT_EQ(screen_frames().reasons, expected);
  frames_.insert(frames_.end(), exposed.begin(), exposed.end());
  const Outcome outcome = screen_frames();
  EXPECT_EQ(outcome.reasons, expected);
  EXPECT_EQ(outcome.pixels, ExcludedPixels{});
}

TEST_F(InputScreeningTest, TreatsDefectivePixelsAsMasked) {
  std::vector<uint32_t> cluster;
  std::vector<uint32_t> column;
  std::vector<uint32_t> gap;
  for (uint32_t index = 0; index < 9; ++index) cluster.push_back(get_index(100 + index / 3, 20 + index % 3));
  for (uint32_t row = 0; row < kShape.height; ++row) column.push_back(get_index(row, 7));
  for (uint32_t index = 0; index < 5 * kShape.width; ++index) gap.push_back(get_index(58, index));
  const std::pair<std::vector<uint32_t>, float> defects[] = {{{get_index(10, 10)}, 20},
                                                             {{get_index(0, 0)}, 0x1p30F},
                                                             {{get_index(64, 64)}, 1e6},
                                                             {{get_index(58, 66)}, 30'000},
                                                             {{get_index(62, 66)}, 0},
                                                             {cluster, 900},
                                                             {column, 5000},
                                                             {gap, 65535},
                                                             {gap, 255},
                                                             {gap, 0}};
  for (const auto& [indices, intensity] : defects) {
    const Reasons expected = simulate_frames(460'000, 0.01, 0.05);
    set_in_all_frames(indices, intensity);
    const Outcome outcome = screen_frames();
    EXPECT_EQ(outcome.pixels.defective_indices, indices) << intensity;
    EXPECT_EQ(outcome.reasons, expected) << intensity;
    set_in_all_frames(indices, kInvalidIntensity);
    EXPECT_TRUE(screen_on_nodes({1}).used_records == outcome.used_records) << intensity;
  }
}

TEST_F(InputScreeningTest, ExcludesAnOutlierPixelFromItsFrameOnly) {
  simulate_frames();
  const std::vector<OutlierPixel> expected{
      {3, get_index(64, 64)}, {20, get_index(9, 9)}, {20, get_index(10, 10)}};
  for (const auto [frame_index, pixel_index] : expected)
    frames_[frame_index][pixel_index] = frame_index == 3 ? 1e18F : 4000;
  const Outcome outcome = screen_frames();
  EXPECT_EQ(outcome.pixels, ExcludedPixels{.outliers = expected});
  EXPECT_THAT(outcome.reasons, IsEmpty());
  for (const auto [frame_index, pixel_index] : expected)
    frames_[frame_index][pixel_index] = kInvalidIntensity;
  EXPECT_TRUE(screen_frames().used_records == outcome.used_records);
}

TEST_F(InputScreeningTest, ExcludesTheSamePixelsAndFramesInEveryUnit) {
  simulate_frames();
  set_in_all_frames(std::array{get_index(10, 10)}, 2000);
  frames_[20][get_index(9, 90)] = 4000;
  scale_frame(1, 4);
  const Outcome expected = screen_frames();
  ASSERT_EQ(
      expected.pixels.defective_indices.size() + expected.pixels.outliers.size() + expected.reasons.size(),
      3);
  for (std::vector<float>& frame : frames_) {
    for (float& intensity : frame) intensity *= 1e-6F;
  }
  const Outcome outcome = screen_frames();
  EXPECT_EQ(outcome.pixels, expected.pixels);
  EXPECT_EQ(outcome.reasons, expected.reasons);
}

TEST_F(InputScreeningTest, RejectsBrightDimAndRandomFrames) {
  simulate_frames();
  scale_frame(1, 3);
  scale_frame(2, 0.2F);
  for (float& intensity : frames_[3]) intensity = static_cast<float>(random_() % 60'000);
  for (float& intensity : frames_[4]) intensity = static_cast<float>(random_() % 57);  // The usual total.
  EXPECT_EQ(screen_frames().reasons,
            (Reasons{{1, "outlier"}, {2, "outlier"}, {3, "outlier"}, {4, "outlier"}}));
  options_.keeps_outliers = true;
  frames_[9][0] = 1e6;
  expect_no_exclusion();
}

TEST_F(InputScreeningTest, RejectsOnlyTheBrightFrameOfALowDoseScan) {
  simulate_frames(100);
  scale_frame(7, 1000);
  EXPECT_EQ(screen_frames().reasons, (Reasons{{7, "outlier"}}));
}

TEST_F(InputScreeningTest, KeepsTheFramesOfAStronglyAbsorbingSample) {
  for (const float edge_index : {15.0F, 45.0F}) {
    simulate_frames();
    for (size_t index = 0; index < frames_.size(); ++index)
      scale_frame(index, 0.01F + 1 / (1 + std::exp(static_cast<float>(index) - edge_index)));
    expect_no_exclusion();
  }
}

TEST_F(InputScreeningTest, KeepsTheBrightFramesBesideAnEdgeOnEveryPlacement) {
  simulate_frames();
  raster_step_ = 10;
  for (size_t index = 0; index < frames_.size(); ++index) {
    if (index % 10 < 9 && index != 23) scale_frame(index, index % 10 < 8 ? 0.02F : 0.4F);
  }
  EXPECT_EQ(screen_frames().reasons, (Reasons{{23, "outlier"}}));
}

TEST_F(InputScreeningTest, KeepsTheSinglePhotonsOfAnIntegratingDetector) {
  simulate_frames(1000);
  for (size_t index = 0; index < frames_.size(); ++index) scale_frame(index, 300);
  expect_no_exclusion();
}

TEST_F(InputScreeningTest, CountsOccasionalFlagsButNotGapsAsSaturated) {
  simulate_frames();
  for (std::vector<float>& frame : frames_) std::fill_n(frame.begin(), 1000, kInvalidIntensity);
  std::fill_n(&frames_[5][get_index(63, 0)], 164, kInvalidIntensity);
  std::fill_n(&frames_[6][get_index(63, 0)], 163, kInvalidIntensity);
  EXPECT_THAT(screen_frames().reasons, ElementsAre(testing::Pair(5, "saturated")));
}

}  // namespace
}  // namespace lockstep::ptycho
