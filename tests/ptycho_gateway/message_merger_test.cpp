#include "ptycho/gateway/message_merger.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <random>

#include "ptycho/formats/messages/stream_v2_encoder.h"

namespace lockstep::ptycho {
namespace {

using namespace std::chrono_literals;

constexpr size_t kConnectionCount = 32;
constexpr TimePoint kStart{1h};

std::vector<std::string> encode_series(std::initializer_list<uint64_t> numbers, uint64_t frame_count,
                                       bool has_unique_ids = false) {
  const std::vector<uint16_t> counts(4);
  const FrameView frame = make_frame_view({2, 2}, counts);
  std::vector<std::string> messages;
  for (const uint64_t number : numbers) {
    const SeriesId series{number, has_unique_ids ? std::to_string(messages.size()) : ""};
    messages.push_back(
        encode_stream_v2_start(series, {.frame_count = frame_count, .detector_shape = {2, 2}}));
    for (uint64_t index = 0; index < frame_count; ++index)
      messages.push_back(
          encode_stream_v2_image_header(series, index, frame).append(to_string_view(frame.bytes)));
    messages.push_back(encode_stream_v2_end(series));
  }
  return messages;
}

/// Sends a message each millisecond, in turn to the merger's connections and to a failed one. Each connection
/// has its own delay.
void check_order(const std::vector<std::string>& messages, uint32_t seed) {
  std::mt19937 generator(seed);
  std::vector<size_t> delays(kConnectionCount);
  MessageMerger merger(kConnectionCount);
  for (size_t index = 0; index < kConnectionCount; ++index) {
    delays[index] = generator() % 90;
    merger.open_connection(index);
  }
  std::vector<const void*> expected;
  std::vector<const void*> merged;
  for (size_t index = 0; index < messages.size(); ++index) {
    if (index % (kConnectionCount + 1) < kConnectionCount) expected.push_back(messages[index].data());
  }
  for (size_t time = 0; time < messages.size() + 300; ++time) {
    for (size_t index = 0; index < kConnectionCount; ++index) {
      const size_t message_index = time - delays[index];
      MessageBatch batch;
      if (message_index < messages.size() && message_index % (kConnectionCount + 1) == index)
        batch.messages.push_back({to_bytes(messages[message_index])});
      for (const MessageBatch& result : merger.add_batch(index, std::move(batch), false, kStart + time * 1ms))
        merged.push_back(result.messages.at(0).at(0).data());
    }
  }
  EXPECT_EQ(merged, expected) << "seed " << seed;
}

TEST(MessageMergerTest, RestoresTheOrderOfConsecutiveSeries) {
  for (uint32_t seed = 0; seed < 20; ++seed) check_order(encode_series({1, 2, 3, 4, 5}, 3 + 7 * seed), seed);
}

TEST(MessageMergerTest, RestoresTheOrderOfARestartedDetector) {
  for (uint32_t seed = 0; seed < 20; ++seed) check_order(encode_series({9, 1, 1, 2}, 150 + seed), seed);
}

// An expected failure: journal/bugs/pipeline/takeover-splits-scans.md.
TEST(MessageMergerTest, RestoresTheOrderOfShortSeriesWithOneNumber) {
  EXPECT_NONFATAL_FAILURE(check_order(encode_series({7, 7, 7, 7}, 5, /*has_unique_ids=*/true), 0), "merged");
}

TEST(MessageMergerTest, WaitsForAnIncompleteMessageUntilItsConnectionCloses) {
  const std::vector<std::string> messages = encode_series({1}, 1);
  MessageMerger merger(2);
  merger.open_connection(1);
  EXPECT_TRUE(merger.add_batch(0, {{{to_bytes(messages.back())}}}, false, kStart).empty());
  EXPECT_TRUE(merger.add_batch(1, {}, /*is_message_due=*/true, kStart + 1min).empty());
  EXPECT_EQ(merger.close_connection(1).size(), 1);
}

TEST(MessageMergerTest, DelaysNoMessageOfASingleConnection) {
  const std::vector<std::string> messages = encode_series({1}, 1);
  EXPECT_EQ(MessageMerger(2).add_batch(0, {{{to_bytes(messages.back())}}}, true, kStart).size(), 1);
}

}  // namespace
}  // namespace lockstep::ptycho
