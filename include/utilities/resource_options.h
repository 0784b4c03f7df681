// The command-line options of RankResources. Link CLI11.
#pragma once

#include <CLI/CLI.hpp>

#include "lockstep/resources.h"

namespace lockstep {

/// Accepts a number of bytes with an optional unit, such as 500MB or 16GiB.
inline CLI::Option* add_size_option(CLI::App& command, const std::string& name, auto& size_bytes,
                                    const std::string& description) {
  return command.add_option(name, size_bytes, description)
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/true).description(""))
      ->check(CLI::Range(uint64_t{0}, uint64_t{1} << 50).description(""))
      ->type_name("BYTES");
}

inline void add_resource_options(CLI::App& command, RankResources& resources) {
  constexpr uint32_t kMaximumCount = 4096;
  command.add_option("--cores-per-rank", resources.core_count, "The slots that each rank holds")
      ->check(CLI::Range(1U, kMaximumCount));
  command.add_option("--gpus-per-rank", resources.gpu_count, "The GPUs that each rank has to itself")
      ->check(CLI::Range(0U, kMaximumCount));
  add_size_option(command, "--memory-per-rank", resources.memory_bytes,
                  "The memory to set aside for each rank, such as 16GB");
}

}  // namespace lockstep
