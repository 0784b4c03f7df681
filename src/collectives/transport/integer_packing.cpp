#include "collectives/transport/integer_packing.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "utilities/vector_clones.h"

namespace lockstep::collectives {
namespace {

// A block is 32 rows of 8 lanes. Each lane is a separate bit stream, so a block of width w becomes w rows.
constexpr uint32_t kWordBits = 32;
constexpr size_t kLaneCount = 8;
using Word [[gnu::may_alias, gnu::aligned(1)]] = uint32_t;
using Row [[gnu::vector_size(4 * kLaneCount), gnu::may_alias, gnu::aligned(1)]] = uint32_t;
static_assert(kWordBits * sizeof(Row) == kPackingBlockSizeBytes);

/// Returns the width.
LOCKSTEP_VECTOR_CLONES uint32_t pack_block(const Row* values, Row* output) {
  Row codes[kWordBits];
  Row used_bits{};
  for (size_t row = 0; row < kWordBits; ++row) {
    codes[row] = values[row] << 1 ^ -(values[row] >> (kWordBits - 1));  // Zigzag encoding.
    used_bits |= codes[row];
  }
  uint32_t all_bits = 0;
  for (size_t lane = 0; lane < kLaneCount; ++lane) all_bits |= used_bits[lane];
  const uint32_t width = std::bit_width(all_bits);
  if (width == 0) return 0;
  Row word{};
#pragma GCC unroll 32
  for (uint32_t row = 0; row < kWordBits; ++row) {
    const uint32_t shift = row * width % kWordBits;
    word |= codes[row] << shift;
    output[row * width / kWordBits] = word;
    // Without a branch, because widths vary unpredictably. The carried bits are zero until the word is full.
    const uint32_t keep_mask = (shift + width) / kWordBits - 1;
    word = (word & keep_mask) | codes[row] >> 1 >> (kWordBits - 1 - shift);
  }
  return width;
}

LOCKSTEP_VECTOR_CLONES void unpack_block(const Row* input, uint32_t width, Row* values, uint32_t keep_mask) {
  const uint32_t code_mask = UINT32_MAX >> (kWordBits - width);
  for (uint32_t row = 0; row < kWordBits; ++row) {
    const uint32_t first_bit = row * width;
    const uint32_t shift = first_bit % kWordBits;
    const Row codes =
        code_mask & (input[first_bit / kWordBits] >> shift | input[(first_bit + width - 1) / kWordBits]
                                                                 << 1 << (kWordBits - 1 - shift));
    values[row] = (values[row] & keep_mask) + (codes >> 1 ^ -(codes & 1));
  }
}

}  // namespace

std::byte* pack_integers(ByteSpan values, std::byte* output) {
  for (; values.size() >= kPackingBlockSizeBytes; values = values.subspan(kPackingBlockSizeBytes)) {
    const uint32_t width =
        pack_block(reinterpret_cast<const Row*>(values.data()), reinterpret_cast<Row*>(output + 1));
    *output = static_cast<std::byte>(width);
    output += 1 + width * sizeof(Row);
  }
  return std::copy(values.begin(), values.end(), output);
}

bool unpack_integers(ByteSpan& packed, MutableByteSpan values, UnpackMode mode) {
  const uint32_t keep_mask = mode == UnpackMode::kAdd ? UINT32_MAX : 0;
  for (; values.size() >= kPackingBlockSizeBytes; values = values.subspan(kPackingBlockSizeBytes)) {
    if (packed.empty()) return false;
    const auto width = static_cast<uint32_t>(packed[0]);
    if (width > kWordBits || packed.size() <= width * sizeof(Row)) return false;
    if (width > 0) {
      unpack_block(reinterpret_cast<const Row*>(&packed[1]), width, reinterpret_cast<Row*>(values.data()),
                   keep_mask);
    } else if (mode == UnpackMode::kReplace) {
      std::memset(values.data(), 0, kPackingBlockSizeBytes);
    }
    packed = packed.subspan(1 + width * sizeof(Row));
  }
  if (packed.size() < values.size()) return false;
  Word* words = reinterpret_cast<Word*>(values.data());
  for (size_t index = 0; index < values.size() / sizeof(Word); ++index) {
    words[index] = (words[index] & keep_mask) + reinterpret_cast<const Word*>(packed.data())[index];
  }
  packed = packed.subspan(values.size());
  return true;
}

Status make_malformed_payload_error(uint32_t sender_rank) {
  return make_error(ErrorCode::kInternal, "rank {} sent a malformed allreduce payload", sender_rank);
}

}  // namespace lockstep::collectives
