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

}  // namespace
}  // namespace lockstep::coordinator
