#include "common/log.h"

#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <array>

namespace lockstep {

void write_log(LogLevel level, fmt::string_view format, fmt::format_args arguments) {
  static constexpr std::array kLevels = {spdlog::level::debug, spdlog::level::info, spdlog::level::warn,
                                         spdlog::level::err};
  static const std::shared_ptr<spdlog::logger> logger = [] {
    spdlog::cfg::load_env_levels();
    return spdlog::stderr_logger_mt("lockstep");
  }();
  const spdlog::level::level_enum spdlog_level = kLevels[static_cast<size_t>(level)];
  if (logger->should_log(spdlog_level)) logger->log(spdlog_level, fmt::vformat(format, arguments));
}

}  // namespace lockstep
