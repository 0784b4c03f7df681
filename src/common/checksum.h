#pragma once

#include "lockstep/types.h"

namespace lockstep {

/// Returns the CRC32C of `bytes`, continuing from the CRC32C of the preceding bytes.
uint32_t compute_crc32c(ByteSpan bytes, uint32_t preceding_crc32c = 0);

}  // namespace lockstep
