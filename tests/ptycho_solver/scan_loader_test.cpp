#include "ptycho/solver/input/scan_loader.h"

#include <mutex>
#include <random>
#include <set>

#include "ptycho/solver/input/share_layout.h"
#include "ptycho/solver/input/slowness_meter.h"
#include "ptycho/solver/screening/frame_inspector.h"
#include "ptycho_solver/support/standalone_gang.h"
#include "support/status_matchers.h"
#include "thread_gang/thread_gang.h"

namespace lockstep::ptycho {
namespace {

using Frame = std::vector<float>;

constexpr FrameShape kShape{32, 32};
constexpr uint32_t kSide = 20;
constexpr uint32_t kHotPixel = 70;
constexpr uint32_t kSpikePixel = 900;
constexpr uint64_t kSpikeFrame = 210;
constexpr uint64_t kBlankFrame = 190;
constexpr uint64_t kMissingFrame = 211;

/// What the nodes of a gang hold.
struct Holdings {
  std::map<uint64_t, std::vector<Frame>> copies;  ///< By frame index.
  std::map<uint32_t, std::set<uint64_t>> item_frames;
  std::vector<size_t> own_counts;
  ScanSummary scan;
};

class ScanLoaderTest : public testing::Test {
 protected:
  ScanLoaderTest() {
    std::mt19937 random(1);
    for (uint64_t index = 0; index < kSide * kSide; ++index) {
      Frame& frame = frames_[index];
      for (uint32_t pixel = 0; pixel < kShape.pixel_count(); ++pixel) {
        const double radius = std::hypot(std::floor(pixel / 32.0) - 16, pixel % 32 - 16.0);
        const double mean = index == kBlankFrame ? 0.01 : 200 * std::exp(-radius * radius / 30) + 0.01;
        frame.push_back(static_cast<float>(std::poisson_distribution<int>(mean)(random)));
      }
      frame[kHotPixel] = 3000;
    }
    frames_[kSpikeFrame][kSpikePixel] = 30000;
    frames_.erase(kMissingFrame);
    stage_.parameters = encode_solver_parameters({.screening = {.rejects_blank_frames = true}});
  }

  Holdings load_on_nodes(const std::vector<uint32_t>& placement) {
    stage_.inputs = {{std::vector<std::vector<std::string>>(1)}};
    std::vector<std::string>& records = stage_.inputs[0].partitions[0];
    for (const auto& [index, frame] : frames_) {
      const auto [row, column] = std::div(static_cast<int>(index), kSide);
      encode_frame_record(index, {2.0 * row, 2.0 * column}, kShape, frame, records.emplace_back());
    }
    records.push_back(records[kSpikeFrame]);
    Holdings holdings;
    std::mutex mutex;
    EXPECT_OK(run_thread_gang(placement, [&](Communicator& communicator) {
      return run_standalone_function(stage_, communicator, [&](Gang& gang) -> Status {
        LOCKSTEP_ASSIGN_OR_RETURN(const LoadedScan loaded, load_scan(gang, /*shares_frames=*/true));
        const std::scoped_lock lock(mutex);
        if (communicator.local_rank() + 1 == communicator.local_rank_count())
          add_node(loaded.frames, holdings);
        return {};
      });
    }));
    return holdings;
  }

  static void add_node(const NodeFrames& frames, Holdings& holdings) {
    holdings.scan = frames.scan;
    holdings.own_counts.push_back(frames.positions.size());
    for (size_t index = 0; index < frames.get_held_positions().size(); ++index) {
      if (!frames.is_decoded(index)) frames.decode_borrowed_frame(index);
      Frame& frame = holdings.copies[frames.frame_indices[index]].emplace_back();
      for (const uint32_t pixel : frames.held_records->pixel_order)
        frame.push_back(
            std::max(get_pixel_intensity(frames.get_pixels(index), frames.scan.pixel_type, pixel), -1.0F));
      holdings.item_frames[frames.item_ids[index]].insert(frames.frame_indices[index]);
    }
  }

