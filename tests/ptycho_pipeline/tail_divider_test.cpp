#include "ptycho/control/tail_divider.h"

#include <gmock/gmock.h>

namespace lockstep::ptycho {
namespace {

/// One of eight sockets receives its share of 10,000 frames, which take one second.
std::vector<uint64_t> list_segment_ends(uint64_t announced_frame_count) {
  TailDivider divider;
  Part part{.announced_frame_count = announced_frame_count};
  std::vector<uint64_t> frame_indices;
  for (uint64_t index = 3; index < 10'000; index += 8) {
    const double time = 100 + 1e-4 * static_cast<double>(index);
    part.data.merge_extent({index, index + 1, time, time});
    if (divider.should_end_segment(part, index)) frame_indices.push_back(index);
  }
  return frame_indices;
}

TEST(TailDividerTest, EndsEverShorterSegmentsBeforeTheLastAnnouncedFrame) {
  std::vector<double> remaining_seconds;
  for (const uint64_t index : list_segment_ends(10'000))
    remaining_seconds.push_back(1 - 1e-4 * static_cast<double>(index));
  EXPECT_THAT(remaining_seconds,
              testing::Pointwise(testing::DoubleNear(0.002), {0.7, 0.385, 0.211, 0.116, 0.063}));
}

TEST(TailDividerTest, EndsNoSegmentIfTheEndIsUnknownOrFar) {
  EXPECT_THAT(list_segment_ends(0), testing::IsEmpty());
  EXPECT_THAT(list_segment_ends(20'000), testing::IsEmpty());
}

}  // namespace
}  // namespace lockstep::ptycho
