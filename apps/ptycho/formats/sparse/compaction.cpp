#include "ptycho/formats/sparse/compaction.h"

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

#define LOCKSTEP_TARGET_SSSE3 [[gnu::target("ssse3,popcnt")]]
#define LOCKSTEP_TARGET_VBMI2 [[gnu::target("avx512vbmi2,avx512bw,bmi2,popcnt")]]

namespace lockstep::ptycho {
namespace {

/// Returns 32 bits that are filled with copies of `word`.
template <typename Word>
int repeat_word(Word word) {
  return static_cast<int>(word * (~uint32_t{0} / static_cast<Word>(~0)));
}

/// Returns one bit for each of 16 words, set if the word equals those of `common`.
template <typename Word>
uint64_t compare_words(const std::byte* words, __m128i common) {
  const auto load = [&](int index) {
    return _mm_loadu_si128(reinterpret_cast<const __m128i_u*>(words) + index);
  };
  if constexpr (sizeof(Word) == 1) {
    return _mm_movemask_epi8(_mm_cmpeq_epi8(load(0), common));
  } else if constexpr (sizeof(Word) == 2) {
    return _mm_movemask_epi8(
        _mm_packs_epi16(_mm_cmpeq_epi16(load(0), common), _mm_cmpeq_epi16(load(1), common)));
  } else {
    const auto compare_pair = [&](int index) {
      return _mm_packs_epi32(_mm_cmpeq_epi32(load(index), common), _mm_cmpeq_epi32(load(index + 1), common));
    };
    return _mm_movemask_epi8(_mm_packs_epi16(compare_pair(0), compare_pair(2)));
  }
}

/// The byte shuffles that compact or expand a few words, indexed by the mask of the uncommon words.
template <typename Word>
struct ShuffleTables {
  static constexpr size_t kWordCount = std::min<size_t>(8, sizeof(__m128i) / sizeof(Word));
  static constexpr size_t kSizeBytes = kWordCount * sizeof(Word);
  static constexpr size_t kMaskCount = size_t{1} << kWordCount;
  using Table = std::array<std::array<uint8_t, kSizeBytes>, kMaskCount>;

  constexpr ShuffleTables() {
    constexpr uint8_t kZeroByteIndex = 0x80;
    for (size_t mask = 0; mask < kMaskCount; ++mask) {
      expansion[mask].fill(kZeroByteIndex);
      for (uint8_t index = 0, compacted_index = 0; index < kSizeBytes; ++index) {
        if ((mask >> (index / sizeof(Word)) & 1) == 0) continue;
        compaction[mask][compacted_index] = index;
        expansion[mask][index] = compacted_index++;
      }
    }
  }

  static __m128i load_vector(const void* bytes) {
    const auto* vector = static_cast<const __m128i_u*>(bytes);
    return kSizeBytes == sizeof(__m128i) ? _mm_loadu_si128(vector) : _mm_loadl_epi64(vector);
  }

