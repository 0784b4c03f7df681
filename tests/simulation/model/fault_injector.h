// Random faults of processes, links and disks.
#pragma once

#include "simulation/model/job_workload.h"
#include "simulation/model/simulated_cluster.h"

namespace lockstep::simulation {

inline constexpr Duration kMaxFaultDuration = 15s;

/// Each seed enables its own subset of the fault types, at its own rate, because a fault type that is always
/// present hides the states that only its absence reaches.
class FaultInjector {
 public:
  /// Injects faults for `duration`. `has_storage_faults` adds full, failing, hung and corrupt disks.
  FaultInjector(SimulatedCluster& cluster, SimulatedClient& administrator, std::deque<JobWorkload>& jobs,
                Duration duration, bool has_storage_faults);

  /// Whether no fault is active and none will follow.
  bool has_finished() const {
    return kernel_.get_time() > std::max(injection_end_time_, last_effect_end_time_);
  }

 private:
  /// A fault type uses the fields that apply to it.
  struct Target {
    WorkerId worker_id;
    WorkerId peer_id;
    size_t coordinator_index = 0;
    Duration duration{};
  };

  /// What a fault can make fail. kSlowWorker makes nothing fail.
  enum class Scope { kWorker, kLink, kSlowWorker, kOther };

  struct FaultType {
    std::string_view name;
    Scope scope = Scope::kOther;
    std::function<void(const Target&)> inject;
  };

  void add_slowdowns();
  void add_process_faults();
  void add_network_faults();
  void add_disk_faults();
  void add_storage_faults();
  void add_client_faults();
  void add_fault_type(std::string_view name, Scope scope, std::function<void(const Target&)> inject);
  void schedule_fault();
  Target draw_target();

  template <typename Value>
  void set_temporarily(Value& variable, Value value, Duration duration) {
    variable = value;
    kernel_.schedule_action(duration, [&variable] { variable = {}; });
  }
  void extend_fault(WorkerId worker_id, Duration duration);
  void pause_worker(WorkerId worker_id, Duration duration);
  void cut_worker_power(WorkerId worker_id, Duration downtime);
  void set_draining(WorkerId worker_id, bool is_draining);

  SimulatedCluster& cluster_;
  World& world_;
  Kernel& kernel_;
  SimulatedClient& administrator_;
  std::deque<JobWorkload>& jobs_;
  TimePoint injection_end_time_;
  TimePoint last_effect_end_time_;
  Duration maximum_interval_;
  std::vector<FaultType> fault_types_;
  /// The end of each worker's cuts by the partial reachability of a peer.
  std::map<WorkerId, std::map<WorkerId, TimePoint>> cut_end_times_;
  /// Every replication factor is at least 2, so the loss of one disk must lose no durable data.
  bool has_lost_disk_ = false;
};

}  // namespace lockstep::simulation
