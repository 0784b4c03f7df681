#include "common/log.h"

#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <array>

namespace lockstep {
namespace {

std::shared_ptr<spdlog::logger> create_logger() {
  spdlog::cfg::load_env_levels();
  std::shared_ptr<spdlog::logger> logger = spdlog::stderr_logger_mt("lockstep");
  logger->set_pattern("time=%Y-%m-%dT%T.%eZ level=%l %v", spdlog::pattern_time_type::utc);
  return logger;
}

bool starts_with_field(std::string_view text) {
  const size_t key_length = text.find_first_not_of("abcdefghijklmnopqrstuvwxyz_");
  return key_length != std::string_view::npos && text[key_length] == '=';
}

}  // namespace

std::string format_log_fields(std::string_view text) {
  const size_t separator_index = text.find(": ");
  if (separator_index == std::string_view::npos || !starts_with_field(text.substr(separator_index + 2)))
    return fmt::format("message={:?}", text);
  return fmt::format("message={:?}{}", text.substr(0, separator_index), text.substr(separator_index + 1));
}

void write_log(LogLevel level, fmt::string_view format, fmt::format_args arguments) {
  static constexpr std::array kLevels = {spdlog::level::info, spdlog::level::warn, spdlog::level::err};
  static const std::shared_ptr<spdlog::logger> logger = create_logger();
  const spdlog::level::level_enum spdlog_level = kLevels[static_cast<size_t>(level)];
  if (logger->should_log(spdlog_level))
    logger->log(spdlog_level, format_log_fields(fmt::vformat(format, arguments)));
}

}  // namespace lockstep
