#include "coordinator/core/membership/witness_table.h"

#include <gtest/gtest.h>

namespace lockstep::coordinator {
namespace {

TEST(WitnessTableTest, IncludesTheWorkersOfTheSameHostAndRepeatsOnlyAfterAChange) {
  WitnessTable table;
  for (uint32_t worker_id = 1; worker_id <= 5; ++worker_id) {
    proto::WorkerAddress address;
    address.set_worker_id(worker_id);
    address.set_host(worker_id == 5 ? "head" : "compute");
    table.add_worker(address);
  }
  EXPECT_EQ(table.take_update({1}).value().witnesses_size(), 4);
  EXPECT_FALSE(table.take_update({1}));
  table.remove_worker({5});
  EXPECT_EQ(table.take_update({1}).value().witnesses_size(), 3);
}

TEST(WitnessTableTest, LossInALargeClusterUpdatesExactlyTheListsThatNameTheWorker) {
  WitnessTable table;
  proto::WorkerAddress address;
  for (uint32_t worker_id = 1; worker_id <= 1000; ++worker_id) {
    address.set_worker_id(worker_id);
    table.add_worker(address);
  }
  std::vector<proto::WitnessList> lists;
  for (uint32_t worker_id = 1; worker_id < 1000; ++worker_id)
    lists.push_back(*table.take_update({worker_id}));
  table.remove_worker({1000});
  for (uint32_t worker_id = 1; worker_id < 1000; ++worker_id) {
    const auto& witnesses = lists[worker_id - 1].witnesses();
    EXPECT_EQ(std::ranges::count(witnesses, worker_id, &proto::WorkerAddress::worker_id), 0);
    EXPECT_EQ(table.take_update({worker_id}).has_value(),
              std::ranges::count(witnesses, 1000, &proto::WorkerAddress::worker_id) > 0);
  }
}

}  // namespace
}  // namespace lockstep::coordinator
