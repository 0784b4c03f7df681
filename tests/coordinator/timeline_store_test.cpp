#include "coordinator/core/jobs/timeline_store.h"

#include <gtest/gtest.h>

namespace lockstep::coordinator {
namespace {

TEST(TimelineStoreTest, PagesThroughTheMostRecentBatchesOfOneJob) {
  TimelineStore store(/*capacity_bytes=*/105'000, /*page_size_bytes=*/15'000);
  for (uint32_t index = 0; index < 30; ++index) {
    proto::LogChunk batch;
    batch.set_process_index(index);
    batch.set_text(std::string(10'000, 'x'));
    store.append_batch({1 + index % 2}, batch);
  }
  std::vector<uint32_t> indices;
  for (proto::Logs page; !page.is_complete();) {
    page = store.read_page({1}, page.next_cursor());
    EXPECT_LE(page.chunks_size(), 2);
    for (const proto::LogChunk& batch : page.chunks()) indices.push_back(batch.process_index());
  }
  EXPECT_EQ(indices, (std::vector<uint32_t>{20, 22, 24, 26, 28}));
}

}  // namespace
}  // namespace lockstep::coordinator
