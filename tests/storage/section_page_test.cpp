#include "storage/transfer/section_page.h"

#include <gtest/gtest.h>

namespace lockstep::storage {
namespace {

/// Block i is on workers i + 1 to i + 3. Returns the number of blocks that are read from each worker.
std::map<uint32_t, int> count_reads(uint32_t block_count, uint64_t size_bytes, uint32_t local_worker_id = 0) {
  proto::Manifest manifest;
  std::vector<SelectedSection> sections;
  for (uint32_t index = 0; index < block_count; ++index) {
    proto::BlockRef& block = *manifest.add_parts()->mutable_block();
    block.mutable_id()->set_unique_id(std::hash<std::string>()(std::to_string(index)));
    for (uint32_t step = 1; step <= 3; ++step) block.add_worker_ids(index + step);
    sections.push_back({.part_index = static_cast<int>(index), .size_bytes = size_bytes});
  }
  const FetchPlan plan = PagePlan(manifest, sections, UINT64_MAX, local_worker_id).take_fetch_plan(nullptr);
  std::map<uint32_t, int> read_counts;
  for (const proto::BlockRef& block : plan.blocks) ++read_counts[block.worker_ids(0)];
  return read_counts;
}

// A random choice uses about 71.
TEST(PagePlanTest, ReadsSmallBlocksFromFewHolders) { EXPECT_LE(count_reads(100, 160'000).size(), 60); }

TEST(PagePlanTest, SpreadsLargeBlocksOverTheirHolders) { EXPECT_EQ(count_reads(100, 1'000'000).size(), 100); }

TEST(PagePlanTest, ReadsEveryLocalReplicaLocally) { EXPECT_EQ(count_reads(10, 1'000'000, 5).at(5), 3); }

}  // namespace
}  // namespace lockstep::storage