  void expect_screened_frames(const Holdings& holdings) const {
    std::map<uint64_t, Frame> expected = frames_;
    expected.erase(kBlankFrame);
    for (auto& [index, frame] : expected) frame[kHotPixel] = kInvalidIntensity;
    expected[kSpikeFrame][kSpikePixel] = kInvalidIntensity;
    ASSERT_EQ(holdings.copies.size(), expected.size());
    for (const auto& [index, copies] : holdings.copies)
      EXPECT_TRUE(copies == std::vector(copies.size(), expected.at(index))) << "frame " << index;
    EXPECT_GT(holdings.copies.at(kSpikeFrame).size(), 1);
    // The item IDs have no gaps, and the holders of a frame agree on its ID.
    EXPECT_EQ(holdings.item_frames.size(), expected.size());
    EXPECT_EQ(holdings.item_frames.rbegin()->first + 1, expected.size());
    for (const auto& [id, indices] : holdings.item_frames) EXPECT_EQ(indices.size(), 1) << "item " << id;
    EXPECT_EQ(holdings.scan.position_extent, (Position{2 * kSide - 2, 2 * kSide - 2}));
    EXPECT_EQ(holdings.scan.frame_count, expected.size());
    EXPECT_EQ(holdings.scan.rejection_count, 1);
    EXPECT_EQ(holdings.scan.duplicate_count, 1);
  }

