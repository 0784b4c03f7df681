#include "ptycho/formats/input_error.h"

namespace lockstep::ptycho {

std::string quote_input(std::string_view text) {
  constexpr size_t kMaximumQuotedLength = 60;
  std::string quoted;
  for (const unsigned char byte : text.substr(0, kMaximumQuotedLength)) {
    quoted += byte >= ' ' && byte <= '~' ? std::string(1, byte) : fmt::format("\\x{:02x}", byte);
  }
  return fmt::format("\"{}{}\"", quoted, text.size() > kMaximumQuotedLength ? "..." : "");
}

}  // namespace lockstep::ptycho
