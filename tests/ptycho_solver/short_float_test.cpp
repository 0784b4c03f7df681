#include "ptycho/solver/rounds/short_float.h"

#include <gtest/gtest.h>

#include <cmath>

namespace lockstep::ptycho {
namespace {

template <typename Format>
void expect_relative_error(float minimum, float maximum, float relative_error) {
  for (float value = minimum; value < maximum; value *= 1.001f) {
    const float rounded = Format::round_value(value);
    ASSERT_NEAR(rounded, value, relative_error * value);
    ASSERT_EQ(Format::round_value(-value), -rounded);
    ASSERT_EQ(Format::decode_value(static_cast<typename Format::Code>(Format::encode_value(-rounded))),
              -rounded);
  }
}

TEST(ShortFloatTest, RoundsToTheNearestValueAndStoresItExactly) {
  expect_relative_error<ObjectFormat>(1e-6f, 2000, 0x1p-11f);
  expect_relative_error<VelocityFormat>(2e-8f, 28, 0.125f);
  expect_relative_error<SumFormat>(1, 2e9f, 0.125f);
}

TEST(ShortFloatTest, SaturatesOutsideItsRange) {
  EXPECT_EQ(ObjectFormat::round_value(0), 0);
  EXPECT_EQ(ObjectFormat::round_value(1e-7f), 0);
  EXPECT_EQ(ObjectFormat::round_value(-INFINITY), -2047);
  EXPECT_EQ(ObjectFormat::round_value(NAN), 2047);
  EXPECT_EQ(SumFormat::round_value(0x1p31f), 0x1.cp30f);
}

}  // namespace
}  // namespace lockstep::ptycho
