// Errors for malformed files and messages.
#pragma once

#include "lockstep/status.h"

namespace lockstep::ptycho {

template <typename... Arguments>
Status make_input_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return make_error(ErrorCode::kInvalidArgument, format, std::forward<Arguments>(arguments)...);
}

/// Returns the beginning of untrusted `text` in quotes, with every byte outside printable ASCII escaped.
std::string quote_input(std::string_view text);

}  // namespace lockstep::ptycho
