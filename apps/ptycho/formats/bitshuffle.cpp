#include "ptycho/formats/bitshuffle.h"

#include <emmintrin.h>

#include <algorithm>
#include <cstring>

namespace lockstep::ptycho {
namespace {

constexpr size_t kVectorSizeBytes = sizeof(__m128i);

/// Views the bytes as a matrix of kRowCount rows and transposes it. Each pass interleaves the two halves,
/// which rotates the bits of every byte's index to the left.
template <size_t kVectorCount, size_t kRowCount>
[[gnu::always_inline]] inline void transpose_bytes(__m128i* vectors) {
  if constexpr (kRowCount > 1) {
    __m128i interleaved[kVectorCount];
    for (size_t index = 0; index < kVectorCount / 2; ++index) {
      interleaved[2 * index] = _mm_unpacklo_epi8(vectors[index], vectors[index + kVectorCount / 2]);
      interleaved[2 * index + 1] = _mm_unpackhi_epi8(vectors[index], vectors[index + kVectorCount / 2]);
    }
    transpose_bytes<kVectorCount, kRowCount / 2>(interleaved);
    for (size_t index = 0; index < kVectorCount; ++index) vectors[index] = interleaved[index];
  }
}

/// Exchanges the bits in `mask` with those `distance` bits higher, in each 64-bit lane.
__m128i exchange_bits(__m128i bits, int distance, int64_t mask) {
  const __m128i difference = (bits ^ _mm_srli_epi64(bits, distance)) & _mm_set1_epi64x(mask);
  return bits ^ difference ^ _mm_slli_epi64(difference, distance);
}

/// Transposes the 8 x 8 bit matrix in each 64-bit lane.
__m128i transpose_bits(__m128i bits) {
  bits = exchange_bits(bits, 7, 0x00AA'00AA'00AA'00AA);
  bits = exchange_bits(bits, 14, 0x0000'CCCC'0000'CCCC);
  return exchange_bits(bits, 28, 0x0000'0000'F0F0'F0F0);
}

/// The high bytes of most pixels are zero and need no transposition.
bool are_all_zero(const __m128i (&vectors)[8]) {
  __m128i all_bits = _mm_setzero_si128();
  for (const __m128i vector : vectors) all_bits |= vector;
  return (all_bits[0] | all_bits[1]) == 0;
}

/// Calls `visitor(offset, size)` for each vector of a plane. The size of a whole vector is a compile-time
/// constant, so that its copies become single loads and stores.
template <typename Visitor>
void visit_plane_vectors(size_t plane_size_bytes, Visitor visitor) {
  size_t offset = 0;
  for (; offset + kVectorSizeBytes <= plane_size_bytes; offset += kVectorSizeBytes) {
    visitor(offset, std::integral_constant<size_t, kVectorSizeBytes>());
  }
  if (offset < plane_size_bytes) visitor(offset, plane_size_bytes % kVectorSizeBytes);
}

template <size_t kPixelSize>
void shuffle_pixels(ByteSpan pixels, std::byte* planes) {
  const size_t plane_size = pixels.size() / (8 * kPixelSize);
  visit_plane_vectors(plane_size, [=](size_t offset, auto size) {
    __m128i groups[8][kPixelSize] = {};
    std::memcpy(groups, &pixels[8 * kPixelSize * offset], 8 * kPixelSize * size);
    if constexpr (kPixelSize > 1) {
      for (auto& group : groups) transpose_bytes<kPixelSize, kVectorSizeBytes>(group);
    }
    for (size_t byte = 0; byte < kPixelSize; ++byte) {
      __m128i vectors[8];
      for (size_t index = 0; index < 8; ++index) vectors[index] = groups[index][byte];
      if (!are_all_zero(vectors)) {
        for (__m128i& vector : vectors) vector = transpose_bits(vector);
        transpose_bytes<8, kVectorSizeBytes>(vectors);
      }
      for (size_t bit = 0; bit < 8; ++bit) {
        std::memcpy(planes + (8 * byte + bit) * plane_size + offset, &vectors[bit], size);
      }
    }
  });
}

template <size_t kPixelSize>
void unshuffle_pixels(ByteSpan planes, std::byte* pixels) {
  const size_t plane_size = planes.size() / (8 * kPixelSize);
  visit_plane_vectors(plane_size, [=](size_t offset, auto size) {
    __m128i groups[8][kPixelSize];
    for (size_t byte = 0; byte < kPixelSize; ++byte) {
      __m128i vectors[8] = {};
      for (size_t bit = 0; bit < 8; ++bit) {
        std::memcpy(&vectors[bit], &planes[(8 * byte + bit) * plane_size + offset], size);
      }
      if (!are_all_zero(vectors)) {
        transpose_bytes<8, 8>(vectors);
        for (__m128i& vector : vectors) vector = transpose_bits(vector);
      }
      for (size_t index = 0; index < 8; ++index) groups[index][byte] = vectors[index];
    }
    for (auto& group : groups) transpose_bytes<kPixelSize, kPixelSize>(group);
    std::memcpy(pixels + 8 * kPixelSize * offset, groups, 8 * kPixelSize * size);
  });
}

}  // namespace

void shuffle_bits(PixelType type, ByteSpan pixels, std::byte* planes) {
  visit_pixel_word(type, [&](auto word) { shuffle_pixels<sizeof(word)>(pixels, planes); });
}

void unshuffle_bits(PixelType type, ByteSpan planes, std::byte* pixels) {
  visit_pixel_word(type, [&](auto word) { unshuffle_pixels<sizeof(word)>(planes, pixels); });
}

}  // namespace lockstep::ptycho
