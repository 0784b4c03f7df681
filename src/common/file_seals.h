// Makes memory files immutable (memfd_create(2), "File sealing").
#pragma once

#include "lockstep/status.h"

namespace lockstep {

/// Fails if any process still has a writable mapping of the file.
Status seal_mapped_file(int descriptor);
/// For a file that has no writable mapping. It does not examine the file's pages, so it never waits.
Status seal_unmapped_file(int descriptor);
std::optional<uint64_t> find_file_size(int descriptor);
/// Returns the file's size if one of these functions has sealed it.
std::optional<uint64_t> find_sealed_size(int descriptor);

}  // namespace lockstep
