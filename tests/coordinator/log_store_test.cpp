#include "coordinator/core/jobs/log_store.h"

#include <gmock/gmock.h>

namespace lockstep::coordinator {
namespace {

proto::LogChunk make_chunk(std::string text) {
  proto::LogChunk chunk;
  chunk.set_text(std::move(text));
  return chunk;
}

TEST(LogStoreTest, DropsFromTheLargestLogAndReportsTheGap) {
  LogStore store(1, {.total_size_bytes = 3000});
  store.append_chunk({1}, make_chunk("small"));
  for (const char fill : {'a', 'b', 'c', 'd', 'e'})
    store.append_chunk({2}, make_chunk(std::string(1000, fill)));
  EXPECT_EQ(store.read_page({1}, 0).chunks(0).text(), "small");
  const proto::Logs page = store.read_page({2}, 0);
  ASSERT_EQ(page.chunks_size(), 3);
  EXPECT_THAT(page.chunks(0).text(), testing::HasSubstr("3 log chunks were dropped"));
  EXPECT_EQ(page.chunks(1).text()[0], 'd');
}

TEST(LogStoreTest, ContinuesAtTheCursorOfThePreviousPage) {
  LogStore store(1, {.page_size_bytes = 1});
  store.append_chunk({1}, make_chunk("first"));
  store.append_chunk({1}, make_chunk("second"));
  const proto::Logs first_page = store.read_page({1}, 0);
  EXPECT_FALSE(first_page.is_complete());
  const proto::Logs second_page = store.read_page({1}, first_page.next_cursor());
  EXPECT_EQ(second_page.chunks(0).text(), "second");
  EXPECT_TRUE(second_page.is_complete());
}

TEST(LogStoreTest, CursorOfEarlierLeaderSkipsNothing) {
  LogStore earlier_store(1);
  earlier_store.append_chunk({1}, make_chunk("before"));
  LogStore store(2);
  store.append_chunk({1}, make_chunk("after"));
  EXPECT_EQ(store.read_page({1}, earlier_store.read_page({1}, 0).next_cursor()).chunks_size(), 1);
}

}  // namespace
}  // namespace lockstep::coordinator
