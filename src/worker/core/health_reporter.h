#pragma once

#include "health/link_monitor.h"
#include "health/loss_meter.h"
#include "worker/core/worker_host.h"

namespace lockstep {

/// Exchanges probes with other workers, runs the leader's tests of this worker, and assembles the report of
/// each heartbeat.
class HealthReporter {
 public:
  HealthReporter(WorkerHost& host, LinkMonitor& monitor, proto::WorkerAddress own_address, TimePoint now)
      : host_(host),
        monitor_(monitor),
        own_address_(std::move(own_address)),
        clock_(now, kHeartbeatInterval + kTickTolerance) {}

  /// Also ticks the LinkMonitor.
  void handle_tick(TimePoint now);
  /// Returns the datagram to send to the source address, if any.
  std::optional<proto::Datagram> handle_datagram(const proto::Datagram& datagram);

  void start_test(const proto::TestWorker& test, TimePoint now);
  void handle_machine_measured(const proto::MachineReport& report);
  void add_measurement(const proto::HealthReport& report) { measurements_.MergeFrom(report); }
  /// Returns the evidence since the previous call.
  proto::Heartbeat make_heartbeat(TimePoint now);

 private:
  void send_probes(std::vector<proto::Datagram::Probe> probes);

  WorkerHost& host_;
  LinkMonitor& monitor_;
  proto::WorkerAddress own_address_;
  ActiveClock clock_;
  Duration run_queue_time_{};  ///< At the previous tick.
  LossMeter loss_meter_;
  proto::TestWorker test_;  ///< Empty once its end has been reported.
  TimePoint test_end_time_;
  bool is_measuring_machine_ = false;
  proto::HealthReport measurements_;  ///< Since the previous heartbeat.
};

}  // namespace lockstep
