#pragma once

#include "health/link_monitor.h"
#include "worker/core/worker_host.h"

namespace lockstep {

/// Runs the leader's tests of this worker, and assembles the report of each heartbeat.
class HealthReporter {
 public:
  /// `own_host` is the host of this worker's address.
  HealthReporter(WorkerHost& host, LinkMonitor& monitor, std::string own_host)
      : host_(host), monitor_(monitor), own_host_(std::move(own_host)) {}

  void start_test(const proto::TestWorker& test, TimePoint now);
  void handle_machine_measured(const proto::MachineReport& report);
  /// Adds values that the worker has observed during its own work.
  void add_measurement(const proto::MachineReport& report);
  /// Returns the evidence since the previous call.
  proto::Heartbeat make_heartbeat(TimePoint now);

 private:
  WorkerHost& host_;
  LinkMonitor& monitor_;
  std::string own_host_;
  uint64_t test_id_ = 0;  ///< 0 once its end has been reported.
  TimePoint test_end_time_;
  bool is_measuring_machine_ = false;
  std::optional<proto::MachineReport> unreported_measurement_;
};

}  // namespace lockstep
