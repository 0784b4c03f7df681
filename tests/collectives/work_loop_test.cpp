#include "lockstep/work_loop.h"

#include <thread>

#include "collectives/test_gang.h"

namespace lockstep::collectives {
namespace {

constexpr uint32_t kGroupSize = 12;
constexpr int64_t kItemWidth = 40;

/// The items lie in one row. Those of a node are also held by the next two.
SharedItems make_items(uint32_t node_count) {
  SharedItems items{.row_count = 1,
                    .column_count = 5 * kGroupSize * node_count + kItemWidth,
                    .dense_count = size_t{kGroupSize} * node_count};
  for (uint32_t node = 0; node < node_count; ++node)
    items.groups.push_back(
        {kGroupSize, std::min(node_count, 3U), {node, (node + 1) % node_count, (node + 2) % node_count}});
  for (size_t id = 0; id < items.dense_count; ++id)
    items.item_areas.push_back({0, static_cast<int64_t>(5 * id), 1, kItemWidth});
  return items;
}

Status run_checked_round(WorkLoop& loop, const SharedItems& items, int32_t round, Duration item_duration) {
  const Rectangle area = loop.get_area();
  const auto add_item = [&](uint32_t id, std::span<int32_t> values) {
    const Rectangle part = items.item_areas[id].intersect(area);
    for (int64_t column = part.column; column < part.end_column(); ++column)
      values[column - area.column] += round + static_cast<int32_t>(id);
  };
  while (true) {
    LOCKSTEP_ASSIGN_OR_RETURN(const std::optional<uint32_t> index, loop.take_item());
    if (!index) break;
    add_item(loop.get_held_items()[*index], loop.get_region_terms());
    ++loop.get_dense_terms()[loop.get_held_items()[*index]];
    std::this_thread::sleep_for(item_duration);
  }
  std::vector<int32_t> expected(area.column_count);
  for (uint32_t id = 0; id < items.dense_count; ++id) add_item(id, expected);
  EXPECT_TRUE(std::ranges::equal(loop.get_region_sums(), expected));
  EXPECT_EQ(std::ranges::count(loop.get_dense_sums(), 1), items.dense_count);
  return {};
}

TEST(WorkLoopTest, SumsEachItemOnceWhileARankLosesItsWorkAndRegainsIt) {
  using namespace std::chrono_literals;
  EXPECT_OK(run_gang({{3, 1, 2}, true}, [](Communicator& communicator) -> Status {
    const SharedItems items = make_items(communicator.rank_count());
    LOCKSTEP_ASSIGN_OR_RETURN(WorkLoop loop, WorkLoop::create(communicator, items, Granularity::kRank));
    // The roles are equal on all ranks, so they leave each loop together.
    int32_t round = 0;
    for (; loop.get_roles()[1] != NodeRole::kFollower && round < 100; ++round)
      LOCKSTEP_RETURN_IF_ERROR(run_checked_round(loop, items, round, communicator.rank() == 1 ? 50ms : 1ms));
    EXPECT_EQ(loop.get_roles()[1], NodeRole::kFollower);
    for (; loop.get_roles()[1] == NodeRole::kFollower && round < 300; ++round)
      LOCKSTEP_RETURN_IF_ERROR(run_checked_round(loop, items, round, communicator.rank() == 1 ? 100us : 1ms));
    EXPECT_NE(loop.get_roles()[1], NodeRole::kFollower);
    return run_checked_round(loop, items, round, 1ms);
  }));
}

TEST(WorkLoopTest, RunsOnTheFirstRankOfEachNode) {
  for (const Placement& placement : {Placement{{2}}, Placement{{2, 1}}}) {
    EXPECT_OK(run_gang(placement, [](Communicator& communicator) {
      return communicator.run_on_first_ranks(1, [&]() -> Status {
        const SharedItems items = make_items(communicator.node_count());
        LOCKSTEP_ASSIGN_OR_RETURN(WorkLoop loop, WorkLoop::create(communicator, items, Granularity::kNode));
        for (int32_t round = 0; round < 5; ++round)
          LOCKSTEP_RETURN_IF_ERROR(run_checked_round(loop, items, round, {}));
        return {};
      });
    }));
  }
}

TEST(WorkLoopTest, RejectsInvalidItems) {
  EXPECT_OK(run_gang({{1}}, [](Communicator& communicator) -> Status {
    const auto create_loop = [&](const std::function<void(SharedItems&)>& change) {
      SharedItems items = make_items(1);
      change(items);
      return WorkLoop::create(communicator, items, Granularity::kRank).status();
    };
    constexpr ErrorCode kCode = ErrorCode::kInvalidArgument;
    EXPECT_THAT(create_loop([](SharedItems& items) { items.groups[0].holder_count = 2; }),
                HasError(kCode, "distinct holders below 1"));
    EXPECT_THAT(create_loop([](SharedItems& items) { items.groups[0].holders[0] = 1; }),
                HasError(kCode, "distinct holders below 1"));
    EXPECT_THAT(create_loop([](SharedItems& items) { items.item_areas.pop_back(); }),
                HasError(kCode, "item_areas has 11 elements"));
    EXPECT_THAT(create_loop([](SharedItems& items) { items.item_areas[3].row = 1; }),
                HasError(kCode, "has no element in the array"));
    EXPECT_THAT(create_loop([](SharedItems& items) { items.tile_size = 0; }),
                HasError(kCode, "tile_size is 0"));
    return {};
  }));
}

}  // namespace
}  // namespace lockstep::collectives
