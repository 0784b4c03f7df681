#include "collectives/shared_memory/non_temporal_copy.h"

#ifdef __x86_64__
#include <emmintrin.h>
#endif

#include "collectives/topology.h"

namespace lockstep::collectives {

void copy_non_temporally(ByteSpan source, std::byte* destination) {
  size_t offset = 0;
#ifdef __x86_64__
  const auto address = reinterpret_cast<uintptr_t>(destination);
  offset = std::min(source.size(), round_up(address, kCacheLineSizeBytes) - address);
  copy_bytes(source.first(offset), destination);
  for (; offset + kCacheLineSizeBytes <= source.size(); offset += kCacheLineSizeBytes) {
    const auto* input = reinterpret_cast<const __m128i*>(source.data() + offset);
    auto* output = reinterpret_cast<__m128i*>(destination + offset);
#pragma GCC unroll 4
    for (size_t index = 0; index < kCacheLineSizeBytes / sizeof(__m128i); ++index) {
      _mm_stream_si128(output + index, _mm_loadu_si128(input + index));
    }
  }
  _mm_sfence();
#endif
  copy_bytes(source.subspan(offset), destination + offset);
}

// AMD's core complexes share no cache, and moving a modified line between them is slower than reading it from
// memory (journal/decisions/collectives-within-a-node.md). Other processors were not measured.
void copy_to_staging_slot(ByteSpan piece, std::byte* slot, [[maybe_unused]] size_t input_size_bytes) {
#ifdef __x86_64__
  constexpr size_t kMinimumInputSizeBytes = 512 * kKibibyte;
  if (input_size_bytes >= kMinimumInputSizeBytes && __builtin_cpu_is("amd"))
    return copy_non_temporally(piece, slot);
#endif
  copy_bytes(piece, slot);
}

}  // namespace lockstep::collectives
