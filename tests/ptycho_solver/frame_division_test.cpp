#include "ptycho/solver/input/frame_division.h"

#include <gmock/gmock.h>

#include <map>
#include <mutex>
#include <numeric>
#include <random>

#include "ptycho/records/tile_grid.h"
#include "ptycho/solver/input/frame_exchange.h"
#include "ptycho/solver/rounds/frame_balancer.h"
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

TEST(FrameBordersTest, BoundsTheCopiesOfCoincidentFrames) {
  const std::vector<FrameCell> cells(4000);
  const std::vector<uint32_t> owners =
      assign_frames_to_nodes(cells, std::vector<uint32_t>(40, 100), std::vector<double>(40, 1));
  const BorderPlan plan = plan_borders(cells, owners, 40, {16, 32});
  std::vector<uint32_t> borrowed_counts(40);
  for (const Border& border : plan.borders) {
    borrowed_counts[border.first_node] += border.frame_count - border.split;
    borrowed_counts[border.second_node] += border.split;
  }
  EXPECT_THAT(borrowed_counts, testing::Each(100));
}

class FrameBalancerTest : public testing::Test {
 protected:
  static constexpr uint32_t kNodeCount = 25;

  FrameBalancerTest() {
    std::vector<uint32_t> read_counts(kNodeCount);
    read_counts[0] = cells_.size();
    const auto owners = assign_frames_to_nodes(cells_, read_counts, std::vector<double>(kNodeCount, 1));
    borders_ = plan_borders(cells_, owners, kNodeCount, {1, 1}).borders;
    for (const uint32_t owner : owners) ++loads_[owner].frame_count;
  }

  /// Balances after each of `count` intervals. Returns the slowest node's last time, relative to the mean.
  double run_intervals(std::span<const double> frame_costs, int count) {
    std::vector<int32_t> microseconds(kNodeCount), frame_counts(kNodeCount);
    for (int interval = 0; interval < count; ++interval) {
      for (size_t node = 0; node < kNodeCount; ++node) {
        frame_counts[node] = static_cast<int32_t>(loads_[node].frame_count);
        microseconds[node] = static_cast<int32_t>(100 * frame_costs[node] * frame_counts[node]);
      }
      EXPECT_EQ(std::reduce(frame_counts.begin(), frame_counts.end()), cells_.size());
      update_frame_costs(microseconds, frame_counts, loads_);
      balance_borders(borders_, loads_);
    }
    return kNodeCount * std::ranges::max(microseconds) /
           std::reduce(microseconds.begin(), microseconds.end(), 0.0);
  }

  std::vector<FrameCell> cells_ = make_raster();
  std::vector<Border> borders_;
  std::vector<NodeLoad> loads_{kNodeCount};
};

TEST_F(FrameBalancerTest, FollowsSpeedsThatDifferByAFactorOfTwoAndChange) {
  std::vector<double> costs = draw_weights(kNodeCount);
  for (int change = 0; change < 2; ++change) {
    EXPECT_GT(run_intervals(costs, 1), 1.2);
    EXPECT_LT(run_intervals(costs, 8), 1.1);
    std::ranges::reverse(costs);
  }
}

TEST_F(FrameBalancerTest, RecoversFromAPause) {
  std::vector<double> costs(kNodeCount, 1);
  costs[7] = 100;
  run_intervals(costs, 1);
  costs[7] = 1;
  EXPECT_LT(run_intervals(costs, 3), 1.05);
}

constexpr uint64_t kFramesPerRank = 10;

std::vector<OwnedInputRecord> make_rank_frames(uint32_t rank) {
  std::vector<OwnedInputRecord> frames;
  for (uint64_t index = rank * kFramesPerRank; frames.size() < kFramesPerRank; ++index) {
    std::string record;
    encode_frame_record(index, {static_cast<double>(index % 7), static_cast<double>(index % 11)}, {16, 16},
                        std::vector<uint16_t>(256, index + 1), record);
    const ByteSpan bytes = to_bytes(record);
    frames.push_back({.bytes = {bytes.begin(), bytes.end()}, .record_index = 2 * index});
    frames.back().view = parse_input_record(frames.back().bytes).value();
  }
  return frames;
}

TEST(FrameExchangeTest, GivesEveryFrameIntactToItsOwnerAndToTheOtherNodeOfItsBorder) {
  std::mutex mutex;
  std::vector<uint64_t> own_indices;
  std::map<std::pair<uint32_t, uint32_t>, std::vector<uint64_t>> indices_by_slot;
  const Status status = run_thread_gang({2, 1, 3}, [&](Communicator& communicator) -> Status {
    const uint32_t node = communicator.node_index();
    const ExchangeOptions options{{}, {6, 10}, std::array{10.0f, 35.0f, 15.0f}[node], /*has_borders=*/true};
    LOCKSTEP_ASSIGN_OR_RETURN(
        auto exchange,
        FrameExchange::start(communicator, make_rank_frames(communicator.rank()), 120, options));
    LOCKSTEP_ASSIGN_OR_RETURN(const NodeShare share, exchange.receive_share());
    EXPECT_THAT(share.gang_shares.own_counts, ElementsAre(10, 35, 15));
    const std::scoped_lock lock(mutex);
    for (const auto& [record_index, slot, frame] : share.frames) {
      std::vector<NonzeroPixel> pixels;
      LOCKSTEP_RETURN_IF_ERROR(decode_nonzero_pixels(frame, pixels));
      EXPECT_EQ(pixels.at(255).intensity, frame.frame_index + 1);
      EXPECT_EQ(record_index, 2 * frame.frame_index);
      if (communicator.local_rank() > 0) continue;
      if (slot.has_border()) indices_by_slot[{slot.border_index, slot.offset}].push_back(frame.frame_index);
      if (!slot.has_border() ||
          share.gang_shares.borders[slot.border_index].get_processing_node(slot.offset) == node)
        own_indices.push_back(frame.frame_index);
    }
    return {};
  });
  ASSERT_TRUE(status.ok()) << status.message();
  std::vector<uint64_t> expected_indices(60);
  std::iota(expected_indices.begin(), expected_indices.end(), 0);
  EXPECT_THAT(own_indices, testing::WhenSorted(expected_indices));
  EXPECT_FALSE(indices_by_slot.empty());
  for (const auto& [slot, indices] : indices_by_slot)
    EXPECT_THAT(indices, ElementsAre(indices[0], indices[0]));
}

}  // namespace
}  // namespace lockstep::ptycho
