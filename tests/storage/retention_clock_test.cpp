#include "storage/catalog/retention_clock.h"

#include <gtest/gtest.h>

namespace lockstep::storage {
namespace {

constexpr double kYearSeconds = 365 * 86400;
constexpr double kUnixTime = 1e9;

TEST(RetentionClockTest, AgeIsTheMinimumOfBothClocks) {
  RetentionClock clock(kUnixTime);
  clock.advance_time(50);
  EXPECT_EQ(clock.compute_age_seconds(kUnixTime - kYearSeconds, 10), 40);
  EXPECT_EQ(clock.compute_age_seconds(kUnixTime + 45, 10), 5);
  EXPECT_EQ(clock.compute_age_seconds(kUnixTime + kYearSeconds, 10), 0);
}

TEST(RetentionClockTest, DataOfAnEarlierReleaseKeepsItsAgeRelativeToTheNewestDataset) {
  for (const double offset_seconds : {0.0, kYearSeconds}) {
    RetentionClock clock(kUnixTime + offset_seconds);
    clock.start_running_time(kUnixTime - 100);
    clock.advance_time(7);
    EXPECT_EQ(clock.compute_age_seconds(kUnixTime - 1100, std::nullopt), 1007);
    EXPECT_EQ(clock.compute_age_seconds(kUnixTime - 20, std::nullopt), 7);
  }
}

}  // namespace
}  // namespace lockstep::storage
