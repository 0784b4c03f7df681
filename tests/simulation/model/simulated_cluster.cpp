#include "simulation/model/simulated_cluster.h"

namespace lockstep::simulation {

SimulatedCluster::SimulatedCluster(Kernel& kernel, ClusterShape shape) : world{kernel, std::move(shape)} {
  for (size_t index = 0; index < world.shape.coordinator_count; ++index)
    coordinators.push_back(std::make_unique<SimulatedCoordinator>(world, index));
  for (WorkerId worker_id{1}; worker_id.value <= world.shape.slot_counts.size(); ++worker_id.value) {
    disks[worker_id].disk_id = kernel.draw_identifier();
    workers[worker_id] = std::make_unique<SimulatedWorker>(world, worker_id, disks[worker_id]);
  }
}

void SimulatedCluster::crash_worker(WorkerId worker_id, Duration downtime) {
  if (!std::exchange(workers[worker_id], nullptr)) return;
  world.kernel.schedule_action(downtime, [this, worker_id] {
    workers[worker_id] = std::make_unique<SimulatedWorker>(world, worker_id, disks[worker_id]);
  });
}

void SimulatedCluster::crash_coordinator(size_t index, Duration downtime) {
  if (!std::exchange(coordinators[index], nullptr)) return;
  world.kernel.schedule_action(downtime, [this, index] {
    coordinators[index] = std::make_unique<SimulatedCoordinator>(world, index);
  });
}

}  // namespace lockstep::simulation
