// Bearer tokens that carry a user's identity from a TLS session to the dashboard (docs/dashboard.md).
#pragma once

#include <string>

#include "common/principal.h"
#include "lockstep/status.h"

namespace lockstep {

/// Times are in seconds since the Unix epoch.
std::string issue_access_token(std::string_view key, const Principal& viewer, double expiration_time);
/// Returns kPermissionDenied unless `token` was issued with `key` and expires after `current_time`.
Result<Principal> verify_access_token(std::string_view key, const std::string& token, double current_time);

/// Returns the token of monitoring systems. It does not expire, and verify_access_token rejects it.
std::string issue_metrics_token(std::string_view key);
bool is_metrics_token(std::string_view key, std::string_view token);

/// Identifies `key` without revealing it.
std::string compute_key_fingerprint(std::string_view key);

}  // namespace lockstep
