#pragma once

#include <cerrno>
#include <system_error>

#include "lockstep/status.h"

namespace lockstep {

/// Like make_errno_error, for the `error` of a std::filesystem function.
inline Status make_filesystem_error(std::string_view operation, const std::error_code& error) {
  errno = error.value();
  return make_errno_error(operation);
}

}  // namespace lockstep
