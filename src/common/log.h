// Logs to standard error in logfmt (docs/operations.md). Write a message as "event name: key=value ...", and
// quote a text value with {:?}.
#pragma once

#include <fmt/core.h>

namespace lockstep {

enum class LogLevel { kInfo, kWarning, kError };

/// Returns the logfmt fields of a message, whose event name becomes the field `message`.
std::string format_log_fields(std::string_view text);

void write_log(LogLevel level, fmt::string_view format, fmt::format_args arguments);

template <typename... Arguments>
void log_info(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_log(LogLevel::kInfo, format, fmt::make_format_args(arguments...));
}

template <typename... Arguments>
void log_warning(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_log(LogLevel::kWarning, format, fmt::make_format_args(arguments...));
}

template <typename... Arguments>
void log_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_log(LogLevel::kError, format, fmt::make_format_args(arguments...));
}

}  // namespace lockstep
