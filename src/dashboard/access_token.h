// Bearer tokens that carry a user's identity from a TLS session to the dashboard.
#pragma once

#include <optional>
#include <string>

#include "common/principal.h"

namespace lockstep::dashboard {

std::string issue_access_token(std::string_view key, const Principal& viewer);
/// Returns nothing unless `token` was issued with `key`.
std::optional<Principal> verify_access_token(std::string_view key, const std::string& token);

}  // namespace lockstep::dashboard
