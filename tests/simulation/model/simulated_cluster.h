// The machines of a simulation.
#pragma once

#include "simulation/model/simulated_coordinator.h"
#include "simulation/model/simulated_worker.h"

namespace lockstep::simulation {

/// Starts all processes. A null process has crashed.
struct SimulatedCluster {
  SimulatedCluster(Kernel& kernel, ClusterShape shape);

  /// The process restarts after `downtime`. Does nothing to one that has already crashed.
  void crash_worker(WorkerId worker_id, Duration downtime);
  void crash_coordinator(size_t index, Duration downtime);

  World world;
  std::map<WorkerId, Disk> disks;
  std::map<WorkerId, std::unique_ptr<SimulatedWorker>> workers;
  std::vector<std::unique_ptr<SimulatedCoordinator>> coordinators;
};

}  // namespace lockstep::simulation
