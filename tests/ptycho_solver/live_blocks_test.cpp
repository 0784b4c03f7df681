#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "ptycho/solver/live/batch_index.h"
#include "ptycho/solver/live/block_size.h"

namespace lockstep::ptycho {
namespace {

constexpr uint64_t kFrameCount = 20'000;

/// Adds a batch with every `step`th frame from `begin` to `end`.
void add_frames(BatchIndex& index, uint64_t begin, uint64_t end, uint64_t step = 1) {
  const FrameRanges ranges(kFrameCount);
  std::vector<PartitionSize> sizes(ranges.get_partition_count());
  for (uint64_t frame = begin; frame < end; frame += step)
    ++sizes[ranges.get_partition_index(frame)].record_count;
  index.add_batch(sizes);
}

TEST(BatchIndexTest, ClosesABlockOnlyWhenEverySocketHasPassedIt) {
  for (const uint32_t socket_count : {1, 2, 8}) {
    BatchIndex index(FrameRanges(kFrameCount), socket_count, 0);
    for (uint32_t socket = 1; socket < socket_count; ++socket)
      add_frames(index, socket, kFrameCount, socket_count);
    add_frames(index, 0, 1000, socket_count);
    EXPECT_FALSE(index.is_complete({0, 1000})) << socket_count;
    add_frames(index, 1000, 1600, socket_count);
    EXPECT_TRUE(index.is_complete({0, 1000})) << socket_count;
    EXPECT_FALSE(index.is_complete({1000, 2000})) << socket_count;
  }
}

TEST(BatchIndexTest, WaitsTwoBlocksForAGap) {
  BatchIndex index(FrameRanges(kFrameCount), 1, 0);
  add_frames(index, 0, 400);
  add_frames(index, 600, 3000);
  EXPECT_FALSE(index.is_complete({0, 1000}));
  BatchIndex filled = index;
  add_frames(filled, 400, 600);
  EXPECT_TRUE(filled.is_complete({0, 1000}));
  add_frames(index, 3000, 3100);
  EXPECT_TRUE(index.is_complete({0, 1000}));
}

TEST(BatchIndexTest, KeepsTheBatchesOfLaterFramesAndListsLateOnes) {
  BatchIndex index(FrameRanges(kFrameCount), 1, 7);
  add_frames(index, 0, 16);
  add_frames(index, 16, 48);
  EXPECT_EQ(index.release_frames(40), 8);
  add_frames(index, 3, 4);
  EXPECT_EQ(index.list_sections({40, 80}, 9), (std::vector<BatchSection>{{8, 2}, {9, 0}}));
  EXPECT_EQ(index.list_sections({40, 80}, 10), (std::vector<BatchSection>{{8, 2}}));
  EXPECT_EQ(index.release_frames(80), 10);
  EXPECT_FALSE(index.has_frames_from(48));
}

TEST(FrameRangesTest, BoundsThePartitionsOfAnyScan) {
  const FrameRanges ranges(100'000'000);
  EXPECT_LE(ranges.get_partition_count(), 16'384);
  EXPECT_EQ(ranges.get_partition_index(UINT64_MAX), ranges.get_partition_count() - 1);
}

std::vector<Position> make_raster(int line_count, int line_frame_count) {
  std::vector<Position> positions;
  for (int line = 0; line < line_count; ++line) {
    for (int frame = 0; frame < line_frame_count; ++frame) positions.push_back({10.0 * line, 10.0 * frame});
  }
  return positions;
}

TEST(BlockSizeTest, FollowsTheLengthOfALineAndNotOfTheScan) {
  EXPECT_NEAR(count_frames_in_thickness(make_raster(50, 100), 60), 600, 10);
  EXPECT_NEAR(count_frames_in_thickness(make_raster(500, 100), 60), 600, 10);
  EXPECT_NEAR(count_frames_in_thickness(make_raster(50, 300), 60), 1800, 10);
}

TEST(BlockSizeTest, IgnoresAFewReturnsButNotARandomOrder) {
  std::vector<Position> positions = make_raster(100, 100);
  positions.insert(positions.end(), {{0, 0}, {500, 500}, {NAN, NAN}});
  EXPECT_NEAR(count_frames_in_thickness(positions, 60), 600, 10);
  std::ranges::shuffle(positions, std::mt19937(1));
  EXPECT_GT(count_frames_in_thickness(positions, 60), positions.size() / 2);
}

TEST(BlockSizeTest, MeasuresTheWidthOfAnOffsetBeam) {
  Probe probe{1, {128, 128}};
  for (int row = 0; row < 128; ++row) {
    for (int column = 0; column < 128; ++column)
      probe.values.emplace_back(std::exp(-(std::pow(row - 60, 2) + std::pow(column - 70, 2)) / 800));
  }
  EXPECT_NEAR(measure_probe_width(probe), 2 * std::sqrt(400 * std::log(10)), 1);
}

}  // namespace
}  // namespace lockstep::ptycho
