// The streams and records of a pipeline in memory, and the controller's operations on them.
#pragma once

#include <set>

#include "ptycho/control/operations.h"

namespace lockstep::ptycho {

/// The ordinal of a series in the simulation, which is never repeated, and a frame index.
using FrameKey = std::pair<uint64_t, uint64_t>;

struct SimulatedStream {
  std::map<PartId, FrameKey> frames;  ///< By spool and sequence number, which makes appends idempotent.
  bool is_sealed = false;
  bool was_provisional = false;  ///< At its seal.
  bool is_solved = false;
  std::string status = "{}";
};

struct SimulatedCluster {
  Outcome run_operation(const Operation& operation);
  ScanStatus read_status(const std::string& name) const;

  std::map<std::string, SimulatedStream> streams;
  GatewayReports reports;
  ControllerRecord record;
  bool is_stopping = false;
  bool are_disks_full = false;      ///< For jobs.
  bool has_defective_node = false;  ///< It ends the first job of each scan.
  std::set<std::string> failed_job_keys;
  std::map<std::string, std::set<std::string>> result_files;  ///< By scan name.
};

inline constexpr char kSimulatedPipelineName[] = "beamline";

}  // namespace lockstep::ptycho
