// The identity of a worker's storage directory (docs/formats/storage.md).
#pragma once

#include <filesystem>

#include "lockstep/status.h"

namespace lockstep::storage {

/// Creates `directory` durably if necessary, and returns the random identifier that it got at its creation.
/// Returns kFailedPrecondition if it belongs to another cluster, whose blocks this cluster would delete as
/// garbage.
Result<uint64_t> open_storage_directory(const std::filesystem::path& directory,
                                        const std::string& cluster_id);

}  // namespace lockstep::storage
