#include "collectives/streaming_copy.h"

#include <emmintrin.h>

#include "collectives/topology.h"

namespace lockstep::collectives {

void copy_without_caching(ByteSpan source, std::byte* destination) {
  if (source.data() == destination) return;
  size_t offset = std::min(source.size(), -reinterpret_cast<uintptr_t>(destination) % kCacheLineSizeBytes);
  copy_bytes(source.first(offset), destination);
  for (; offset + kCacheLineSizeBytes <= source.size(); offset += kCacheLineSizeBytes) {
    const auto* source_line = reinterpret_cast<const __m128i*>(source.data() + offset);
    auto* destination_line = reinterpret_cast<__m128i*>(destination + offset);
#pragma GCC unroll 4
    for (size_t index = 0; index < kCacheLineSizeBytes / sizeof(__m128i); ++index) {
      _mm_stream_si128(destination_line + index, _mm_loadu_si128(source_line + index));
    }
  }
  copy_bytes(source.subspan(offset), destination + offset);
  _mm_sfence();
}

}  // namespace lockstep::collectives
