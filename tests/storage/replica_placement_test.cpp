#include <gmock/gmock.h>

#include "storage/catalog/worker_table.h"
#include "storage/test_catalog.h"

namespace lockstep::storage {
namespace {

using testing::ElementsAre;
using Targets = std::vector<const WorkerEntry*>;

std::vector<uint32_t> get_worker_ids(const Targets& targets) {
  std::vector<uint32_t> worker_ids;
  for (const WorkerEntry* target : targets) worker_ids.push_back(target->get_id().value);
  return worker_ids;
}

/// Returns how many workers with consecutive IDs must fail to lose all of `targets`.
uint32_t get_id_span(const Targets& targets) {
  const auto [first_id, last_id] = std::ranges::minmax(get_worker_ids(targets));
  return last_id - first_id + 1;
}

size_t count_racks(const Targets& targets) {
  std::set<std::string> racks;
  for (const WorkerEntry* target : targets) racks.insert(target->address.rack());
  return racks.size();
}

class ReplicaPlacementTest : public testing::TestWithParam<uint32_t> {
 protected:
  void add_worker(uint32_t worker_id, const std::string& rack = "", std::vector<std::string> labels = {}) {
    proto::WorkerAddress address = make_worker_address(worker_id);
    address.set_rack(rack);
    workers_.connect_worker(address, std::move(labels));
    workers_.complete_inventory({worker_id}, {});
  }

  void add_workers(uint32_t worker_count) {
    for (uint32_t worker_id = 1; worker_id <= worker_count; ++worker_id) add_worker(worker_id);
  }

  Targets select_replica_set(uint32_t first_worker_id, size_t target_count = 3) {
    return workers_.select_targets({.replication_factor = 3,
                                    .target_count = target_count,
                                    .first_worker_id = WorkerId{first_worker_id}});
  }

