#include "health/link_monitor.h"

namespace lockstep {
namespace {

using namespace std::chrono_literals;

/// For this long, an unused link and a late answer are remembered.
constexpr Duration kMemoryDuration = 20s;
constexpr Duration kWatchDuration = 2 * kHeartbeatInterval;
/// A worker with many peers probes each of them less often.
constexpr Duration kProbeDelayPerLink = 15ms;

}  // namespace

void LinkMonitor::set_timeouts(const HealthTimeouts& timeouts) {
  const std::scoped_lock lock(mutex_);
  timeouts_ = timeouts;
}

HealthTimeouts LinkMonitor::get_timeouts() const {
  const std::scoped_lock lock(mutex_);
  return timeouts_;
}

proto::LinkState LinkMonitor::watch_peer(const proto::WorkerAddress& peer, Duration wait_duration) {
  const std::scoped_lock lock(mutex_);
  Link& link = links_[peer];
  if (!link.first_probe_time && (!link.has_answered || has_elapsed(link.watch_time, kWatchDuration)))
    link.silence_start_time = clock_.get_active_time();
  link.watch_time = clock_.get_active_time();
  if (wait_duration >= timeouts_.get_suspicion_timeout()) return link.state;
  return std::min(link.state, proto::LINK_STATE_SILENT);
}

Duration LinkMonitor::get_silence(const proto::WorkerAddress& peer) const {
  const std::scoped_lock lock(mutex_);
  if (!links_.contains(peer) || !links_.at(peer).first_probe_time) return {};
  return get_age(links_.at(peer).silence_start_time);
}

void LinkMonitor::record_message(const proto::WorkerAddress& peer) {
  const std::scoped_lock lock(mutex_);
  if (!links_.contains(peer)) return;
  Link& link = links_.at(peer);
  const bool is_late = link.first_probe_time && has_elapsed(*link.first_probe_time, kProbeInterval);
  if (is_late && link.state != proto::LINK_STATE_UNREACHABLE)
    link.late_answer_time = clock_.get_active_time();
  link = {.watch_time = link.watch_time,
          .silence_start_time = clock_.get_active_time(),
          .late_answer_time = link.late_answer_time,
          .has_answered = true,
          .needs_report = link.needs_report || link.state != proto::LINK_STATE_REACHABLE};
}

void LinkMonitor::record_answer(const proto::Datagram::Probe& answer) {
  const std::scoped_lock lock(mutex_);
  const Duration age(seed_ + clock_.get_active_time().count() - answer.probe_id());
  if (age >= Duration{} && age < kMemoryDuration) record_message(answer.target());
}

void LinkMonitor::confirm_failure(WorkerId peer_id) {
  const std::scoped_lock lock(mutex_);
  for (auto& [peer, link] : links_) {
    // The queue may be on this link alone, or it may have delayed the confirmation of an earlier silence.
    if (link.late_answer_time && get_age(*link.late_answer_time) < kMemoryDuration) continue;
    link.is_failure_confirmed |= peer.worker_id() == peer_id.value && link.state == proto::LINK_STATE_SILENT;
  }
}

std::vector<proto::Datagram::Probe> LinkMonitor::handle_tick(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  clock_.advance_to(now);
  std::erase_if(links_,
                [this](const auto& entry) { return get_age(entry.second.watch_time) > kMemoryDuration; });
  const Duration probe_delay = std::clamp(std::exchange(watched_link_count_, 0) * kProbeDelayPerLink,
                                          kHeartbeatInterval, timeouts_.link_timeout / 4);
  std::vector<proto::Datagram::Probe> probes;
  has_new_silence_ = false;
  for (auto& [peer, link] : links_) {
    watched_link_count_ += is_watched(link) ? 1 : 0;
    const bool is_probe_due = !link.has_answered || has_elapsed(link.silence_start_time, probe_delay);
    if (is_watched(link) && is_probe_due && !link.first_probe_time)
      link.first_probe_time = clock_.get_active_time();
    if (!link.first_probe_time) continue;
    link.state = compute_state(link);
    if (has_missed_probe(link)) has_new_silence_ |= !std::exchange(link.is_silence_known, true);
    *probes.emplace_back().mutable_target() = peer;
    probes.back().set_probe_id(seed_ + clock_.get_active_time().count());
  }
  return probes;
}

bool LinkMonitor::is_watched(const Link& link) const { return !has_elapsed(link.watch_time, kWatchDuration); }

proto::LinkState LinkMonitor::compute_state(const Link& link) const {
  const Duration probe_timeout = timeouts_.worker_timeout - kHeartbeatInterval;
  if (!has_elapsed(*link.first_probe_time, timeouts_.get_suspicion_timeout()))
    return proto::LINK_STATE_REACHABLE;
  const bool has_failed = has_elapsed(link.silence_start_time, timeouts_.link_timeout) ||
                          (link.is_failure_confirmed && has_elapsed(*link.first_probe_time, probe_timeout));
  return has_failed ? proto::LINK_STATE_UNREACHABLE : proto::LINK_STATE_SILENT;
}

std::map<WorkerId, Duration> LinkMonitor::list_silences() const {
  const std::scoped_lock lock(mutex_);
  std::map<WorkerId, Duration> silences;
  for (const auto& [peer, link] : links_) {
    if (has_missed_probe(link)) silences[{peer.worker_id()}] = get_age(link.silence_start_time);
  }
  return silences;
}

proto::HealthReport LinkMonitor::take_report() {
  const std::scoped_lock lock(mutex_);
  proto::HealthReport report;
  for (auto& [peer, link] : links_) {
    if (!std::exchange(link.needs_report, false) && link.state == proto::LINK_STATE_REACHABLE) continue;
    proto::LinkReport& entry = *report.add_links();
    *entry.mutable_peer() = peer;
    entry.set_state(link.state);
    if (link.first_probe_time) entry.set_unanswered_seconds(to_seconds(get_age(*link.first_probe_time)));
    entry.set_is_first_contact(!link.has_answered);
  }
  return report;
}

}  // namespace lockstep
