// The measurement of `lockstep bench wire-up` (docs/performance/launch.md).
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "load/background_load.h"
#include "ptycho/stages/wire_up_function.h"

namespace lockstep::ptycho {

struct WireUpOptions {
  std::filesystem::path
      cluster_file;  ///< Defaults to LOCKSTEP_CLUSTER, and without it to a temporary cluster.
  bool prints_json = false;
  uint32_t rank_count = 16;
  uint32_t repeat_count = 5;
  uint32_t worker_count =
      0;  ///< Of the temporary cluster. 0 selects the fewest that hold the gang and the load.
  double background_occupancy = 0;  ///< The fraction of the slots that other users' tasks hold.
  std::vector<std::string> required_labels;
  std::vector<std::string> background_labels;
  Program program{.executable = {}};  ///< Defaults to the solver's executable.
  std::string function = kWireUpFunctionName;
};

struct WireUpReport {
  size_t worker_count = 0;
  std::vector<AttemptInfo> runs;
  std::optional<load::OccupancyReport> occupancy;
};

/// Runs one gang at a time. Fails if any of them is aborted.
Result<WireUpReport> measure_wire_up(const WireUpOptions& options);

}  // namespace lockstep::ptycho
