#pragma once

#include "lockstep/types.h"

namespace lockstep::collectives {

/// Like copy_bytes, with non-temporal stores, which do not read the destination into the cache first.
/// memcpy cannot choose them, because it sees only one piece of one rank's buffer.
void copy_without_caching(ByteSpan source, std::byte* destination);

}  // namespace lockstep::collectives
