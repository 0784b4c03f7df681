// Text helpers for the parsers.
#pragma once

#include <algorithm>
#include <cctype>
#include <string>
#include <string_view>

namespace lockstep::ptycho {

inline std::string_view trim_text(std::string_view text, std::string_view characters = " \t\r\n") {
  text.remove_prefix(std::min(text.find_first_not_of(characters), text.size()));
  return text.substr(0, text.find_last_not_of(characters) + 1);
}

inline std::string to_lower_case(std::string_view text) {
  std::string lowered(text);
  for (char& character : lowered)
    character = static_cast<char>(std::tolower(static_cast<unsigned char>(character)));
  return lowered;
}

}  // namespace lockstep::ptycho
