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

constexpr size_t kRowsPerLine = kPackingLineSizeBytes / sizeof(Row);

/// `stride_bytes` is the distance between the block's lines.
size_t get_row_offset(size_t row, size_t stride_bytes) {
  return row / kRowsPerLine * stride_bytes + row % kRowsPerLine * sizeof(Row);
}

/// Calls `function(width)` for a `width` from 1 to kWordBits. Once inlined, each width has its own code with
/// constant shifts.
template <uint32_t kFirstWidth = 1, uint32_t kWidthCount = kWordBits>
void dispatch_width(uint32_t width, auto function) {
  if constexpr (kWidthCount == 1) {
    function(kFirstWidth);
  } else if (width < kFirstWidth + kWidthCount / 2) {
    dispatch_width<kFirstWidth, kWidthCount / 2>(width, function);
  } else {
    dispatch_width<kFirstWidth + kWidthCount / 2, kWidthCount / 2>(width, function);
  }
}

void join_codes(const Row* codes, uint32_t width, Row* output) {
  Row word{};
#pragma GCC unroll 32
  for (uint32_t row = 0; row < kWordBits; ++row) {
    const uint32_t shift = row * width % kWordBits;
    word |= codes[row] << shift;
    if (shift + width < kWordBits) continue;
    *output++ = word;
    word = shift + width == kWordBits ? Row{} : codes[row] >> (kWordBits - shift);
  }
}

/// The bits of `codes` above `width` are unspecified.
void split_codes(const Row* input, uint32_t width, Row* codes) {
#pragma GCC unroll 32
  for (uint32_t row = 0; row < kWordBits; ++row) {
    const uint32_t shift = row * width % kWordBits;
    const Row* const words = input + row * width / kWordBits;
    codes[row] = words[0] >> shift | (shift + width > kWordBits ? words[1] << (kWordBits - shift) : Row{});
  }
}

/// Returns the width.
LOCKSTEP_VECTOR_CLONES uint32_t pack_codes(const std::byte* block, size_t stride_bytes, Row* output) {
  Row codes[kWordBits];
  Row used_bits{};
#pragma GCC unroll 32
  for (size_t row = 0; row < kWordBits; ++row) {
    const Row values = *reinterpret_cast<const Row*>(block + get_row_offset(row, stride_bytes));
    codes[row] = values << 1 ^ -(values >> (kWordBits - 1));  // Zigzag encoding.
    used_bits |= codes[row];
  }
  uint32_t all_bits = 0;
  for (size_t lane = 0; lane < kLaneCount; ++lane) all_bits |= used_bits[lane];
  const uint32_t width = std::bit_width(all_bits);
  if (width == 0) return 0;
  dispatch_width(width, [&](uint32_t constant_width) { join_codes(codes, constant_width, output); });
  return width;
}

/// Requires a positive `width`.
LOCKSTEP_VECTOR_CLONES void unpack_codes(const Row* input, uint32_t width, std::byte* block,
                                         size_t stride_bytes, UnpackMode mode) {
  Row codes[kWordBits];
  dispatch_width(width, [&](uint32_t constant_width) { split_codes(input, constant_width, codes); });
  const uint32_t code_mask = UINT32_MAX >> (kWordBits - width);
  for (size_t line = 0; line < kPackingLineCount; ++line) {
    Row* const values = reinterpret_cast<Row*>(block + line * stride_bytes);
#pragma GCC unroll 4
    for (size_t row = 0; row < kRowsPerLine; ++row) {
      const Row code = codes[line * kRowsPerLine + row];
      const Row terms = (code & code_mask) >> 1 ^ -(code & 1);
      values[row] = mode == UnpackMode::kAdd ? values[row] + terms : terms;
    }
  }
}

LOCKSTEP_VECTOR_CLONES void clear_block(std::byte* block, size_t stride_bytes) {
#pragma GCC unroll 32
  for (size_t row = 0; row < kWordBits; ++row)
    *reinterpret_cast<Row*>(block + get_row_offset(row, stride_bytes)) = Row{};
}

std::byte* pack_block(const std::byte* block, size_t stride_bytes, std::byte* output) {
  const uint32_t width = pack_codes(block, stride_bytes, reinterpret_cast<Row*>(output + 1));
  *output = static_cast<std::byte>(width);
  return output + 1 + width * sizeof(Row);
}

bool unpack_block(ByteSpan& packed, std::byte* block, size_t stride_bytes, UnpackMode mode) {
  if (packed.empty()) return false;
  const auto width = static_cast<uint32_t>(packed[0]);
  if (width > kWordBits || packed.size() <= width * sizeof(Row)) return false;
  if (width > 0) {
    unpack_codes(reinterpret_cast<const Row*>(&packed[1]), width, block, stride_bytes, mode);
  } else if (mode == UnpackMode::kReplace) {
    clear_block(block, stride_bytes);
  }
  packed = packed.subspan(1 + width * sizeof(Row));
  return true;
}

/// Calls `function` for each block, in row-major order. A line is too short for the hardware prefetcher, and
/// the next tile usually continues it, so this prefetches the line to its right.
void visit_blocks(const StridedRows& rows, auto function) {
  for (size_t row = 0; row < rows.row_count; row += kPackingLineCount) {
    for (size_t offset = 0; offset < rows.row_size_bytes; offset += kPackingLineSizeBytes) {
      std::byte* const block = rows.data + row * rows.stride_bytes + offset;
      for (size_t line = 0; line < kPackingLineCount; ++line) {
        const std::byte* const next_line = block + line * rows.stride_bytes + kPackingLineSizeBytes;
        __builtin_prefetch(next_line);
        __builtin_prefetch(next_line + kPackingLineSizeBytes / 2);
      }
      function(block);
    }
  }
}

}  // namespace

std::byte* pack_rows(const StridedRows& rows, std::byte* output) {
  visit_blocks(rows, [&](const std::byte* block) { output = pack_block(block, rows.stride_bytes, output); });
  return output;
}

bool unpack_rows(ByteSpan& packed, const StridedRows& rows, UnpackMode mode) {
  bool is_valid = true;
  visit_blocks(rows,
               [&](std::byte* block) { is_valid &= unpack_block(packed, block, rows.stride_bytes, mode); });
  return is_valid;
}

std::byte* pack_integers(ByteSpan values, std::byte* output) {
  for (; values.size() >= kPackingBlockSizeBytes; values = values.subspan(kPackingBlockSizeBytes))
    output = pack_block(values.data(), kPackingLineSizeBytes, output);
  return std::copy(values.begin(), values.end(), output);
}

bool unpack_integers(ByteSpan& packed, MutableByteSpan values, UnpackMode mode) {
  const uint32_t keep_mask = mode == UnpackMode::kAdd ? UINT32_MAX : 0;
  for (; values.size() >= kPackingBlockSizeBytes; values = values.subspan(kPackingBlockSizeBytes)) {
    if (!unpack_block(packed, values.data(), kPackingLineSizeBytes, mode)) return false;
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
