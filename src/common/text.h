#pragma once

#include <fmt/format.h>

#include <cctype>
#include <string>

namespace lockstep {

/// Keeps another user's text from controlling the terminal.
inline std::string escape_control_characters(std::string_view text,
                                             std::string_view permitted_characters = "") {
  std::string escaped;
  for (const char character : text) {
    const bool is_control = std::iscntrl(static_cast<unsigned char>(character)) &&
                            permitted_characters.find(character) == std::string_view::npos;
    escaped += is_control ? fmt::format("\\x{:02x}", character) : std::string(1, character);
  }
  return escaped;
}

}  // namespace lockstep
