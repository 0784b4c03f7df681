#include "worker/core/health_reporter.h"

namespace lockstep {
namespace {

constexpr Duration kTestDuration = 10 * kProbeInterval;
/// A loss rate of 1% loses ten of them on average, and none with a probability of 4e-5.
constexpr uint32_t kTestProbeCount = 1000;

}  // namespace

void HealthReporter::start_test(const proto::TestWorker& test, TimePoint now) {
  test_id_ = test.test_id();
  test_end_time_ = now + kTestDuration - kHeartbeatInterval;
  std::vector<proto::WorkerAddress> throughput_peers;
  bool shares_host = false;
  for (const proto::WorkerAddress& peer : test.peers()) {
    const bool is_remote = peer.host() != own_host_;
    shares_host |= !is_remote;
    monitor_.test_link(peer, is_remote ? kTestProbeCount / test.peers_size() : 1, kTestDuration);
    if (is_remote && throughput_peers.size() < test.throughput_peer_count()) throughput_peers.push_back(peer);
  }
  host_.measure_throughput(std::move(throughput_peers));
  if (test.measures_machine() && !shares_host && !std::exchange(is_measuring_machine_, true))
    host_.measure_machine();
}

void HealthReporter::handle_machine_measured(const proto::MachineReport& report) {
  is_measuring_machine_ = false;
  add_measurement(report);
}

void HealthReporter::add_measurement(const proto::MachineReport& report) {
  if (!unreported_measurement_) unreported_measurement_.emplace();
  unreported_measurement_->MergeFrom(report);
}

proto::Heartbeat HealthReporter::make_heartbeat(TimePoint now) {
  proto::HealthReport report = monitor_.take_report();
  if (const auto measurement = std::exchange(unreported_measurement_, std::nullopt))
    report.mutable_machine()->MergeFrom(*measurement);
  if (now >= test_end_time_ && !is_measuring_machine_)
    report.set_finished_test_id(std::exchange(test_id_, 0));
  proto::Heartbeat heartbeat;
  if (report.ByteSizeLong() > 0) *heartbeat.mutable_report() = std::move(report);
  return heartbeat;
}

}  // namespace lockstep
