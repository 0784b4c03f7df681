#pragma once

#include "lockstep/types.h"

namespace lockstep::collectives {

/// Copies `source` without reading `destination` into the cache, on processors that have such stores.
void copy_non_temporally(ByteSpan source, std::byte* destination);

}  // namespace lockstep::collectives