  WorkerTable workers_;
};

INSTANTIATE_TEST_SUITE_P(WorkerCounts, ReplicaPlacementTest, testing::Values(4, 25, 100, 404));

TEST_P(ReplicaPlacementTest, SegmentsUseFewSetsThatSpanHalfOfTheWorkers) {
  add_workers(GetParam());
  const uint32_t layout_count =
      std::map<uint32_t, uint32_t>{{4, 1}, {25, 1}, {100, 3}, {404, 8}}.at(GetParam());
  for (const uint32_t factor : {2, 3}) {
    std::set<std::vector<uint32_t>> replica_sets;
    std::set<uint32_t> peer_ids;  // Of worker 1.
    for (int segment_index = 0; segment_index < 20'000; ++segment_index) {
      const Targets targets = workers_.select_targets({.replication_factor = factor, .target_count = factor});
      ASSERT_EQ(targets.size(), factor);
      ASSERT_GT(get_id_span(targets), GetParam() / 2 - (factor == 2 ? 2 * (layout_count - 1) : 0));
      const std::vector<uint32_t> worker_ids = get_worker_ids(targets);
      replica_sets.insert(worker_ids);
      if (std::ranges::count(worker_ids, 1) > 0) peer_ids.insert(worker_ids.begin(), worker_ids.end());
    }
    EXPECT_EQ(replica_sets.size(), GetParam() * layout_count);
    EXPECT_GE(peer_ids.size() - 1, factor == 3 ? 6 * layout_count - 4 : 2 * layout_count - 1);
  }
}

TEST_P(ReplicaPlacementTest, EachWorkerStoresItsOwnBlockAndTwoOthers) {
  add_workers(GetParam());
  std::map<uint32_t, int> replica_counts;
  for (uint32_t writer_id = 1; writer_id <= GetParam(); ++writer_id) {
    const std::vector<uint32_t> worker_ids = get_worker_ids(select_replica_set(writer_id));
    EXPECT_EQ(worker_ids[0], writer_id);
    for (const uint32_t worker_id : worker_ids) ++replica_counts[worker_id];
  }
  EXPECT_THAT(replica_counts, testing::Each(testing::Pair(testing::_, 3)));
}

TEST_P(ReplicaPlacementTest, NoTwoTargetsOrSparesAreNeighbours) {
  add_workers(GetParam());
  for (uint32_t writer_id = 1; writer_id <= GetParam(); ++writer_id) {
    const Targets targets = select_replica_set(writer_id, 6);
    for (size_t first = 0; first < targets.size(); ++first) {
      for (size_t second = 0; second < first; ++second)
        ASSERT_GT(get_id_span({targets[first], targets[second]}), GetParam() * 15 / 100);
    }
  }
}

TEST_F(ReplicaPlacementTest, SpreadsOverTheWorkersThatLabelsSelect) {
  add_workers(1400);
  for (uint32_t worker_id = 301; worker_id <= 325; ++worker_id) add_worker(worker_id, "", {"gang"});
  const Targets targets = workers_.select_targets({.replication_factor = 3,
                                                   .target_count = 3,
                                                   .required_labels = {"gang"},
                                                   .first_worker_id = WorkerId{302}});
  EXPECT_THAT(get_worker_ids(targets), ElementsAre(302, 310, 318));
}

TEST_F(ReplicaPlacementTest, UsesDistinctRacksWhenEachDefaultSetIsOneRack) {
  for (uint32_t worker_id = 1; worker_id <= 99; ++worker_id)
    add_worker(worker_id, std::to_string(worker_id % 11));
  for (uint32_t writer_id = 1; writer_id <= 99; ++writer_id) {
    EXPECT_EQ(count_racks(select_replica_set(writer_id)), 3);
    EXPECT_GT(get_id_span(select_replica_set(writer_id)), 32);
  }
}

TEST_F(ReplicaPlacementTest, UsesBothOfTwoUnequalRacks) {
  for (uint32_t worker_id = 1; worker_id <= 25; ++worker_id)
    add_worker(worker_id, worker_id <= 21 ? "a" : "b");
  for (uint32_t writer_id = 1; writer_id <= 25; ++writer_id) {
    EXPECT_EQ(select_replica_set(writer_id).size(), 3);
    EXPECT_EQ(count_racks(select_replica_set(writer_id)), 2);
  }
}

TEST_F(ReplicaPlacementTest, SubstitutesAreSpreadOverARack) {
  for (uint32_t worker_id = 1; worker_id <= 100; ++worker_id)
    add_worker(worker_id, std::to_string(std::max((worker_id - 1) / 20, 2U)));
  std::map<uint32_t, int> replica_counts;
  for (uint32_t writer_id = 1; writer_id <= 100; ++writer_id) {
    for (const uint32_t worker_id : get_worker_ids(select_replica_set(writer_id)))
      ++replica_counts[worker_id];
  }
  // Each rack of 20 workers has 100 replicas.
  EXPECT_THAT(replica_counts, testing::Each(testing::Pair(testing::_, testing::Le(15))));
}

TEST_F(ReplicaPlacementTest, RepairTargetIsFarFromTheRemainingHolders) {
  add_workers(100);
  for (uint32_t other_id = 2; other_id <= 100; ++other_id) {
    const Targets holders = {workers_.find_worker({1}), workers_.find_worker({other_id})};
    const Targets targets = workers_.select_targets(
        {.replication_factor = 3, .target_count = 1, .holders = holders, .first_worker_id = WorkerId{1}});
    for (const WorkerEntry* holder : holders) EXPECT_GT(get_id_span({holder, targets.at(0)}), 16);
  }
}

TEST_F(ReplicaPlacementTest, EachSubstituteIndexHasItsOwnDistantTarget) {
  add_workers(1000);
  const Targets holders = {workers_.find_worker({1}), workers_.find_worker({334})};
  std::set<uint32_t> target_ids;
  for (uint32_t index = 0; index < 100; ++index) {
    const TargetCriteria criteria{.replication_factor = 3,
                                  .target_count = 1,
                                  .holders = holders,
                                  .first_worker_id = WorkerId{1},
                                  .substitute_index = index};
    target_ids.insert(get_worker_ids(workers_.select_targets(criteria)).at(0));
  }
  EXPECT_EQ(target_ids.size(), 3);
  EXPECT_THAT(target_ids, testing::Each(testing::AllOf(testing::Ge(167), testing::Le(835))));
}

TEST_F(ReplicaPlacementTest, FindsTheOnlyWorkerOfAnotherRackInALargeCluster) {
  for (uint32_t worker_id = 1; worker_id <= 3000; ++worker_id)
    add_worker(worker_id, worker_id == 77 ? "b" : "a");
  for (uint32_t writer_id = 1; writer_id <= 3000; writer_id += 100)
    EXPECT_EQ(count_racks(select_replica_set(writer_id)), 2);
}

TEST_F(ReplicaPlacementTest, PrefersHealthyThenDegradedThenQuarantinedOrFullWorkers) {
  workers_.set_health({1}, HealthState::kQuarantined);
  add_workers(5);
  workers_.set_health({2}, HealthState::kDegraded);
  workers_.set_full({4}, true);
  EXPECT_THAT(get_worker_ids(select_replica_set(1, 2)), testing::UnorderedElementsAre(3, 5));
  EXPECT_THAT(get_worker_ids(select_replica_set(1, 5)), ElementsAre(testing::_, testing::_, 2, 4, 1));
}

TEST_F(ReplicaPlacementTest, SurplusReplicaIsOneOfTwoNeighbours) {
  add_workers(100);
  const Targets holders = {workers_.find_worker({3}), workers_.find_worker({5}), workers_.find_worker({53})};
  EXPECT_THAT(get_worker_ids(remove_surplus_holders(holders, 2)), ElementsAre(3, 53));
}

}  // namespace
}  // namespace lockstep::storage
