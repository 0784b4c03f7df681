#include "collectives/transport/integer_packing.h"

#include <gtest/gtest.h>

#include <random>

namespace lockstep::collectives {
namespace {

constexpr size_t kBlockValueCount = kPackingBlockSizeBytes / sizeof(uint32_t);

/// Returns signed values of `width` bits.
std::vector<uint32_t> draw_values(size_t count, int width) {
  std::mt19937 random(width);
  std::vector<uint32_t> values(count);
  for (uint32_t& value : values) value = width == 0 ? 0 : static_cast<int32_t>(random()) >> (32 - width);
  return values;
}

std::vector<std::byte> pack_values(std::span<const uint32_t> values) {
  std::vector<std::byte> packed(get_maximum_packed_size(values.size_bytes()));
  packed.resize(pack_integers(std::as_bytes(values), packed.data()) - packed.data());
  return packed;
}

bool unpack_values(ByteSpan packed, std::span<uint32_t> values, UnpackMode mode) {
  return unpack_integers(packed, std::as_writable_bytes(values), mode) && packed.empty();
}

TEST(IntegerPackingTest, ReplacesAndAddsValuesOfEveryWidth) {
  for (int width = 0; width <= 32; ++width) {
    std::vector<uint32_t> expected = draw_values(2 * kBlockValueCount + 3, width);
    const std::vector<std::byte> packed = pack_values(expected);
    EXPECT_EQ(packed.size(), 2 * (1 + kBlockValueCount * width / 8) + 3 * sizeof(uint32_t));
    std::vector<uint32_t> values(expected.size(), 77);
    ASSERT_TRUE(unpack_values(packed, values, UnpackMode::kReplace));
    ASSERT_EQ(values, expected) << width;
    ASSERT_TRUE(unpack_values(packed, values, UnpackMode::kAdd));
    for (uint32_t& value : expected) value *= 2;
    ASSERT_EQ(values, expected) << width;
  }
}

TEST(IntegerPackingTest, RejectsTruncatedInputAndAnInvalidWidth) {
  std::vector<uint32_t> values = draw_values(2 * kBlockValueCount + 1, 20);
  std::vector<std::byte> packed = pack_values(values);
  for (size_t size_bytes = 0; size_bytes < packed.size(); ++size_bytes) {
    ASSERT_FALSE(unpack_values(ByteSpan(packed).first(size_bytes), values, UnpackMode::kAdd));
  }
  packed[0] = std::byte{33};
  EXPECT_FALSE(unpack_values(packed, values, UnpackMode::kAdd));
}

}  // namespace
}  // namespace lockstep::collectives