  alignas(__m128i) Table compaction{};
  alignas(__m128i) Table expansion{};
};

template <typename Word>
constexpr ShuffleTables<Word> kShuffleTables;

template <typename Word>
LOCKSTEP_TARGET_SSSE3 size_t compact_with_ssse3(Compaction<Word> compaction, const std::byte* words,
                                                std::byte* bitmap, std::byte* values) {
  using Tables = ShuffleTables<Word>;
  const __m128i common = _mm_set1_epi32(repeat_word(compaction.common_value));
  size_t size_bytes = 0;
  for (size_t group = 0; group < compaction.group_count; ++group) {
    uint64_t mask = ~uint64_t{0};
    for (size_t index = 0; index < kCompactionGroupSize; index += 16) {
      mask ^= compare_words<Word>(words + index * sizeof(Word), common) << index;
    }
    std::memcpy(bitmap + group * sizeof(mask), &mask, sizeof(mask));
    for (size_t index = 0; index < kCompactionGroupSize; index += Tables::kWordCount) {
      const size_t vector_mask = (mask >> index) % Tables::kMaskCount;
      const __m128i indices = Tables::load_vector(kShuffleTables<Word>.compaction[vector_mask].data());
      const __m128i vector = _mm_shuffle_epi8(Tables::load_vector(words), indices);
      std::memcpy(values + size_bytes, &vector, Tables::kSizeBytes);
      size_bytes += _mm_popcnt_u64(vector_mask) * sizeof(Word);
      words += Tables::kSizeBytes;
    }
  }
  return size_bytes;
}

template <typename Word>
LOCKSTEP_TARGET_SSSE3 bool expand_with_ssse3(Compaction<Word> compaction, const std::byte* bitmap,
                                             ByteSpan& values, std::byte* words) {
  using Tables = ShuffleTables<Word>;
  constexpr size_t kGroupSizeBytes = kCompactionGroupSize * sizeof(Word);
  const __m128i common = _mm_set1_epi32(repeat_word(compaction.common_value));
  // A group loads up to kGroupSizeBytes whatever its mask is, so the end of `values` is read from a copy.
  std::array<std::byte, 2 * kGroupSizeBytes> padded_values{};
  bool is_padded = false;
  ByteSpan remaining = values;
  for (size_t group = 0; group < compaction.group_count; ++group) {
    if (!is_padded && remaining.size() < kGroupSizeBytes) {
      std::ranges::copy(remaining, padded_values.begin());
      remaining = ByteSpan(padded_values).first(remaining.size());
      is_padded = true;
    }
    uint64_t mask = 0;
    std::memcpy(&mask, bitmap + group * sizeof(mask), sizeof(mask));
    const size_t size_bytes = _mm_popcnt_u64(mask) * sizeof(Word);
    if (remaining.size() < size_bytes) return false;
    const std::byte* input = std::exchange(remaining, remaining.subspan(size_bytes)).data();
    for (size_t index = 0; index < kCompactionGroupSize; index += Tables::kWordCount) {
      const size_t vector_mask = (mask >> index) % Tables::kMaskCount;
      const __m128i indices = Tables::load_vector(kShuffleTables<Word>.expansion[vector_mask].data());
      // The shuffle inserts zeros, which the second XOR turns into the common value.
      const __m128i vector = _mm_shuffle_epi8(Tables::load_vector(input) ^ common, indices) ^ common;
      std::memcpy(words, &vector, Tables::kSizeBytes);
      input += _mm_popcnt_u64(vector_mask) * sizeof(Word);
      words += Tables::kSizeBytes;
    }
  }
  values = values.last(remaining.size());
  return true;
}

/// g++ 12 merges a comparison with the widening of its mask, and then omits the zero bits if it spills the
/// result to the stack. The empty statement keeps the two operations apart.
template <typename Mask>
LOCKSTEP_TARGET_VBMI2 uint64_t widen_mask(Mask mask) {
  asm("" : "+k"(mask));
  return mask;
}

/// Moves the words that differ from `common` to the front of `vector` and returns their mask.
template <typename Word>
LOCKSTEP_TARGET_VBMI2 uint64_t compress_vector(__m512i& vector, __m512i common) {
  uint64_t mask = 0;
  if constexpr (sizeof(Word) == 1) {
    mask = _mm512_cmpneq_epi8_mask(vector, common);
    vector = _mm512_mask_compress_epi8(vector, mask, vector);
  } else if constexpr (sizeof(Word) == 2) {
    mask = widen_mask(_mm512_cmpneq_epi16_mask(vector, common));
    vector = _mm512_mask_compress_epi16(vector, mask, vector);
  } else {
    mask = widen_mask(_mm512_cmpneq_epi32_mask(vector, common));
    vector = _mm512_mask_compress_epi32(vector, mask, vector);
  }
  return mask;
}

template <typename Word>
LOCKSTEP_TARGET_VBMI2 __m512i expand_vector(__m512i vector, uint64_t mask, __m512i common) {
  if constexpr (sizeof(Word) == 1) return _mm512_mask_expand_epi8(common, mask, vector);
  if constexpr (sizeof(Word) == 2) return _mm512_mask_expand_epi16(common, mask, vector);
  return _mm512_mask_expand_epi32(common, mask, vector);
}

template <typename Word>
LOCKSTEP_TARGET_VBMI2 size_t compact_with_vbmi2(Compaction<Word> compaction, const std::byte* words,
                                                std::byte* bitmap, std::byte* values) {
  constexpr size_t kMaskSizeBytes = sizeof(uint64_t) / sizeof(Word);
  const __m512i common = _mm512_set1_epi32(repeat_word(compaction.common_value));
  size_t size_bytes = 0;
  for (size_t index = 0; index < compaction.group_count * sizeof(Word); ++index) {
    __m512i vector = _mm512_loadu_si512(words + index * sizeof(__m512i));
    const uint64_t mask = compress_vector<Word>(vector, common);
    std::memcpy(bitmap + index * kMaskSizeBytes, &mask, kMaskSizeBytes);
    _mm512_storeu_si512(values + size_bytes, vector);
    size_bytes += _mm_popcnt_u64(mask) * sizeof(Word);
  }
  return size_bytes;
}

template <typename Word>
LOCKSTEP_TARGET_VBMI2 bool expand_with_vbmi2(Compaction<Word> compaction, const std::byte* bitmap,
                                             ByteSpan& values, std::byte* words) {
  constexpr size_t kMaskSizeBytes = sizeof(uint64_t) / sizeof(Word);
  const __m512i common = _mm512_set1_epi32(repeat_word(compaction.common_value));
  ByteSpan remaining = values;
  for (size_t index = 0; index < compaction.group_count * sizeof(Word); ++index) {
    uint64_t mask = 0;
    std::memcpy(&mask, bitmap + index * kMaskSizeBytes, kMaskSizeBytes);
    const size_t size_bytes = _mm_popcnt_u64(mask) * sizeof(Word);
    if (remaining.size() < size_bytes) return false;
    const __m512i vector = _mm512_maskz_loadu_epi8(_bzhi_u64(~uint64_t{0}, size_bytes), remaining.data());
    _mm512_storeu_si512(words + index * sizeof(__m512i), expand_vector<Word>(vector, mask, common));
    remaining = remaining.subspan(size_bytes);
  }
  values = remaining;
  return true;
}

}  // namespace

InstructionSet detect_instruction_set() {
  return __builtin_cpu_supports("avx512vbmi2") ? InstructionSet::kAvx512Vbmi2 : InstructionSet::kSsse3;
}

template <typename Word>
size_t Compaction<Word>::compact_words(const std::byte* words, std::byte* bitmap, std::byte* values) const {
  return instruction_set == InstructionSet::kSsse3 ? compact_with_ssse3(*this, words, bitmap, values)
                                                   : compact_with_vbmi2(*this, words, bitmap, values);
}

template <typename Word>
bool Compaction<Word>::expand_words(const std::byte* bitmap, ByteSpan& values, std::byte* words) const {
  return instruction_set == InstructionSet::kSsse3 ? expand_with_ssse3(*this, bitmap, values, words)
                                                   : expand_with_vbmi2(*this, bitmap, values, words);
}

template struct Compaction<uint8_t>;
template struct Compaction<uint16_t>;
template struct Compaction<uint32_t>;

}  // namespace lockstep::ptycho
