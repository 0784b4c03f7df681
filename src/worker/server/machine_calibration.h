#pragma once

#include <filesystem>
#include <stop_token>

#include "proto/health.pb.h"

namespace lockstep {

/// Measures the CPU with `thread_count` threads at the priority of ranks, and the disk that holds
/// `directory`. Blocks for about 1 s, or for as long as the disk takes. A measurement that fails leaves its
/// fields 0.
proto::MachineReport calibrate_machine(uint32_t thread_count, const std::filesystem::path& directory,
                                       const std::stop_token& stop_token);

}  // namespace lockstep
