// Identifies content by its checksums, independently of the blocks that store it.
#pragma once

#include "proto/common.pb.h"

namespace lockstep {

using Fingerprint = uint64_t;

/// Depends on the order of its arguments.
Fingerprint combine_fingerprints(Fingerprint first, Fingerprint second);

/// Returns the fingerprint of the parts up to `part`, given that of the `preceding` ones, or 0.
Fingerprint extend_fingerprint(Fingerprint preceding, const proto::Part& part);

Fingerprint compute_fingerprint(const proto::Manifest& manifest);

}  // namespace lockstep
