#include "ptycho/solver/frame_division.h"

#include <gmock/gmock.h>

#include <mutex>
#include <numeric>
#include <random>

#include "ptycho/solver/frame_store.h"
#include "ptycho/solver/records/tile_grid.h"
#include "thread_gang/thread_gang.h"

namespace lockstep::ptycho {
namespace {

using testing::ElementsAre;

constexpr uint16_t kSide = 128;

/// Returns one frame in each cell of a square, along a Hilbert curve.
std::vector<FrameCell> make_raster() {
  std::vector<FrameCell> cells(size_t{kSide} * kSide);
  for (uint16_t row = 0; row < kSide; ++row) {
    for (uint16_t column = 0; column < kSide; ++column)
      cells[get_hilbert_index(kSide, row, column)] = {row, column};
  }
  return cells;
}

std::vector<std::vector<FrameCell>> divide_cells(std::span<const FrameCell> cells,
                                                 std::span<const double> weights) {
  std::vector<uint32_t> held_counts(weights.size());
  held_counts[0] = cells.size();
  const std::vector<uint32_t> nodes = assign_frames_to_nodes(cells, held_counts, weights);
  std::vector<std::vector<FrameCell>> shares(weights.size());
  for (size_t index = 0; index < cells.size(); ++index) shares.at(nodes[index]).push_back(cells[index]);
  return shares;
}

std::vector<double> draw_weights(size_t node_count) {
  std::mt19937 random(1);
  std::vector<double> weights(node_count);
  for (double& weight : weights) weight = std::uniform_real_distribution(1.0, 2.0)(random);
  return weights;
}

TEST(FrameDivisionTest, SharesOfAnUnevenScanFollowTheWeights) {
  std::vector<FrameCell> cells = make_raster();
  cells.resize(2 * cells.size(), FrameCell{7, 9});
  const std::vector<double> weights = draw_weights(37);
  const double frames_per_weight = cells.size() / std::reduce(weights.begin(), weights.end());
  const auto shares = divide_cells(cells, weights);
  for (size_t node = 0; node < weights.size(); ++node)
    EXPECT_NEAR(shares[node].size(), weights[node] * frames_per_weight, 1);
}

TEST(FrameDivisionTest, SharesAreCompact) {
  for (const std::vector<FrameCell>& share : divide_cells(make_raster(), draw_weights(37))) {
    const auto [top, bottom] = std::ranges::minmax(share, {}, &FrameCell::row);
    const auto [left, right] = std::ranges::minmax(share, {}, &FrameCell::column);
    const double square_half_perimeter = 2 * std::sqrt(share.size());
    EXPECT_LT(bottom.row - top.row + right.column - left.column, 1.15 * square_half_perimeter);
  }
}

TEST(FrameDivisionTest, FramesThatAreAlreadyDividedStay) {
  const std::vector<uint32_t> nodes =
      assign_frames_to_nodes(make_raster(), std::vector<uint32_t>(16, 1024), std::vector<double>(16, 1));
  for (size_t index = 0; index < nodes.size(); ++index) ASSERT_EQ(nodes[index], index / 1024);
}

TEST(FrameDivisionTest, AcceptsMoreNodesThanFrames) {
  const auto shares = divide_cells(std::vector<FrameCell>(3), std::vector<double>(8, 1));
  EXPECT_EQ(std::ranges::count(shares, 1, &std::vector<FrameCell>::size), 3);
}

TEST(FrameDivisionTest, ReplacesUnknownAndImplausibleSpeeds) {
  EXPECT_THAT(convert_speeds_to_weights({{0, 0}}, {{8, 2}}), ElementsAre(8, 2));
  EXPECT_THAT(convert_speeds_to_weights({{80, 0, 1, 160}}, {{8, 2, 8, 8}}), ElementsAre(80, 20, 10, 160));
}

constexpr uint64_t kFramesPerRank = 10;

std::vector<OwnedInputRecord> make_rank_frames(uint32_t rank) {
  std::vector<OwnedInputRecord> frames;
  for (uint64_t index = rank * kFramesPerRank; frames.size() < kFramesPerRank; ++index) {
    std::string record;
    encode_frame_record(index, {static_cast<double>(index % 7), static_cast<double>(index % 11)}, {16, 16},
                        std::vector<uint16_t>(256, index + 1), record);
    const ByteSpan bytes = to_bytes(record);
    frames.push_back({.bytes = {bytes.begin(), bytes.end()}, .record_index = 100 + index});
  }
  return frames;
}

TEST(FrameStoreTest, MovesEveryFrameIntactToOneNode) {
  std::mutex mutex;
  std::vector<uint64_t> frame_indices;
  const Status status = run_thread_gang({2, 1, 3}, [&](Communicator& communicator) -> Status {
    LOCKSTEP_ASSIGN_OR_RETURN(FrameStore store,
                              FrameStore::create(communicator, make_rank_frames(communicator.rank())));
    EXPECT_THAT(store.get_node_frame_counts(), ElementsAre(20, 10, 30));
    for (const std::array<float, 3> speeds : {std::array{10.0f, 45.0f, 5.0f}, {35, 5, 20}}) {
      const float speed = speeds[communicator.node_index()];
      LOCKSTEP_RETURN_IF_ERROR(store.divide_frames(communicator, {}, {6, 10}, speed));
      EXPECT_THAT(store.get_node_frame_counts(), testing::ElementsAreArray(speeds));
      EXPECT_EQ(store.get_frames().size(), speed);
    }
    const std::scoped_lock lock(mutex);
    for (const StoredFrame& frame : store.get_frames()) {
      std::vector<NonzeroPixel> pixels;
      LOCKSTEP_RETURN_IF_ERROR(decode_nonzero_pixels(frame.view, pixels));
      EXPECT_EQ(pixels.at(255).intensity, frame.view.frame_index + 1);
      EXPECT_EQ(frame.record_index, 100 + frame.view.frame_index);
      if (communicator.local_rank() == 0) frame_indices.push_back(frame.view.frame_index);
    }
    return {};
  });
  ASSERT_TRUE(status.ok()) << status.message();
  std::vector<uint64_t> expected_indices(60);
  std::iota(expected_indices.begin(), expected_indices.end(), 0);
  EXPECT_THAT(frame_indices, testing::WhenSorted(expected_indices));
}

}  // namespace
}  // namespace lockstep::ptycho
