#include <latch>
#include <random>
#include <thread>

#include "collectives/test_gang.h"
#include "lockstep/shared_work.h"

namespace lockstep::collectives {
namespace {

using testing::HasSubstr;
using Roles = std::vector<NodeRole>;

/// Its sides are not multiples of the tile size.
constexpr Rectangle kArray{0, 0, 200, 330};
constexpr int32_t kUntouchedValue = 12345;

/// The elements of one node's area.
struct AreaValues {
  AreaValues(const Rectangle& node_area, int32_t value)
      : area(node_area.intersect(kArray)), values(area.row_count * area.column_count, value) {}

  int32_t& at(int64_t row, int64_t column) {
    return values[(row - area.row) * area.column_count + column - area.column];
  }
  ArrayPatch get_patch() { return {area, values.data(), area.column_count * sizeof(int32_t)}; }

  void add_item(const Rectangle& item, int32_t seed) {
    const Rectangle part = item.intersect(area);
    for (int64_t row = part.row; row < part.end_row(); ++row) {
      for (int64_t column = part.column; column < part.end_column(); ++column)
        at(row, column) += static_cast<int32_t>((row * 7 + column * 13 + seed + item.row) % 201) - 100;
    }
  }

  Rectangle area;
  std::vector<int32_t> values;
};

/// Random areas, and items of which each lies in at least one. Every node constructs the same.
struct Workload {
  Workload(uint32_t node_count, int64_t tile_size, uint32_t seed) {
    std::mt19937 random(seed);
    const auto draw = [&](int64_t bound) { return static_cast<int64_t>(random() % bound); };
    const int64_t tile_row_count = (kArray.row_count + tile_size - 1) / tile_size;
    const int64_t tile_column_count = (kArray.column_count + tile_size - 1) / tile_size;
    region = {kArray.row_count, kArray.column_count, tile_size};
    region.tile_item_counts.resize(tile_row_count * tile_column_count);
    for (uint32_t node = 0; node < node_count; ++node) {
      const Rectangle area{draw(tile_row_count / 2) * tile_size, draw(tile_column_count / 2) * tile_size,
                           (2 + draw(tile_row_count)) * tile_size, (2 + draw(tile_column_count)) * tile_size};
      region.node_areas.push_back(node % 7 == 3 ? Rectangle() : area);
      for (int index = 0; index < 6 && node % 7 != 3; ++index) {
        const Rectangle clipped = area.intersect(kArray);
        const Rectangle item =
            clipped.intersect({clipped.row + draw(clipped.row_count),
                               clipped.column + draw(clipped.column_count), 1 + draw(60), 1 + draw(60)});
        items.push_back(item);
        for (int64_t row = item.row / tile_size; row * tile_size < item.end_row(); ++row) {
          for (int64_t column = item.column / tile_size; column * tile_size < item.end_column(); ++column)
            ++region.tile_item_counts[row * tile_column_count + column];
        }
      }
    }
  }

  /// Draws the roles of `round` and the node of each item, and returns the items of `own_node`.
  std::vector<Rectangle> assign_items(uint32_t round, uint32_t own_node, Roles& roles) const {
    std::mt19937 random(round);
    roles.resize(region.node_areas.size());
    for (NodeRole& role : roles)
      role = static_cast<NodeRole>(round % 4 == 0 ? 1 + random() % 2 : random() % 5 % 3);
    std::vector<Rectangle> own_items;
    for (const Rectangle& item : items) {
      const auto get_cost = [&](uint32_t node) {
        return std::pair(item.intersect(region.node_areas[node]) != item, roles[node] == NodeRole::kFollower);
      };
      uint32_t holder = random() % roles.size();
      for (uint32_t node = 0; node < roles.size(); ++node)
        holder = get_cost(node) < get_cost(holder) ? node : holder;
      roles[holder] = std::min(roles[holder], NodeRole::kLeaf);
      if (holder == own_node) own_items.push_back(item);
    }
    return own_items;
  }

  AreaValues compute_sums(uint32_t node, uint32_t round) const {
    AreaValues sums(region.node_areas[node], 0);
    for (const Rectangle& item : items) sums.add_item(item, static_cast<int32_t>(round));
    const int64_t size = region.tile_size;
    for (int64_t row = sums.area.row; row < sums.area.end_row(); ++row) {
      for (int64_t column = sums.area.column; column < sums.area.end_column(); ++column) {
        if (region.tile_item_counts[row / size * ((kArray.column_count + size - 1) / size) + column / size] ==
            0)
          sums.at(row, column) = kUntouchedValue;
      }
    }
    return sums;
  }

