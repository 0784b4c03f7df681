#include "health/loss_meter.h"

#include <utility>

namespace lockstep {
namespace {

/// For all links. A loss rate of 1% loses ten of them on average, and none with a probability of 4e-5.
constexpr size_t kProbeCount = 1000;

}  // namespace

void LossMeter::start_measurement(const std::vector<proto::WorkerAddress>& peers) {
  ++measurement_id_;
  links_.clear();
  for (const proto::WorkerAddress& peer : peers) {
    proto::Datagram::Probe& probe = links_[peer.worker_id()].latest_probe;
    *probe.mutable_target() = peer;
    probe.set_probe_id(measurement_id_);
  }
}

std::vector<proto::Datagram::Probe> LossMeter::handle_tick() {
  std::vector<proto::Datagram::Probe> probes;
  for (auto& [worker_id, link] : links_) {
    if (auto probe = make_next_probe(link)) probes.push_back(*std::move(probe));
  }
  return probes;
}

std::optional<proto::Datagram::Probe> LossMeter::handle_answer(const proto::Datagram::Probe& answer) {
  if (answer.probe_id() != measurement_id_ || !links_.contains(answer.target().worker_id()))
    return std::nullopt;
  Link& link = links_.at(answer.target().worker_id());
  // A probe is lost only if a later one is answered, so neither a cut nor a delay counts as loss.
  if (answer.sequence_number() > link.answered_sequence_number) {
    // The first probes can be dropped while the network sets up the path.
    const uint32_t previous_number = std::exchange(link.answered_sequence_number, answer.sequence_number());
    const uint32_t count = previous_number == 0 ? 1 : answer.sequence_number() - previous_number;
    link.packet_count += count;
    link.lost_packet_count += count - 1;
  } else if (link.lost_packet_count > 0) {
    --link.lost_packet_count;  // It was only reordered.
  }
  return make_next_probe(link);
}

void LossMeter::move_counts(proto::HealthReport& report) {
  for (auto& [worker_id, link] : links_) {
    if (link.packet_count == 0) continue;
    proto::LinkMeasurement& measurement = *report.add_link_measurements();
    measurement.set_peer_worker_id(worker_id);
    measurement.set_packet_count(std::exchange(link.packet_count, 0));
    measurement.set_lost_packet_count(std::exchange(link.lost_packet_count, 0));
  }
}

std::optional<proto::Datagram::Probe> LossMeter::make_next_probe(Link& link) const {
  if (link.latest_probe.sequence_number() >= kProbeCount / links_.size()) return std::nullopt;
  link.latest_probe.set_sequence_number(link.latest_probe.sequence_number() + 1);
  return link.latest_probe;
}

}  // namespace lockstep
