#include "worker/server/input_cache.h"

#include <gtest/gtest.h>

namespace lockstep {
namespace {

constexpr uint32_t kSlotCount = 8;

proto::Read make_read(uint64_t cursor = 0) {
  proto::Read read;
  read.set_cursor(cursor);
  return read;
}

SectionPage make_page(uint64_t size_bytes) {
  SectionPage page;
  page.reply.add_sections()->set_size_bytes(size_bytes);
  return page;
}

InputIdentity make_identity(uint64_t job_id, uint64_t block_id = 1, uint32_t holder_id = 1) {
  google::protobuf::RepeatedPtrField<proto::Manifest> inputs;
  proto::BlockRef& block = *inputs.Add()->add_parts()->mutable_block();
  block.mutable_id()->set_unique_id(block_id);
  block.add_worker_ids(holder_id);
  return {.job_id = {job_id}, .rank_count = kSlotCount / 2, .content = identify_content(inputs)};
}

void retain_page(RetainedInputs& retained, const InputIdentity& identity) {
  InputCache cache(identity.rank_count);
  cache.add_page(make_read(), make_page(1));
  retained.retain_cache(identity, std::move(cache));
}

bool take_page(RetainedInputs& retained, const InputIdentity& identity) {
  return retained.take_cache(identity).find_page(make_read()).has_value();
}

TEST(InputCacheTest, KeepsTheFirstPagesWithinItsSizeAndCountLimits) {
  for (const auto& [size_bytes, expected_count] : {std::pair(40 << 20, 3U), std::pair(1, 16U)}) {
    InputCache cache(2);
    for (uint64_t cursor = 0; cursor < 20; ++cursor) cache.add_page(make_read(cursor), make_page(size_bytes));
    for (uint64_t cursor = 0; cursor < 20; ++cursor) {
      EXPECT_EQ(cache.find_page(make_read(cursor)).has_value(), cursor < expected_count);
    }
  }
}

TEST(RetainedInputsTest, ReusesMovedButNotRecomputedInput) {
  EventLoop loop;
  RetainedInputs retained(loop, kSlotCount);
  retain_page(retained, make_identity(1));
  EXPECT_FALSE(take_page(retained, make_identity(1, /*block_id=*/2)));
  EXPECT_TRUE(take_page(retained, make_identity(1, /*block_id=*/1, /*holder_id=*/2)));
}

TEST(RetainedInputsTest, DropsTheOldestCacheAndThoseOfEndedJobs) {
  EventLoop loop;
  RetainedInputs retained(loop, kSlotCount);
  for (const uint64_t job_id : {1, 2, 3}) retain_page(retained, make_identity(job_id));
  retained.release_job({3});
  for (const uint64_t job_id : {1, 2, 3}) EXPECT_EQ(take_page(retained, make_identity(job_id)), job_id == 2);
}

TEST(RetainedInputsTest, DropsACacheAfterTheTimeout) {
  EventLoop loop;
  RetainedInputs retained(loop, kSlotCount, std::chrono::milliseconds(1));
  retain_page(retained, make_identity(1));
  Timer later_timer(loop);
  later_timer.start(std::chrono::milliseconds(2), [&] { loop.stop(); });
  loop.run();
  EXPECT_FALSE(take_page(retained, make_identity(1)));
}

}  // namespace
}  // namespace lockstep
