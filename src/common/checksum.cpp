#include "common/checksum.h"

#include <isa-l/crc.h>
#include <isa-l/crc64.h>

#include <algorithm>

namespace lockstep {

uint32_t compute_crc32c(ByteSpan bytes, uint32_t preceding_crc32c) {
  constexpr size_t kChunkSizeBytes = size_t{1} << 30;  // ISA-L takes the length as an int.
  uint32_t state = ~preceding_crc32c;
  for (size_t offset = 0; offset < bytes.size(); offset += kChunkSizeBytes) {
    auto* chunk = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data() + offset));
    state = crc32_iscsi(chunk, static_cast<int>(std::min(kChunkSizeBytes, bytes.size() - offset)), state);
  }
  return ~state;
}

uint64_t compute_crc64(ByteSpan bytes, uint64_t preceding_crc64) {
  return crc64_ecma_refl(preceding_crc64, reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size());
}

}  // namespace lockstep
