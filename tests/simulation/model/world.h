// The state that all simulated machines share.
#pragma once

#include "health/timeouts.h"
#include "metadata/memory_store.h"
#include "simulation/model/cause_checker.h"
#include "simulation/model/network.h"
#include "simulation/model/promise_checker.h"
#include "simulation/model/values.h"
#include "storage/format/block_key.h"

namespace lockstep::simulation {

class SimulatedBlockStore;

inline constexpr MachineId kMetadataMachine{90'000};
inline constexpr MachineId kClientMachine{80'000};

inline MachineId get_coordinator_machine(size_t index) { return {70'000 + static_cast<uint32_t>(index)}; }
inline MachineId get_worker_machine(WorkerId worker_id) { return {worker_id.value}; }

inline constexpr uint64_t kSlotMemoryBytes = 100;

struct ClusterShape {
  std::vector<uint32_t> slot_counts;  ///< Element i belongs to worker_id i + 1.
  uint32_t coordinator_count = 1;
  uint32_t replication_factor = 3;
  uint32_t stream_replication_factor = 2;
  Duration minimum_task_duration = 5ms;
  Duration maximum_task_duration = 3s;
  HealthTimeouts timeouts;
  bool commits_in_pages = false;
  bool pages_out_datasets = false;  ///< Jobs then save their outputs.
};

/// How many times longer than usual a machine's work takes.
struct Slowdown {
  int cpu_factor = 1;
  int disk_factor = 1;
};

struct World {
  Kernel& kernel;
  const ClusterShape shape;
  Network network{kernel};
  PromiseChecker checker{kernel};
  CauseChecker causes{kernel, shape.slot_counts.size()};
  std::map<WorkerId, Slowdown> slowdowns;
  TimePoint disk_fault_end_time;  ///< The latest of all failing and hung disks.
  MemoryDatabase metadata;
  /// The probability that a transaction is slow, and that its outcome is unknown.
  double metadata_fault_probability = 0;
  std::map<WorkerId, SimulatedBlockStore*> running_stores;
  /// The content of every block ever written. It is readable only from a disk that holds a replica.
  std::map<storage::BlockKey, Sections> block_contents;
};

}  // namespace lockstep::simulation
