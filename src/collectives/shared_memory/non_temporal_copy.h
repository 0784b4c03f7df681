#pragma once

#include "lockstep/types.h"

namespace lockstep::collectives {

/// Copies `source` without reading `destination` into the cache, on processors that have such stores.
void copy_non_temporally(ByteSpan source, std::byte* destination);

/// Copies a piece of an input that has `input_size_bytes` to a staging slot, which other cores then read.
void copy_to_staging_slot(ByteSpan piece, std::byte* slot, size_t input_size_bytes);

}  // namespace lockstep::collectives
