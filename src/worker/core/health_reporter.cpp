#include "worker/core/health_reporter.h"

namespace lockstep {
namespace {

constexpr Duration kTestDuration = 4 * kHeartbeatInterval;

}  // namespace

void HealthReporter::handle_tick(TimePoint now) {
  // A busy host delays its workers at random, which says nothing about any one of them.
  const Duration previous_run_queue_time = std::exchange(run_queue_time_, host_.get_run_queue_time());
  const auto pause_seconds =
      static_cast<float>(to_seconds(clock_.advance_to(now) - (run_queue_time_ - previous_run_queue_time)));
  if (pause_seconds > measurements_.machine().pause_seconds())
    measurements_.mutable_machine()->set_pause_seconds(pause_seconds);
  send_probes(monitor_.handle_tick(now));
  if (now >= test_end_time_) return;
  for (const proto::WorkerAddress& peer : test_.peers()) monitor_.watch_peer(peer, {});
  send_probes(loss_meter_.handle_tick());
}

void HealthReporter::send_probes(std::vector<proto::Datagram::Probe> probes) {
  proto::Datagram datagram;
  for (proto::Datagram::Probe& probe : probes) {
    *datagram.mutable_probe() = std::move(probe);
    host_.send_datagram_to_worker(datagram.probe().target(), datagram);
  }
}

std::optional<proto::Datagram> HealthReporter::handle_datagram(const proto::Datagram& datagram) {
  std::optional<proto::Datagram> reply;
  if (datagram.has_probe()) {
    if (datagram.probe().target().worker_id() == own_address_.worker_id())
      *reply.emplace().mutable_answer() = datagram.probe();
  } else if (datagram.answer().sequence_number() == 0) {
    monitor_.record_answer(datagram.answer());
  } else if (auto probe = loss_meter_.handle_answer(datagram.answer())) {
    *reply.emplace().mutable_probe() = *std::move(probe);
  }
  return reply;
}

void HealthReporter::start_test(const proto::TestWorker& test, TimePoint now) {
  test_ = test;
  test_end_time_ = now + kTestDuration;
  std::vector<proto::WorkerAddress> remote_peers;
  for (const proto::WorkerAddress& peer : test.peers()) {
    monitor_.watch_peer(peer, {});
    if (peer.host() != own_address_.host()) remote_peers.push_back(peer);
  }
  const bool shares_host = std::ssize(remote_peers) < test.peers_size();
  loss_meter_.start_measurement(remote_peers);
  send_probes(loss_meter_.handle_tick());
  remote_peers.resize(std::min<size_t>(remote_peers.size(), test.throughput_peer_count()));
  host_.measure_throughput(std::move(remote_peers));
  if (test.measures_machine() && !shares_host && !std::exchange(is_measuring_machine_, true))
    host_.measure_machine();
}

void HealthReporter::handle_machine_measured(const proto::MachineReport& report) {
  is_measuring_machine_ = false;
  measurements_.mutable_machine()->MergeFrom(report);
}

proto::Heartbeat HealthReporter::make_heartbeat(TimePoint now) {
  proto::HealthReport report = monitor_.take_report();
  report.MergeFrom(std::exchange(measurements_, {}));
  loss_meter_.move_counts(report);
  if (now >= test_end_time_ && !is_measuring_machine_)
    report.set_finished_test_id(std::exchange(test_, {}).test_id());
  proto::Heartbeat heartbeat;
  for (const auto& [peer_id, silence] : monitor_.list_silences())
    (*heartbeat.mutable_peer_silences())[peer_id.value] = static_cast<float>(to_seconds(silence));
  if (report.ByteSizeLong() > 0) *heartbeat.mutable_report() = std::move(report);
  return heartbeat;
}

}  // namespace lockstep
