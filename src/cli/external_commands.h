#pragma once

namespace lockstep::cli {

/// A command that another program implements, so that the engine does not link applications and benchmarks.
struct ExternalCommand {
  bool is_benchmark;  ///< Whether `name` follows the word "bench".
  const char* name;
  const char* program;
  const char* description;
};

inline constexpr ExternalCommand kExternalCommands[] = {
    {false, "reconstruct", "lockstep-ptycho", "Reconstruct an image from a ptychography scan"},
    {false, "simulate", "lockstep-ptycho", "Simulate a detector or replay a scan"},
    {false, "pipeline", "lockstep-ptycho", "Turn each series of a detector into a reconstruction"},
    {true, "scan", "lockstep-bench-scan", "Time from the end of a scan to its image"},
    {true, "ingest", "lockstep-bench-scan", "Sustained rate of durable ingest"},
    {true, "pipeline", "lockstep-bench-scan", "Latency of consecutive scans"},
    {true, "beamlines", "lockstep-bench-beamlines", "Latency of ten pipelines on a full cluster"},
    {true, "wire-up", "lockstep-bench-scan", "Time from allocation to a gang's first barrier"},
    {true, "allreduce", "lockstep-bench-collectives", "Time of one allreduce"},
    {true, "collectives", "lockstep-bench-collectives", "Every collective over a range of sizes"},
    {true, "schedule", "lockstep-bench-schedule", "Queue times and task starts under a seeded trace"},
};

}  // namespace lockstep::cli
