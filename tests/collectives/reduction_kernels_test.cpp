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
  return reduction == kSum ? left + right : left * right;
}

template <typename T>
class ReductionTest : public testing::Test {};
using ElementTypes = testing::Types<uint8_t, int32_t, uint32_t, int64_t, uint64_t, float, double,
                                    std::complex<float>, std::complex<double>>;
TYPED_TEST_SUITE(ReductionTest, ElementTypes);

TYPED_TEST(ReductionTest, AllreducesInPlaceWithEveryOperator) {
  EXPECT_OK(run_gang({{3, 1}}, [](Communicator& communicator) -> Status {
    for (const Reduction reduction : {kSum, kProduct, kMinimum, kMaximum}) {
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

TEST(ReductionKernelTest, WrapsSignedIntegers) {
  EXPECT_THAT(reduce_constants(kSum, INT32_MAX, 1), testing::Each(INT32_MIN));
  EXPECT_THAT(reduce_constants(kProduct, INT32_MAX, 2), testing::Each(-2));
}

}  // namespace
}  // namespace lockstep::collectives
