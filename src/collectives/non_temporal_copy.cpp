#include "collectives/non_temporal_copy.h"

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

}  // namespace lockstep::collectives