  SharedRegion region;
  std::vector<Rectangle> items;
};

/// Two or more nodes that all hold the whole array, with one item that covers it.
SharedRegion make_replicated_region(uint32_t node_count) {
  return {kArray.row_count, kArray.column_count, 32, std::vector(node_count, kArray),
          std::vector<int32_t>(7 * 11, 1)};
}

Placement make_placement(uint32_t node_count, bool is_single_host = false) {
  return {std::vector<uint32_t>(node_count, 1), is_single_host};
}

class SumExchangeTest : public testing::TestWithParam<Placement> {};
INSTANTIATE_TEST_SUITE_P(Placements, SumExchangeTest,
                         testing::Values(make_placement(1), make_placement(2), Placement{{2, 1, 3}},
                                         make_placement(13), make_placement(23),
                                         make_placement(19, /*is_single_host=*/true)));

TEST_P(SumExchangeTest, RegionSumsAreExactWhileRolesAndAssignmentsChange) {
  EXPECT_OK(run_gang(GetParam(), [](Communicator& communicator) -> Status {
    if (communicator.local_rank() != 0) return {};
    const uint32_t node = communicator.node_index();
    for (const int64_t tile_size : {32, 10}) {
      const Workload workload(communicator.node_count(), tile_size, communicator.node_count());
      LOCKSTEP_ASSIGN_OR_RETURN(SumExchange exchange, SumExchange::create(communicator, workload.region));
      AreaValues terms(workload.region.node_areas[node], 0);
      constexpr uint32_t kRoundCount = 8;
      std::vector sums(kRoundCount, AreaValues(terms.area, kUntouchedValue));
      for (uint32_t step = 0; step < kRoundCount; ++step) {
        const uint32_t round = step ^ (node % 2);  // Nodes start the sums in different orders.
        Roles roles;
        const std::vector<Rectangle> items = workload.assign_items(round, node, roles);
        exchange.start_region_sum(round, roles, sums[round].get_patch());
        const std::span all_items(items);
        for (const auto part : {all_items.first(items.size() / 2), all_items.subspan(items.size() / 2)}) {
          for (const Rectangle& item : part) terms.add_item(item, static_cast<int32_t>(round));
          exchange.add_region_terms(round, terms.get_patch(), part);
          LOCKSTEP_RETURN_IF_ERROR(exchange.poll());
          EXPECT_EQ(std::ranges::count(terms.values, 0), terms.values.size());
        }
      }
      for (uint32_t round = 0; round < kRoundCount; ++round) {
        while (!exchange.is_complete(round)) LOCKSTEP_RETURN_IF_ERROR(exchange.wait_for_event());
        EXPECT_TRUE(sums[round].values == workload.compute_sums(node, round).values)
            << node << " in " << round;
      }
      LOCKSTEP_RETURN_IF_ERROR(exchange.finish());
    }
    return {};
  }));
}

TEST_P(SumExchangeTest, DenseSumsHaveTheValuesOfRelaysAndLeaves) {
  EXPECT_OK(run_gang(GetParam(), [](Communicator& communicator) -> Status {
    if (communicator.local_rank() != 0) return {};
    const Workload workload(communicator.node_count(), 32, 1);
    LOCKSTEP_ASSIGN_OR_RETURN(SumExchange exchange, SumExchange::create(communicator, {}));
    for (uint32_t round = 0; round < 12; ++round) {
      Roles roles;
      workload.assign_items(round, 0, roles);
      std::vector<int32_t> values(std::array{0, 1, 300'007}[round % 3]);
      const auto get_term = [](size_t index, uint32_t node) {
        return static_cast<int32_t>(index % 1001 * (node + 1));
      };
      for (size_t index = 0; index < values.size(); ++index)
        values[index] = get_term(index, communicator.node_index());
      exchange.start_dense_sum(round, roles, values);
      LOCKSTEP_RETURN_IF_ERROR(exchange.wait_for_sum(round));
      int32_t factor = 0;
      for (uint32_t node = 0; node < roles.size(); ++node)
        factor += roles[node] <= NodeRole::kLeaf ? get_term(1, node) : 0;
      size_t error_count = 0;
      for (size_t index = 0; index < values.size(); ++index)
        error_count += values[index] != get_term(index, 0) * factor;
      EXPECT_EQ(error_count, 0);
    }
    return exchange.finish();
  }));
}

TEST_P(SumExchangeTest, EachTileWithItemsIsStoredByOneNodeWithWork) {
  const auto node_count = static_cast<uint32_t>(GetParam().node_rank_counts.size());
  const Workload workload(node_count, 32, 5);
  Roles roles;
  workload.assign_items(1, 0, roles);
  std::vector<int32_t> store_counts(workload.region.tile_item_counts.size());
  EXPECT_OK(run_gang(GetParam(), [&](Communicator& communicator) -> Status {
    if (communicator.local_rank() != 0) return {};
    LOCKSTEP_ASSIGN_OR_RETURN(const SumExchange exchange, SumExchange::create(communicator, workload.region));
    for (const Rectangle& area : exchange.list_stored_areas(roles)) {
      EXPECT_EQ(area.intersect(workload.region.node_areas[communicator.node_index()]), area);
      EXPECT_LE(roles[communicator.node_index()], NodeRole::kLeaf);
      for (int64_t column = area.column; column < area.end_column(); column += 32)
        ++std::atomic_ref(store_counts[area.row / 32 * 11 + column / 32]);
    }
    return {};
  }));
  for (size_t index = 0; index < store_counts.size(); ++index)
    EXPECT_EQ(store_counts[index], std::min(workload.region.tile_item_counts[index], 1));
}

TEST(SumExchangeLagTest, LinkDelayIncludesTheTimeForWhichAMessageWaited) {
  constexpr Duration kDelay = std::chrono::milliseconds(30);
  std::latch first_message(1);
  EXPECT_OK(run_gang(make_placement(2), [&](Communicator& communicator) -> Status {
    LOCKSTEP_ASSIGN_OR_RETURN(SumExchange exchange, SumExchange::create(communicator, {}));
    if (communicator.node_index() == 1) {
      first_message.wait();
      std::this_thread::sleep_for(kDelay);
      LOCKSTEP_RETURN_IF_ERROR(exchange.wait_for_event());
      exchange.post_message(0, {});
      return exchange.finish();
    }
    const TimePoint start_time = Clock::now();
    exchange.post_message(1, {});
    LOCKSTEP_RETURN_IF_ERROR(exchange.poll());
    first_message.count_down();
    LOCKSTEP_RETURN_IF_ERROR(exchange.wait_for_event());
    const Duration delay = exchange.take_link_delay();
    EXPECT_TRUE(delay >= kDelay && delay <= Clock::now() - start_time) << to_seconds(delay);
    EXPECT_EQ(exchange.take_link_delay(), Duration());
    return {};
  }));
}

constexpr uint32_t kLagRoundCount = 30;

/// Node 0 adds the only item. Returns whether the results were right.
Result<bool> run_replicated_round(SumExchange& exchange, uint32_t node, uint32_t round, const Roles& roles) {
  AreaValues terms(kArray, 0);
  terms.add_item(kArray, static_cast<int32_t>(round));
  const AreaValues expected = terms;
  AreaValues sums(kArray, 0);
  std::vector<int32_t> values(50'000, node == 0 ? INT32_MAX - static_cast<int32_t>(round) : 0);
  exchange.start_region_sum(uint64_t{2} * round, roles, sums.get_patch());
  if (node == 0) exchange.add_region_terms(uint64_t{2} * round, terms.get_patch(), {&kArray, 1});
  exchange.start_dense_sum(uint64_t{2} * round + 1, roles, values);
  for (const uint64_t id : {2 * round, 2 * round + 1}) LOCKSTEP_RETURN_IF_ERROR(exchange.wait_for_sum(id));
  return sums.values == expected.values &&
         values == std::vector<int32_t>(values.size(), INT32_MAX - static_cast<int32_t>(round));
}

TEST(SumExchangeLagTest, FollowerCatchesUpWhileTheOtherNodesAreOutsideTheExchange) {
  std::latch working_nodes(2);
  std::latch follower(1);
  EXPECT_OK(run_gang(make_placement(3), [&](Communicator& communicator) -> Status {
    const uint32_t node = communicator.node_index();
    communicator.set_background_progress(false);
    LOCKSTEP_ASSIGN_OR_RETURN(SumExchange exchange,
                              SumExchange::create(communicator, make_replicated_region(3)));
    if (node == 1) working_nodes.wait();
    for (uint32_t round = 0; round < kLagRoundCount; ++round) {
      const Result<bool> is_right = run_replicated_round(
          exchange, node, round, {NodeRole::kRelay, NodeRole::kFollower, NodeRole::kRelay});
      EXPECT_TRUE(is_right.ok() && *is_right);
    }
    (node == 1 ? follower : working_nodes).count_down();
    follower.wait();
    return exchange.finish();
  }));
}

TEST(SumExchangeLagTest, NodesFinishWithoutADetachedNodeWhichThenLearnsItsRole) {
  std::latch working_nodes(2);
  std::latch follower(1);
  EXPECT_OK(run_gang(make_placement(3), [&](Communicator& communicator) -> Status {
    const uint32_t node = communicator.node_index();
    LOCKSTEP_ASSIGN_OR_RETURN(SumExchange exchange,
                              SumExchange::create(communicator, make_replicated_region(3)));
    if (node == 1) working_nodes.wait();
    for (uint32_t round = 0; round <= kLagRoundCount; ++round) {
      const NodeRole role = round < kLagRoundCount ? NodeRole::kFollower : NodeRole::kDetached;
      const Result<bool> is_right =
          run_replicated_round(exchange, node, round, {NodeRole::kRelay, role, NodeRole::kRelay});
      EXPECT_TRUE(is_right.ok() && (*is_right || exchange.is_detached()));
      if (round + 1 == kLagRoundCount) {
        EXPECT_EQ(exchange.is_detached(), node == 1);
      }
    }
    EXPECT_OK(exchange.finish());
    (node == 1 ? follower : working_nodes).count_down();
    follower.wait();
    return communicator.barrier();
  }));
}

TEST(SumExchangeMessageTest, PostedMessagesKeepTheirOrderAndTheirExchange) {
  EXPECT_OK(run_gang(make_placement(14), [](Communicator& communicator) -> Status {
    const uint32_t node_count = communicator.node_count();
    const uint32_t node = communicator.node_index();
    const std::array<size_t, 4> sizes_bytes{5, 0, 1'000'000, 17};
    for (const uint32_t distance : {5, 9}) {
      LOCKSTEP_ASSIGN_OR_RETURN(SumExchange exchange, SumExchange::create(communicator, {}));
      for (const size_t size_bytes : sizes_bytes)
        exchange.post_message((node + distance) % node_count,
                              std::vector(size_bytes, static_cast<std::byte>(distance)));
      for (const size_t size_bytes : sizes_bytes) {
        LOCKSTEP_RETURN_IF_ERROR(exchange.wait_for_event());
        const NodeMessage message = exchange.take_message().value();
        EXPECT_EQ((message.node_index + distance) % node_count, node);
        EXPECT_TRUE(message.bytes == std::vector(size_bytes, static_cast<std::byte>(distance)));
      }
      exchange.post_message((node + 1) % node_count, to_bytes("never taken"));
      LOCKSTEP_RETURN_IF_ERROR(communicator.barrier());
      LOCKSTEP_RETURN_IF_ERROR(exchange.finish());
    }
    return {};
  }));
}

/// Returns the errors of two nodes that call `function`, and then poll until one of them has failed.
std::string collect_errors(const std::function<void(SumExchange&, uint32_t, AreaValues&)>& function,
                           const std::function<void(CommunicatorOptions&)>& adjust_options = {}) {
  std::atomic<bool> has_failed = false;
  const auto run_node = [&](Communicator& communicator) -> Status {
    AreaValues sums(kArray, 0);
    LOCKSTEP_ASSIGN_OR_RETURN(SumExchange exchange,
                              SumExchange::create(communicator, make_replicated_region(2)));
    function(exchange, communicator.node_index(), sums);
    for (const TimePoint deadline = Clock::now() + std::chrono::seconds(30);
         exchange.poll().ok() && !has_failed && Clock::now() < deadline;)
      std::this_thread::yield();
    has_failed = true;
    return exchange.poll();
  };
  std::string errors;
  for (const Status& status : run_failing_gang(make_placement(2), run_node, adjust_options))
    errors += status.to_string() + "\n";
  return errors;
}

const Roles kTwoRelays(2, NodeRole::kRelay);

TEST(SumExchangeErrorTest, RejectsAnItemThatTwoNodesAdd) {
  EXPECT_THAT(collect_errors([](SumExchange& exchange, uint32_t, AreaValues& sums) {
                AreaValues terms(kArray, 1);
                exchange.start_region_sum(7, kTwoRelays, sums.get_patch());
                exchange.add_region_terms(7, terms.get_patch(), {&kArray, 1});
              }),
              testing::AnyOf(HasSubstr("more items than its tile_item_counts of 1"),
                             HasSubstr("an item was added twice")));
}

TEST(SumExchangeErrorTest, TimeoutNamesATileThatLacksItems) {
  const auto wait_without_terms = [](SumExchange& exchange, uint32_t, AreaValues& sums) {
    exchange.start_region_sum(7, kTwoRelays, sums.get_patch());
    EXPECT_THAT(exchange.wait_for_sum(7), HasErrorCode(ErrorCode::kDeadlineExceeded));
  };
  EXPECT_THAT(
      collect_errors(wait_without_terms,
                     [](CommunicatorOptions& options) { options.timeout = std::chrono::milliseconds(50); }),
      HasSubstr("in region sum 7, whose tile at (0, 0) lacks 1 items"));
}

TEST(SumExchangeErrorTest, RejectsNodesThatDisagreeOnTheSizeOrTheRoles) {
  for (const bool has_equal_roles : {false, true}) {
    EXPECT_THAT(collect_errors([&](SumExchange& exchange, uint32_t node, AreaValues& sums) {
                  const Roles roles =
                      has_equal_roles || node == 0 ? kTwoRelays : Roles{NodeRole::kRelay, NodeRole::kLeaf};
                  exchange.start_dense_sum(7, roles,
                                           std::span(sums.values).first(has_equal_roles ? 1 + node : 1));
                }),
                HasSubstr("collective mismatch: node 0 and node 1 started sum 7 with different"));
  }
}

TEST(SumExchangeErrorTest, RejectsAMessageOfAnotherAttempt) {
  EXPECT_THAT(collect_errors([](SumExchange& exchange, uint32_t,
                                AreaValues& sums) { exchange.start_dense_sum(7, kTwoRelays, sums.values); },
                             [](CommunicatorOptions& options) { options.attempt_id = {options.rank + 1}; }),
              HasSubstr("with attempt_id 2, expected 1"));
}

TEST(SumExchangeErrorTest, RejectsInvalidArguments) {
  EXPECT_OK(run_gang({{2}}, [](Communicator& communicator) -> Status {
    const auto get_error = [&](const SharedRegion& region,
                               const std::function<void(SumExchange&)>& function = {}) {
      Result<SumExchange> exchange = SumExchange::create(communicator, region);
      if (!exchange.ok()) return exchange.status().message();
      function(*exchange);
      return exchange->poll().message();
    };
    if (communicator.local_rank() == 1) {
      EXPECT_THAT(get_error({}), HasSubstr("only a node's first rank"));
      return {};
    }
    EXPECT_THAT(get_error({64, 64, 32, {{0, 0, 64, 64}}, {1}}),
                HasSubstr("tile_item_counts has 1 elements, expected 2 x 2"));
    EXPECT_THAT(get_error({64, 32, 32, {{0, 0, 33, 32}}, {1, 1}}),
                HasSubstr("node_areas[0]: a side is not on the grid"));
    EXPECT_THAT(get_error({64, 32, 32, {{0, 0, 32, 32}}, {1, 1}}), HasSubstr("outside all node_areas"));
    const SharedRegion region{64, 32, 32, {{0, 0, 32, 32}}, {1, 0}};
    AreaValues sums({0, 0, 32, 32}, 0);
    const Roles roles{NodeRole::kRelay};
    EXPECT_THAT(
        get_error(region, [&](SumExchange& exchange) { exchange.start_dense_sum(1, kTwoRelays, {}); }),
        HasSubstr("roles has 2 elements"));
    EXPECT_THAT(get_error(region, [&](SumExchange& exchange) { exchange.start_region_sum(1, roles, {}); }),
                HasSubstr("sums does not contain"));
    EXPECT_THAT(get_error(region, [&](SumExchange& exchange) { exchange.post_message(0, {}); }),
                HasSubstr("expected another node"));
    EXPECT_THAT(get_error(region,
                          [&](SumExchange& exchange) {
                            exchange.start_dense_sum(1, roles, {});
                            exchange.start_dense_sum(1, roles, {});
                          }),
                HasSubstr("sum 1 was started twice"));
    EXPECT_THAT(get_error(region,
                          [&](SumExchange& exchange) {
                            exchange.start_region_sum(1, roles, sums.get_patch());
                            exchange.add_region_terms(1, sums.get_patch(), {&kArray, 1});
                          }),
                HasSubstr("is not inside the area of node 0"));
    return {};
  }));
}

}  // namespace
}  // namespace lockstep::collectives
