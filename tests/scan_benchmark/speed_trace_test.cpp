#include "scan/speed_trace.h"

#include <gmock/gmock.h>

#include <set>

namespace lockstep::ptycho {
namespace {

using testing::HasSubstr;

TEST(SpeedTraceTest, ReadsPercentagesWithAnySeparatorAndLineEnd) {
  const SpeedTrace expected{{1, 0.25}, {0, 0.5}};
  for (const char* text :
       {"100,25\n0,50\n", "\xEF\xBB\xBF\"100\";\"25\"\r\n\r\n0;50", "100\t25\n 0 50.0\n,\n"})
    EXPECT_EQ(parse_speed_trace(text).value(), expected) << text;
}

TEST(SpeedTraceTest, NamesTheLineOfABadValueOrLength) {
  EXPECT_THAT(parse_speed_trace("1,2\n3,101").status().message(), HasSubstr("line 2 has \"101\""));
  EXPECT_THAT(parse_speed_trace("nan").status().message(), HasSubstr("line 1 has \"nan\""));
  EXPECT_THAT(parse_speed_trace("1,2\n\n3").status().message(), HasSubstr("line 3 has 1 values"));
}

TEST(SpeedTraceTest, GivesTheSlowestRowsToTheGangAndDrawsTheOthersFromTheSeed) {
  SpeedTrace trace(50, {1, 0.9});
  trace[7] = {0.2, 0.4};
  trace[31] = {0.9, 0.1};
  std::set<std::vector<size_t>> assignments;
  for (uint64_t seed = 0; seed < 20; ++seed) {
    const std::vector<size_t> rows = assign_trace_rows(trace, {false, true, true, true, false}, seed);
    EXPECT_THAT(std::vector(rows.begin() + 1, rows.end() - 1), testing::IsSupersetOf({7, 31}));
    EXPECT_EQ(std::set(rows.begin(), rows.end()).size(), 5);
    assignments.insert(rows);
  }
  EXPECT_EQ(assignments.size(), 20);
}

}  // namespace
}  // namespace lockstep::ptycho
