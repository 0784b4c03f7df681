#include "ptycho/formats/sparse/compaction.h"

#include <immintrin.h>

#include <array>
#include <bit>
#include <cstring>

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

template <typename Word>
size_t compact_with_sse2(Compaction<Word> compaction, const std::byte* words, std::byte* bitmap,
                         std::byte* values) {
  const __m128i common = _mm_set1_epi32(repeat_word(compaction.common_value));
  size_t size_bytes = 0;
  for (size_t group = 0; group < compaction.group_count;
       ++group, words += kCompactionGroupSize * sizeof(Word)) {
    uint64_t mask = ~uint64_t{0};
    for (size_t index = 0; index < kCompactionGroupSize; index += 16) {
      mask ^= compare_words<Word>(words + index * sizeof(Word), common) << index;
    }
    std::memcpy(bitmap + group * sizeof(mask), &mask, sizeof(mask));
    for (; mask != 0; mask &= mask - 1, size_bytes += sizeof(Word)) {
      std::memcpy(values + size_bytes, words + std::countr_zero(mask) * sizeof(Word), sizeof(Word));
    }
  }
  return size_bytes;
}

template <typename Word>
bool expand_with_sse2(Compaction<Word> compaction, const std::byte* bitmap, ByteSpan& values,
                      std::byte* words) {
  std::array<Word, kCompactionGroupSize> common;
  common.fill(compaction.common_value);
  ByteSpan remaining = values;
  for (size_t group = 0; group < compaction.group_count; ++group, words += sizeof(common)) {
    uint64_t mask = 0;
    std::memcpy(&mask, bitmap + group * sizeof(mask), sizeof(mask));
    std::memcpy(words, common.data(), sizeof(common));
    for (; mask != 0; mask &= mask - 1, remaining = remaining.subspan(sizeof(Word))) {
      if (remaining.size() < sizeof(Word)) return false;
      std::memcpy(words + std::countr_zero(mask) * sizeof(Word), remaining.data(), sizeof(Word));
    }
  }
  values = remaining;
  return true;
}

/// Moves the words that differ from `common` to the front of `vector` and returns their mask.
template <typename Word>
LOCKSTEP_TARGET_VBMI2 uint64_t compress_vector(__m512i& vector, __m512i common) {
  uint64_t mask = 0;
  if constexpr (sizeof(Word) == 1) {
    mask = _mm512_cmpneq_epi8_mask(vector, common);
    vector = _mm512_mask_compress_epi8(vector, mask, vector);
  } else if constexpr (sizeof(Word) == 2) {
    mask = _mm512_cmpneq_epi16_mask(vector, common);
    vector = _mm512_mask_compress_epi16(vector, mask, vector);
  } else {
    mask = _mm512_cmpneq_epi32_mask(vector, common);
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
  return __builtin_cpu_supports("avx512vbmi2") ? InstructionSet::kAvx512Vbmi2 : InstructionSet::kSse2;
}

template <typename Word>
size_t Compaction<Word>::compact_words(const std::byte* words, std::byte* bitmap, std::byte* values) const {
  return instruction_set == InstructionSet::kSse2 ? compact_with_sse2(*this, words, bitmap, values)
                                                  : compact_with_vbmi2(*this, words, bitmap, values);
}

template <typename Word>
bool Compaction<Word>::expand_words(const std::byte* bitmap, ByteSpan& values, std::byte* words) const {
  return instruction_set == InstructionSet::kSse2 ? expand_with_sse2(*this, bitmap, values, words)
                                                  : expand_with_vbmi2(*this, bitmap, values, words);
}

template struct Compaction<uint8_t>;
template struct Compaction<uint16_t>;
template struct Compaction<uint32_t>;

}  // namespace lockstep::ptycho
