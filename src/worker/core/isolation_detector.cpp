#include "worker/core/isolation_detector.h"

namespace lockstep {
namespace {

/// The leader answers about once a second.
constexpr Duration kMaximumAnswerInterval = std::chrono::seconds(2);

}  // namespace

void IsolationDetector::record_leader_answer(Duration confirmation_age) {
  leader_time_ = std::max(leader_time_, clock_.get_active_time() - confirmation_age);
}

std::optional<proto::Datagram> IsolationDetector::handle_datagram(const proto::Datagram& datagram) {
  std::optional<proto::Datagram> reply;
  if (datagram.has_witness_probe()) {
    if (datagram.witness_probe().witness_id() == worker_id_.value && !has_leader())
      *reply.emplace().mutable_witness_answer() = datagram.witness_probe();
  } else if (const auto& answer = datagram.witness_answer(); answer.incarnation() == incarnation_) {
    Duration& probe_time = answered_probe_times_[answer.witness_id()];
    probe_time = std::max(probe_time, from_seconds(answer.send_seconds()));
  }
  return reply;
}

void IsolationDetector::handle_tick(TimePoint now, bool has_gangs) {
  clock_.advance_to(now);
  std::erase_if(answered_probe_times_, [this](const auto& entry) {
    return clock_.get_active_time() - entry.second >= kWitnessLeaseDuration;
  });
  const bool needs_witnesses =
      has_gangs && get_leader_silence() >= kWorkerLeaseDuration - kWitnessLeaseDuration;
  // A leader that resumes after a pause can send other witnesses without renewing the lease.
  if (pending_witnesses_ && (!needs_witnesses || answered_probe_times_.empty())) {
    witnesses_ = std::move(*pending_witnesses_);
    pending_witnesses_.reset();
  }
  if (!needs_witnesses) return;
  proto::Datagram datagram;
  proto::Datagram::WitnessProbe& probe = *datagram.mutable_witness_probe();
  probe.set_incarnation(incarnation_);
  probe.set_send_seconds(to_seconds(clock_.get_active_time()));
  for (const proto::WorkerAddress& witness : witnesses_.witnesses()) {
    probe.set_witness_id(witness.worker_id());
    host_.send_datagram_to_worker(witness, datagram);
  }
}

bool IsolationDetector::has_leader() const { return get_leader_silence() < kMaximumAnswerInterval; }

bool IsolationDetector::is_isolated() const {
  if (get_leader_silence() < kWorkerLeaseDuration) return false;
  const auto answer_count =
      std::ranges::count_if(witnesses_.witnesses(), [this](const proto::WorkerAddress& witness) {
        return answered_probe_times_.contains(witness.worker_id());
      });
  // This worker belongs to the majority too.
  return 2 * (answer_count + 1) <= witnesses_.witnesses_size() + 1;
}

}  // namespace lockstep
