#include "ptycho/solver/input/frame_division.h"

#include <gmock/gmock.h>

#include <map>
#include <mutex>
#include <numeric>
#include <random>
#include <set>

#include "ptycho/records/tile_grid.h"
#include "ptycho/solver/input/frame_exchange.h"
#include "thread_gang/thread_gang.h"

namespace lockstep::ptycho {
namespace {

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

/// What each node holds in a HolderPlan.
struct Holdings {
  Holdings(std::span<const FrameCell> cells, std::span<const NodeCapacity> capacities, double frame_side)
      : own_counts(capacities.size()), held_cells(capacities.size()) {
    std::vector<uint32_t> read_counts(capacities.size());
    read_counts[0] = cells.size();
    plan = plan_holders(cells, read_counts, capacities, kMaximumHolderCount, frame_side, frame_side);
    EXPECT_EQ(std::set(plan.item_ids.begin(), plan.item_ids.end()).size(), cells.size());
    EXPECT_EQ(std::ranges::max(plan.item_ids), cells.size() - 1);
    for (size_t index = 0; index < cells.size(); ++index) {
      const std::span<const uint32_t> holders = plan.groups[plan.group_indices[index]].get_holders();
      EXPECT_EQ(std::set(holders.begin(), holders.end()).size(), holders.size());
      ++own_counts[holders[0]];
      for (const uint32_t holder : holders) held_cells[holder].push_back(cells[index]);
    }
  }

  /// Returns the mean area of the nodes' positions, relative to that of equal squares.
  double compute_relative_area() const {
    double sum = 0;
    for (const std::vector<FrameCell>& cells : held_cells) {
      const auto [top, bottom] = std::ranges::minmax(cells, {}, &FrameCell::row);
      const auto [left, right] = std::ranges::minmax(cells, {}, &FrameCell::column);
      sum += (bottom.row - top.row + 1) * (right.column - left.column + 1);
    }
    return sum / (kSide * kSide);
  }

  HolderPlan plan;
  std::vector<uint32_t> own_counts;
  std::vector<std::vector<FrameCell>> held_cells;
};

TEST(FrameHoldersTest, GivesEveryFrameOfADenseScanFourNearHoldersAlsoAtItsEdges) {
  for (const size_t node_count : {4, 25, 37, 100}) {
    const Holdings holdings(make_raster(), std::vector<NodeCapacity>(node_count), 40);
    for (const WorkGroup& group : holdings.plan.groups) EXPECT_EQ(group.holder_count, 4) << node_count;
    EXPECT_LT(holdings.compute_relative_area(), 5.5) << node_count;
  }
}

TEST(FrameHoldersTest, GivesTwoNodesAllFramesOfADenseScan) {
  const Holdings holdings(make_raster(), std::vector<NodeCapacity>(2), 40);
  EXPECT_THAT(holdings.held_cells, testing::Each(testing::SizeIs(kSide * kSide)));
}

TEST(FrameHoldersTest, SharesOnlyTheEdgesOfASparseScan) {
  const double area = Holdings(make_raster(), std::vector<NodeCapacity>(16), 3).compute_relative_area();
  EXPECT_GT(area, 1.2);
  EXPECT_LT(area, 1.8);
}

TEST(FrameHoldersTest, BoundsTheCopiesOfCoincidentFrames) {
  const Holdings holdings(std::vector<FrameCell>(4000), std::vector<NodeCapacity>(40), 40);
  EXPECT_THAT(holdings.held_cells, testing::Each(testing::SizeIs(400)));
}

TEST(FrameHoldersTest, BorrowsOnlyWhatFitsIntoANodesMemory) {
  std::vector<NodeCapacity> capacities(16);
  capacities[3].maximum_frame_count = 10;
  capacities[5].maximum_frame_count = 1500;
  const Holdings holdings(make_raster(), capacities, 40);
  EXPECT_THAT(holdings.own_counts, testing::Each(1024));
  EXPECT_EQ(holdings.held_cells[3].size(), 1024);
  EXPECT_THAT(holdings.held_cells[5].size(), testing::AllOf(testing::Gt(1024), testing::Le(1500)));
}

TEST(FrameHoldersTest, KeepsAHolderOfEveryFrameOutsideAnyTenthOfConsecutiveNodes) {
  const Holdings holdings(make_raster(), std::vector<NodeCapacity>(100), 40);
  for (const WorkGroup& group : holdings.plan.groups) {
    const auto [first, last] = std::ranges::minmax(group.get_holders());
    EXPECT_GE(last - first, 10);
  }
}

constexpr uint64_t kFramesPerRank = 10;

std::vector<OwnedInputRecord> make_rank_frames(uint32_t rank) {
  std::vector<OwnedInputRecord> frames;
  for (uint64_t index = rank * kFramesPerRank; frames.size() < kFramesPerRank; ++index) {
    std::string record;
    encode_frame_record(index, {static_cast<double>(index % 7), static_cast<double>(index % 11)}, {16, 16},
                        std::vector<uint16_t>(256, index + 1), record);
    const ByteSpan bytes = to_bytes(record);
    frames.push_back({.bytes = {bytes.begin(), bytes.end()}});
    frames.back().view = parse_input_record(frames.back().bytes).value();
  }
  return frames;
}

TEST(FrameExchangeTest, GivesEveryFrameIntactToEachOfItsHolders) {
  std::mutex mutex;
  std::vector<uint64_t> own_indices;
  std::map<uint32_t, std::vector<uint64_t>> indices_by_item;
  std::vector<WorkGroup> groups;
  const Status status = run_thread_gang({2, 1, 3}, [&](Communicator& communicator) -> Status {
    const float own_count = std::array{10.0f, 35.0f, 15.0f}[communicator.node_index()];
    const ExchangeOptions options{{{}, {6, 10}}, {16, 16}, /*holder_count=*/2, {own_count}};
    LOCKSTEP_ASSIGN_OR_RETURN(const NodeShare share,
                              exchange_frames(communicator, make_rank_frames(communicator.rank()), options));
    EXPECT_EQ(std::ranges::count(share.frames, true, &ReceivedFrame::is_own), own_count);
    const std::scoped_lock lock(mutex);
    groups.assign(share.groups.begin(), share.groups.end());
    for (const auto& [item_id, is_own, frame, slot] : share.frames) {
      std::vector<NonzeroPixel> pixels;
      LOCKSTEP_RETURN_IF_ERROR(decode_nonzero_pixels(frame, pixels));
      EXPECT_EQ(pixels.at(255).intensity, frame.frame_index + 1);
      if (communicator.local_rank() > 0) continue;
      indices_by_item[item_id].push_back(frame.frame_index);
      if (is_own) own_indices.push_back(frame.frame_index);
    }
    return {};
  });
  ASSERT_TRUE(status.ok()) << status.message();
  std::vector<uint64_t> expected_indices(60);
  std::iota(expected_indices.begin(), expected_indices.end(), 0);
  EXPECT_THAT(own_indices, testing::WhenSorted(expected_indices));
  EXPECT_EQ(std::ranges::max(groups, {}, &WorkGroup::holder_count).holder_count, 2);
  for (uint32_t item_id = 0; const WorkGroup& group : groups) {
    for (const uint32_t end_id = item_id + group.item_count; item_id < end_id; ++item_id) {
      const std::vector<uint64_t>& indices = indices_by_item.at(item_id);
      EXPECT_EQ(indices, std::vector(group.holder_count, indices[0]));
    }
  }
}

}  // namespace
}  // namespace lockstep::ptycho
