#include "ptycho/pipeline/stall_detection.h"

#include <gtest/gtest.h>

#include <random>

namespace lockstep::ptycho {
namespace {

constexpr uint64_t kSeedCount = 20'000;

/// Sends one series round-robin from interleaved sockets. 5% of the frames each are omitted and repeated.
struct DeliveryModel {
  /// With `stalls`, one connection of socket 0 delivers nothing from a random frame on.
  DeliveryModel(uint64_t seed, bool stalls) {
    std::mt19937_64 random(seed);
    const uint64_t receiver_count = 2 + random() % 7;
    tails.assign(1 + random() % 3, std::vector<ConnectionTail>(receiver_count));
    const uint64_t end_index = 1 + random() % 100;
    description.metadata.frame_count = end_index + (random() % 4 == 0 ? 10 : 0);  // An aborted series.
    const uint64_t stall_index = stalls ? random() % end_index : UINT64_MAX;
    const ConnectionTail* const stalled_tail = &tails[0][random() % receiver_count];
    for (uint32_t socket_index = 0; socket_index < tails.size(); ++socket_index) {
      uint64_t turn = 0;
      const auto take_turn = [&] { return &tails[socket_index][turn++ % receiver_count]; };
      take_turn()->add_message(ConnectionTail::kStartOrdinal);
      for (uint64_t index = socket_index; index < end_index; index += tails.size()) {
        const uint64_t defect = random() % 20;
        const int copy_count = defect < 2 ? 2 * static_cast<int>(defect) : 1;
        for (int copy = 0; copy < copy_count; ++copy) {
          ConnectionTail* const tail = take_turn();
          if (tail == stalled_tail && index >= stall_index) {
            holds_missing_frame |= copy_count == 1;
          } else {
            tail->add_message(ConnectionTail::kFirstFrameOrdinal + index);
            description.received_frame_indices[socket_index].push_back(index);
          }
        }
      }
      ConnectionTail* const tail = take_turn();
      holds_end_message |= stalls && tail == stalled_tail;
      tail->add_message(ConnectionTail::kEndOrdinal);
    }
  }

  SocketTails tails;
  ScanDescription description;
  bool holds_missing_frame = false;
  bool holds_end_message = false;  ///< Then the series has not ended.
};

// The exceptions are a series shorter than one round, and a connection that got a repeated frame in each of
// its last turns.
TEST(StallDetectionTest, CompleteDeliveryRarelyHasAnOverdueConnection) {
  uint64_t overdue_count = 0;
  for (uint64_t seed = 0; seed < kSeedCount; ++seed)
    overdue_count += has_overdue_connection(DeliveryModel(seed, false).tails) ? 1 : 0;
  EXPECT_LT(overdue_count, kSeedCount / 10);
}

TEST(StallDetectionTest, FindsEveryConnectionThatHoldsAMissingFrame) {
  uint64_t stall_count = 0;
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    const DeliveryModel model(seed, true);
    if (!model.holds_missing_frame || model.holds_end_message) continue;
    ++stall_count;
    ASSERT_TRUE(find_suspected_stall(model.tails, model.description)) << "seed " << seed;
  }
  EXPECT_GT(stall_count, kSeedCount / 4);
}

TEST(StallDetectionTest, SkippedConnectionIsSuspectedOnlyOfMissingFrames) {
  // The first connection has delivered frame 0, and the second all others up to 5 and the end.
  const SocketTails tails{{{.ordinals = {2, 0, 0}}, {.ordinals = {ConnectionTail::kEndOrdinal, 7, 5}}}};
  const auto find_stall = [&](const std::vector<uint64_t>& indices) {
    return find_suspected_stall(tails,
                                {.metadata = {.frame_count = 6}, .received_frame_indices = {{0, indices}}});
  };
  EXPECT_FALSE(find_stall({0, 1, 2, 3, 4, 5}));
  EXPECT_TRUE(find_stall({0, 1, 3, 5}).value().is_probable);
  EXPECT_FALSE(find_stall({0, 1, 2, 3, 5}).value().is_probable);
}

}  // namespace
}  // namespace lockstep::ptycho
