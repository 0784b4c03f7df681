// Bounds that senders enforce, below those of the receivers' frames (docs/formats/transport.md).
#pragma once

#include "lockstep/status.h"

namespace lockstep {

/// A commit or a finished task. The coordinator accepts frames of 64 MiB.
inline constexpr size_t kMaximumWorkerEventSizeBytes = size_t{63} << 20;
/// A launch, a response or a stored manifest. Workers and clients accept frames of 256 MiB.
inline constexpr size_t kMaximumCoordinatorMessageSizeBytes = size_t{250} << 20;

/// `description` names the data whose manifest has `size_bytes`.
inline Status check_manifest_size(std::string_view description, size_t size_bytes, size_t limit_bytes) {
  if (size_bytes <= limit_bytes) return {};
  return make_error(
      ErrorCode::kInvalidArgument,
      "the manifest of {} has {} bytes, which exceeds the limit of {} bytes; use fewer partitions",
      description, size_bytes, limit_bytes);
}

}  // namespace lockstep
