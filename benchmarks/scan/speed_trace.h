// Recorded speeds of machines (docs/performance/scan.md).
#pragma once

#include <filesystem>
#include <vector>

#include "lockstep/status.h"
#include "lockstep/types.h"

namespace lockstep::ptycho {

inline constexpr Duration kSpeedInterval = std::chrono::milliseconds(200);

/// A row for each machine. A value is the fraction of its CPU time that it got in one kSpeedInterval.
using SpeedTrace = std::vector<std::vector<double>>;

/// `text` has a line of percentages for each machine, separated by commas, semicolons or white space.
Result<SpeedTrace> parse_speed_trace(std::string_view text);
Result<SpeedTrace> read_speed_trace(const std::filesystem::path& path, size_t minimum_row_count);

/// Returns a distinct row index for each worker. The two slowest rows go to workers for which `is_in_gang` is
/// set. These workers and the other rows are drawn from `seed`.
std::vector<size_t> assign_trace_rows(const SpeedTrace& trace, const std::vector<bool>& is_in_gang,
                                      uint64_t seed);

}  // namespace lockstep::ptycho
