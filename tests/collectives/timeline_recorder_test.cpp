#include "collectives/timeline_recorder.h"

#include <gtest/gtest.h>

namespace lockstep {
namespace {

TEST(TimelineRecorderTest, MarksOmittedSpansAndResumesInTheNextBatch) {
  const TimePoint start_time = Clock::now();
  std::vector<SpanBatch> batches;
  TimelineRecorder recorder([&](const SpanBatch& batch) { batches.push_back(batch); }, 3);
  for (int index = 0; index < 10; ++index)
    recorder.record_span("fast", SpanKind::kCall, 0, start_time, start_time);
  EXPECT_TRUE(batches.empty());
  recorder.record_span("slow", SpanKind::kCall, 0, start_time, start_time + std::chrono::hours(1));
  ASSERT_EQ(batches.size(), 2U);
  ASSERT_EQ(batches[0].spans.size(), 4U);
  EXPECT_EQ(batches[0].spans.back().name_index, batches[0].name_indices.at("spans omitted"));
  ASSERT_EQ(batches[1].spans.size(), 1U);
  EXPECT_EQ(batches[1].spans[0].name_index, batches[1].name_indices.at("slow"));
}

}  // namespace
}  // namespace lockstep
