// Blocking writes to a file descriptor.
#pragma once

#include "lockstep/status.h"
#include "lockstep/types.h"
#include "utilities/file_descriptor.h"

namespace lockstep {

/// Writes all of `bytes` to a blocking `descriptor`.
Status write_all(int descriptor, ByteSpan bytes);

}  // namespace lockstep
