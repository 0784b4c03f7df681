#include "utilities/statistics.h"

#include <gtest/gtest.h>

namespace lockstep {
namespace {

TEST(StatisticsTest, MedianOfAnEvenCountIsTheMeanOfTheMiddleValues) {
  EXPECT_EQ(compute_median<double>({9, 1, 4}), 4);
  EXPECT_EQ(compute_median<double>({9, 1, 4, 2}), 3);
}

TEST(StatisticsTest, QuantileInterpolatesBetweenMinimumAndMaximum) {
  const std::vector<float> values{30, 10, 20};
  EXPECT_EQ(compute_quantile(values, 0), 10);
  EXPECT_EQ(compute_quantile(values, 0.875), 27.5);
  EXPECT_EQ(compute_quantile(values, 1), 30);
}

TEST(StatisticsTest, MedianOfNoValuesIsNan) { EXPECT_TRUE(std::isnan(compute_median<double>({}))); }

}  // namespace
}  // namespace lockstep
