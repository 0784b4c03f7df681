// HMAC-SHA256 with the cluster's data key.
#pragma once

#include <string>

#include "lockstep/status.h"

namespace lockstep {

inline constexpr size_t kMacSizeBytes = 32;

/// Returns `body` preceded by a MAC that binds it to `context`.
std::string sign_body(std::string_view key, const std::string& context, const std::string& body);

/// The inverse of sign_body. Fails with kPermissionDenied, also for a body below `minimum_size_bytes`.
Result<std::string> verify_body(std::string_view key, const std::string& context, const std::string& frame,
                                size_t minimum_size_bytes);

}  // namespace lockstep
