#include "worker/server/slot_table.h"

#include <gtest/gtest.h>

#include <list>

namespace lockstep {
namespace {

TEST(SlotTableTest, SharesFewerGpusEvenly) {
  SlotTable table(4, {"a", "b"});
  std::list<SlotTable::Lease> leases;
  for (const char* expected_gpus : {"a", "b", "a", "b"})
    EXPECT_EQ(leases.emplace_back(table).get_visible_gpus(), expected_gpus);
  EXPECT_EQ(table.get_free_slot_count(), 0);
}

TEST(SlotTableTest, DividesMoreGpusAndReusesAReleasedSlot) {
  SlotTable table(2, {"0", "1", "2", "3"});
  const SlotTable::Lease first_lease(table);
  EXPECT_EQ(first_lease.get_visible_gpus(), "0,2");
  EXPECT_EQ(SlotTable::Lease(table).get_visible_gpus(), "1,3");
  EXPECT_EQ(SlotTable::Lease(table).get_visible_gpus(), "1,3");
}

TEST(SlotTableTest, SetsNoVariableWithoutGpus) {
  SlotTable table(2, {});
  EXPECT_FALSE(SlotTable::Lease(table).get_visible_gpus());
}

}  // namespace
}  // namespace lockstep
