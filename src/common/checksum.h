#pragma once

#include "lockstep/types.h"

namespace lockstep {

/// Returns the CRC32C of `bytes`, continuing from the CRC32C of the preceding bytes.
uint32_t compute_crc32c(ByteSpan bytes, uint32_t preceding_crc32c = 0);
/// The same for the CRC-64 of ECMA-182, reflected.
uint64_t compute_crc64(ByteSpan bytes, uint64_t preceding_crc64);

}  // namespace lockstep
