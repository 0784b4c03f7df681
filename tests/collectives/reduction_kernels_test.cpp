#include "collectives/algorithms/reduction_kernels.h"

#include <cmath>

#include "collectives/test_gang.h"

namespace lockstep::collectives {
namespace {

using enum Reduction;

/// Covers whole vectors of every width and a remainder.
constexpr size_t kElementCount = 777;

template <typename T>
std::vector<T> reduce_constants(Reduction reduction, T left, T right) {
  std::vector<T> result(kElementCount, left);
  const std::vector<T> operand(kElementCount, right);
  accumulate_bytes(find_reduction_kernel(get_data_type<T>(), reduction),
                   std::as_writable_bytes(std::span(result)),
                   reinterpret_cast<const std::byte*>(operand.data()));
  return result;
}

template <typename T>
T make_value(uint32_t rank, size_t index) {
  const int value = static_cast<int>((index + 1) * (rank + 2) % 23) - 11;
  if constexpr (std::is_arithmetic_v<T>) {
    return static_cast<T>(value);
  } else {
    return T(value, rank);
  }
}

template <typename T>
T combine_values(Reduction reduction, T left, T right) {
  if constexpr (std::is_arithmetic_v<T>) {
    if (reduction == kMinimum) return std::min(left, right);
    if (reduction == kMaximum) return std::max(left, right);
  }
  if constexpr (std::is_integral_v<T>) {
    if (reduction == kBitwiseAnd) return left & right;
    if (reduction == kBitwiseOr) return left | right;
    if (reduction == kBitwiseXor) return left ^ right;
    if (reduction == kProduct) return static_cast<T>(static_cast<uint64_t>(left) * right);
  }
  return reduction == kSum ? left + right : left * right;
}

template <typename T>
class ReductionTest : public testing::Test {};
using ElementTypes = testing::Types<uint8_t, int8_t, int16_t, uint16_t, int32_t, uint32_t, int64_t, uint64_t,
                                    float, double, std::complex<float>, std::complex<double>>;
TYPED_TEST_SUITE(ReductionTest, ElementTypes);

TYPED_TEST(ReductionTest, AllreducesInPlaceWithEveryOperator) {
  EXPECT_OK(run_gang({{3, 1}}, [](Communicator& communicator) -> Status {
    for (const Reduction reduction :
         {kSum, kProduct, kMinimum, kMaximum, kBitwiseAnd, kBitwiseOr, kBitwiseXor}) {
      if (!std::is_integral_v<TypeParam> && reduction > kMaximum) break;
      if (!std::is_arithmetic_v<TypeParam> && reduction > kProduct) break;
      std::vector<TypeParam> values;
      std::vector<TypeParam> expected;
      for (size_t index = 0; index < kElementCount; ++index) {
        values.push_back(make_value<TypeParam>(communicator.rank(), index));
        expected.push_back(make_value<TypeParam>(0, index));
        for (uint32_t rank = 1; rank < communicator.rank_count(); ++rank) {
          expected.back() = combine_values(reduction, expected.back(), make_value<TypeParam>(rank, index));
        }
      }
      LOCKSTEP_RETURN_IF_ERROR(communicator.allreduce<TypeParam>(values, reduction));
      EXPECT_TRUE(values == expected) << "reduction " << static_cast<int>(reduction);
    }
    return {};
  }));
}

TEST(ReductionKernelTest, PropagatesNanFromEitherOperand) {
  for (const Reduction reduction : {kMinimum, kMaximum}) {
    EXPECT_THAT(reduce_constants(reduction, NAN, 1.F), testing::Each(testing::IsNan()));
    EXPECT_THAT(reduce_constants(reduction, 1.F, NAN), testing::Each(testing::IsNan()));
  }
}

/// A 16-bit floating-point format, computed from its definition.
struct HalfFormat {
  double decode_bits(uint32_t bits) const {
    const int exponent = static_cast<int>((bits & 0x7fff) >> fraction_width);
    const double fraction = bits % (1 << fraction_width);
    const double magnitude = exponent == 2 * bias + 1
                                 ? (fraction == 0 ? INFINITY : NAN)
                                 : std::ldexp(fraction + (exponent == 0 ? 0 : 1 << fraction_width),
                                              std::max(exponent, 1) - bias - fraction_width);
    return (bits & 0x8000) != 0 ? -magnitude : magnitude;
  }
  double round_value(double value) const {
    if (!std::isfinite(value) || value == 0) return value;
    const int unit_exponent = std::max(std::ilogb(value), 1 - bias) - fraction_width;
    const double rounded = std::ldexp(std::nearbyint(std::ldexp(value, -unit_exponent)), unit_exponent);
    return std::ilogb(rounded) > bias ? rounded * INFINITY : rounded;
  }

  DataType type;
  int fraction_width;
  int bias;
};

TEST(ReductionKernelTest, RoundsEveryHalfPrecisionResultToNearestEven) {
  for (const HalfFormat format :
       {HalfFormat{DataType::kFloat16, 10, 15}, HalfFormat{DataType::kBfloat16, 7, 127}}) {
    for (const Reduction reduction : {kSum, kProduct, kMinimum}) {
      for (const uint32_t multiplier : {1, 3, 32'769, 40'503}) {
        std::vector<uint16_t> results(65'536 + 7);
        std::vector<uint16_t> operands(results.size());
        for (uint32_t index = 0; index < results.size(); ++index) {
          results[index] = index;
          operands[index] = index * multiplier + 1;
        }
        accumulate_bytes(find_reduction_kernel(format.type, reduction),
                         std::as_writable_bytes(std::span(results)),
                         reinterpret_cast<const std::byte*>(operands.data()));
        for (uint32_t index = 0; index < results.size(); ++index) {
          const double left = format.decode_bits(index % 65'536);
          const double right = format.decode_bits(operands[index]);
          const double expected =
              std::isnan(right) ? right : format.round_value(combine_values(reduction, left, right));
          ASSERT_THAT(format.decode_bits(results[index]), testing::NanSensitiveDoubleNear(expected, 0))
              << left << ", " << right;
        }
      }
    }
  }
}

TEST(ReductionKernelTest, WrapsSignedIntegers) {
  EXPECT_THAT(reduce_constants(kSum, INT32_MAX, 1), testing::Each(INT32_MIN));
  EXPECT_THAT(reduce_constants(kProduct, INT32_MAX, 2), testing::Each(-2));
}

}  // namespace
}  // namespace lockstep::collectives