  std::map<uint64_t, Frame> frames_;
  StandaloneStage stage_;
};

TEST_F(ScanLoaderTest, GivesEachHolderTheScreenedFramesOfACompleteInput) {
  expect_screened_frames(load_on_nodes({2, 1, 3, 1}));
}

TEST_F(ScanLoaderTest, DecodesCountsAgainIfAnotherFrameHasFractions) {
  frames_[kSide * kSide - 2][500] += 0.5;
  const Holdings holdings = load_on_nodes({2, 1, 3, 1});
  EXPECT_EQ(holdings.scan.pixel_type, PixelType::kFloat32);
  expect_screened_frames(holdings);
}

TEST_F(ScanLoaderTest, ExchangesFramesWhosePositionsWereNotPlanned) {
  stage_.has_late_positions = true;
  expect_screened_frames(load_on_nodes({2, 1, 3, 1}));
}

TEST_F(ScanLoaderTest, ScreensWithoutTheFramesThatGetNoPosition) {
  stage_.has_late_positions = true;
  // With these frames, the pixel would not be hot in most.
  const auto placed_frames = frames_;
  for (uint64_t index = kSide * kSide; index < 5 * kSide * kSide; ++index) {
    (frames_[index] = frames_[0])[kHotPixel] = 0;
    stage_.unknown_position_indices.insert(index);
  }
  Holdings holdings = load_on_nodes({2, 1, 3, 1});
  frames_ = placed_frames;
  holdings.scan.rejection_count -= stage_.unknown_position_indices.size();
  expect_screened_frames(holdings);
}

TEST_F(ScanLoaderTest, DividesTheFramesAgainAfterAnEarlyEnd) {
  for (uint32_t index = 0; index < kSide * kSide; ++index)
    stage_.missing_positions.push_back({100.0 + index / static_cast<double>(kSide), 2.0 * (index % kSide)});
  const Holdings holdings = load_on_nodes({1, 1, 1, 1});
  expect_screened_frames(holdings);
  EXPECT_THAT(holdings.own_counts, testing::Each(testing::AnyOf(99, 100)));
}

TEST_F(ScanLoaderTest, MeasuresTheSameWithAndWithoutADigest) {
  TypicalFrame typical{kShape, frames_.size(), frames_[0]};
  typical.intensities[kHotPixel] = kInvalidIntensity;
  const FrameInspector inspector(typical);
  frames_[1][kHotPixel] = frames_[kSpikeFrame][kHotPixel] = kInvalidIntensity;
  frames_[1][528] = kInvalidIntensity;
  for (const uint64_t index : {uint64_t{1}, uint64_t{2}, kSpikeFrame}) {
    std::string record;
    encode_frame_record(index, {}, kShape, frames_[index], record);
    OwnedInputRecord frame{.view = parse_input_record(to_bytes(record)).value()};
    const ScreenedFrame expected = inspector.inspect_frame(frame).value();
    std::vector<NonzeroPixel> pixels;
    ASSERT_OK(decode_nonzero_pixels(frame.view, pixels));
    frame.digest = make_frame_digest(kShape, pixels);
    // The first frame must not need its record.
    if (index == 1) frame.view.payload = {};
    const auto get_fields = [](const ScreenedFrame& screened) {
      const FrameMeasurement& values = screened.measurement;
      return std::tuple(values.total, values.valid_total, values.signal, values.background_variance,
                        values.pair_excess, values.saturated_fraction, values.is_flat,
                        screened.spikes.size());
    };
    EXPECT_EQ(get_fields(inspector.inspect_frame(frame).value()), get_fields(expected)) << "frame " << index;
    EXPECT_EQ(expected.spikes.empty(), index == 1);
  }
}

TEST(ShareLayoutTest, IsNotPlannedIfTheLargestFramesWouldExceedTheMemory) {
  ScanPlan plan;
  for (uint32_t index = 0; index < 100'000; ++index)
    plan.positions.push_back({index / 300.0, 1.0 * (index % 300)});
  for (const uint32_t side : {8, 2048}) {
    plan.frame_shape = {side, side};
    EXPECT_OK(run_thread_gang({2, 1}, [&](Communicator& communicator) -> Status {
      LOCKSTEP_ASSIGN_OR_RETURN(const ShareLayout layout,
                                plan_share_layout(communicator, plan, /*shares_frames=*/true));
      EXPECT_EQ(layout.is_planned(), side == 8);
      return communicator.barrier();
    }));
  }
}

TEST(SlownessMeterTest, CountsOnlyRecentlyStolenTime) {
  const TimePoint start;
  SlownessMeter meter(start, {.busy = 1000, .stolen = 5000});
  EXPECT_EQ(meter.compute_slowness({1000, 5000}), 1);
  EXPECT_LT(meter.compute_slowness({1000, 5002}), 1.5);
  EXPECT_NEAR(meter.compute_slowness({1100, 5300}), 4, 0.2);
  meter.advance_window(start + std::chrono::seconds(2), [] { return MachineTicks{1100, 5300}; });
  EXPECT_NEAR(meter.compute_slowness({1200, 5300}), 2.5, 0.1);
  meter.advance_window(start + std::chrono::seconds(4), [] { return MachineTicks{1200, 5300}; });
  EXPECT_EQ(meter.compute_slowness({1300, 5300}), 1);
}

TEST(InputRecordTest, IncompressibleFramesStayWithinTheBound) {
  std::mt19937 random(1);
  for (const FrameShape shape : {FrameShape{1, 1}, {3, 7}, {200, 300}}) {
    Frame frame(shape.pixel_count());
    for (float& intensity : frame)
      intensity = std::bit_cast<float>(static_cast<uint32_t>(random() >> 2 | 0x02020202));
    std::string record;
    encode_frame_record(0, {}, shape, frame, record);
    EXPECT_LE(record.size(), get_maximum_record_size_bytes(shape));
  }
}

TEST(RankInputBuilderTest, RefusesTwoDifferentFramesWithOneIndex) {
  RankInputBuilder builder;
  std::string record;
  encode_frame_record(7, {}, {1, 1}, std::vector<uint16_t>{1}, record);
  EXPECT_TRUE(builder.add_record(to_bytes(record)).value());
  EXPECT_FALSE(builder.add_record(to_bytes(record)).value());
  encode_frame_record(7, {}, {1, 1}, std::vector<uint16_t>{2}, record);
  EXPECT_THAT(builder.add_record(to_bytes(record)), HasError(ErrorCode::kInvalidArgument, "index 7"));
}

}  // namespace
}  // namespace lockstep::ptycho
