#pragma once

#include <string>

namespace lockstep {

/// The authenticated user on whose behalf a request runs.
struct Principal {
  std::string user;
  bool is_administrator = false;
  bool is_service = false;  ///< A service instance acts for the user. Its data may be irreplaceable.

  /// Whether this user may cancel the jobs of `owner`, and read their output, logs and previews.
  bool has_access_to(std::string_view owner) const { return is_administrator || user == owner; }
};

}  // namespace lockstep
