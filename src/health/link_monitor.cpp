#include "health/link_monitor.h"

#include <cmath>
#include <ranges>

namespace lockstep {
namespace {

using namespace std::chrono_literals;

/// Ticks are not exact, and a timeout that is almost over must not wait for the next one.
constexpr Duration kTickTolerance = 50ms;
/// For this long, an unused link is remembered, a path counts as set up, and an overload as lasting.
constexpr Duration kMemoryDuration = 20s;
/// A probe is lost if one that was sent this much later is answered first.
constexpr Duration kMaximumReordering = 100ms;
constexpr size_t kMaximumUnansweredProbeCount = 64;
/// In one tick, so about 0.5 Mbit/s.
constexpr uint32_t kMaximumIdleSizeBytes = 16 << 10;
constexpr size_t kWitnessCount = 3;
constexpr float kRoundTripWeight = 0.25;

}  // namespace

LinkMonitor::LinkMonitor(WorkerId worker_id, uint64_t seed, DatagramSender send_datagram, TimePoint now)
    : worker_id_(worker_id),
      send_datagram_(std::move(send_datagram)),
      clock_(now, kHeartbeatInterval + 2 * kTickTolerance),
      next_probe_id_(seed / 2) {}

void LinkMonitor::set_timeouts(const HealthTimeouts& timeouts) {
  const std::scoped_lock lock(mutex_);
  timeouts_ = timeouts;
}

HealthTimeouts LinkMonitor::get_timeouts() const {
  const std::scoped_lock lock(mutex_);
  return timeouts_;
}

proto::LinkState LinkMonitor::watch_peer(const proto::WorkerAddress& address, Duration wait_duration,
                                         const WatchOptions& options) {
  const std::scoped_lock lock(mutex_);
  Link& link = add_link(address);
  link.watch_end_time = clock_.get_active_time() + 2 * kHeartbeatInterval;
  if (!options.is_background) link.foreground_end_time = link.watch_end_time;
  link.first_contact_delay = std::min(options.first_contact_delay, kBackgroundProbeInterval);
  if (wait_duration >= timeouts_.get_suspicion_timeout()) return link.report.state();
  return std::min(link.report.state(), proto::LINK_STATE_SILENT);
}

proto::LinkState LinkMonitor::get_state(WorkerId peer_id) const {
  const std::scoped_lock lock(mutex_);
  return links_.contains(peer_id) ? links_.at(peer_id).report.state() : proto::LINK_STATE_REACHABLE;
}

Duration LinkMonitor::get_round_trip_time(WorkerId peer_id) const {
  const std::scoped_lock lock(mutex_);
  return from_seconds(links_.contains(peer_id) ? links_.at(peer_id).report.round_trip_seconds() : 0);
}

proto::AbortCause LinkMonitor::describe_failure(WorkerId peer_id) const {
  const std::scoped_lock lock(mutex_);
  proto::AbortCause cause;
  cause.set_kind(proto::AbortCause::KIND_LINK_CUT);
  cause.set_peer_worker_id(peer_id.value);
  if (!links_.contains(peer_id) || !links_.at(peer_id).wait) return cause;
  const Link& link = links_.at(peer_id);
  cause.set_silence_seconds(static_cast<float>(to_seconds(clock_.get_active_time() - link.wait->start_time)));
  const auto answers = std::views::values(link.wait->witness_answers);
  if (const auto kind = evaluate_witnesses(link)) {
    cause.set_kind(*kind);
  } else if (answers.size() > 1 &&
             std::ranges::none_of(answers, [](const auto& answer) { return answer.has_value(); })) {
    cause.set_kind(proto::AbortCause::KIND_REPORTER_ISOLATED);
  }
  return cause;
}

void LinkMonitor::record_message(WorkerId peer_id) {
  const std::scoped_lock lock(mutex_);
  if (Link* link = find_link(peer_id)) record_answer(*link);
}

void LinkMonitor::record_packets(WorkerId peer_id, uint32_t packet_count, uint32_t lost_packet_count) {
  const std::scoped_lock lock(mutex_);
  if (Link* link = find_link(peer_id)) link->count_packets(packet_count, lost_packet_count);
}

void LinkMonitor::record_delivery_rate(WorkerId peer_id, double bytes_per_second) {
  const std::scoped_lock lock(mutex_);
  if (Link* link = find_link(peer_id)) {
    link->report.set_delivery_bytes_per_second(static_cast<float>(bytes_per_second));
    link->has_new_evidence = true;
  }
}

void LinkMonitor::record_overload() {
  const std::scoped_lock lock(mutex_);
  overload_time_ = clock_.get_active_time();
}

void LinkMonitor::add_peer(const proto::WorkerAddress& address) {
  const std::scoped_lock lock(mutex_);
  add_link(address);
}

void LinkMonitor::test_link(const proto::WorkerAddress& address, uint32_t probe_count, Duration duration) {
  const std::scoped_lock lock(mutex_);
  Link& link = add_link(address);
  link.requested_probe_count = probe_count;
  link.test_end_time = clock_.get_active_time() + duration;
}

void LinkMonitor::set_receive_counter(std::function<uint32_t()> counter) {
  const std::scoped_lock lock(mutex_);
  receive_counter_ = std::move(counter);
}

void LinkMonitor::handle_tick(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  if (const Duration pause = clock_.advance_to(now); pause > Duration{}) {
    unreported_pause_ = std::max(unreported_pause_, pause);
    overload_time_ = clock_.get_active_time();
  }
  std::erase_if(links_, [this](const auto& entry) {
    return has_elapsed(entry.second.addresses.back().second, kMemoryDuration);
  });
  for (auto& [peer_id, link] : links_) {
    link.report.set_state(compute_state(link));
    link.has_new_evidence |= clock_.get_active_time() < link.test_end_time;
    if (needs_probe(link)) probe_link(peer_id, link, now);
  }
  sample_inbound_link();
}

bool LinkMonitor::is_idle() const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::all_of(std::views::values(links_), [this](const Link& link) {
    return clock_.get_active_time() >= std::max(link.watch_end_time, link.test_end_time) &&
           (!link.wait || link.report.state() == proto::LINK_STATE_UNREACHABLE);
  });
}

std::optional<proto::Datagram> LinkMonitor::handle_datagram(const proto::Datagram& datagram, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  const WorkerId source_id{datagram.source_worker_id()};
  Link* link = find_link(source_id);
  if (link != nullptr) {
    link->last_receive_time =
        datagram.has_idle_inbound_link() ? std::nullopt : std::optional(clock_.get_active_time());
  }
  if (datagram.has_probe_id()) {
    proto::Datagram answer = make_datagram();
    answer.set_answered_probe_id(datagram.probe_id());
    return answer;
  }
  if (datagram.has_indirect_probe()) return answer_indirect_probe(datagram.indirect_probe().target());
  if (datagram.has_indirect_answer()) {
    Link* target = find_link({datagram.indirect_answer().target_worker_id()});
    if (target != nullptr && target->wait && target->wait->witness_answers.contains(source_id))
      target->wait->witness_answers[source_id] = datagram.indirect_answer();
  } else if (link != nullptr && record_probe_answer(*link, datagram.answered_probe_id(), now) &&
             link->requested_probe_count > 0 && clock_.get_active_time() < link->test_end_time) {
    return make_probe(*link, now);
  }
  return std::nullopt;
}

proto::HealthReport LinkMonitor::take_report() {
  const std::scoped_lock lock(mutex_);
  proto::HealthReport report;
  if (const Duration pause = std::exchange(unreported_pause_, {}); pause > Duration{})
    report.mutable_machine()->set_pause_seconds(static_cast<float>(to_seconds(pause)));
  for (auto& [peer_id, link] : links_) {
    if (!std::exchange(link.has_new_evidence, false) && link.report.state() == proto::LINK_STATE_REACHABLE)
      continue;
    link.report.set_peer_worker_id(peer_id.value);
    *report.add_links() = link.report;
    link.report.clear_packet_count();
    link.report.clear_lost_packet_count();
    link.report.clear_delivery_bytes_per_second();
  }
  return report;
}

void LinkMonitor::Link::count_packets(uint32_t packet_count, uint32_t lost_packet_count) {
  report.set_packet_count(report.packet_count() + packet_count);
  report.set_lost_packet_count(report.lost_packet_count() + lost_packet_count);
  has_new_evidence |= lost_packet_count > 0;
}

LinkMonitor::Link& LinkMonitor::add_link(const proto::WorkerAddress& address) {
  Link& link = links_[{address.worker_id()}];
  std::erase_if(link.addresses, [&](const auto& entry) {
    return has_elapsed(entry.second, 2 * kHeartbeatInterval) ||
           (entry.first.gang_port() == address.gang_port() && entry.first.host() == address.host());
  });
  link.addresses.emplace_back(address, clock_.get_active_time());
  return link;
}

LinkMonitor::Link* LinkMonitor::find_link(WorkerId peer_id) {
  const auto entry = links_.find(peer_id);
  return entry == links_.end() ? nullptr : &entry->second;
}

bool LinkMonitor::has_elapsed(std::optional<Duration> start_time, Duration duration) const {
  return !start_time || clock_.get_active_time() - *start_time + kTickTolerance >= duration;
}

bool LinkMonitor::is_overloaded() const { return !has_elapsed(overload_time_, kMemoryDuration); }

std::optional<proto::AbortCause::Kind> LinkMonitor::evaluate_witnesses(const Link& link) const {
  size_t answer_count = 0;
  size_t confirmation_count = 0;
  for (const auto& [witness_id, answer] : link.wait->witness_answers) {
    if (!answer) continue;
    ++answer_count;
    if (!answer->has_is_target_silent()) continue;
    // Both ends exchange datagrams with the witness in time, so neither is slow.
    if (!answer->is_target_silent()) return proto::AbortCause::KIND_LINK_CUT;
    ++confirmation_count;
  }
  // A peer that receives late answers nobody, but its own probes arrive.
  if (confirmation_count == 0 || confirmation_count < answer_count ||
      !has_elapsed(link.last_receive_time, timeouts_.worker_timeout)) {
    return std::nullopt;
  }
  return proto::AbortCause::KIND_PEER_UNREACHABLE;
}

proto::LinkState LinkMonitor::compute_state(const Link& link) const {
  if (!link.wait || !has_elapsed(link.wait->start_time, timeouts_.get_suspicion_timeout()))
    return proto::LINK_STATE_REACHABLE;
  const Duration delay = link.wait->is_first_contact ? link.first_contact_delay : Duration{};
  const Duration start_time = link.wait->start_time + delay;
  const bool is_failure_confirmed = delay < kBackgroundProbeInterval && !is_overloaded() &&
                                    evaluate_witnesses(link) &&
                                    has_elapsed(start_time, timeouts_.worker_timeout);
  if (is_failure_confirmed || has_elapsed(start_time, timeouts_.link_timeout))
    return proto::LINK_STATE_UNREACHABLE;
  return std::max(link.report.state(), proto::LINK_STATE_SILENT);
}

void LinkMonitor::sample_inbound_link() {
  const auto is_reachable = [](const Link& link) {
    return link.report.state() == proto::LINK_STATE_REACHABLE;
  };
  const std::optional<uint32_t> previous_size_bytes = std::exchange(received_size_bytes_, std::nullopt);
  has_idle_inbound_link_ = false;
  const auto is_heard = [this](const Link& link) {
    return !has_elapsed(link.last_receive_time, 2 * kHeartbeatInterval);
  };
  const auto links = std::views::values(links_);
  if (!receive_counter_ || std::ranges::all_of(links, is_reachable) || std::ranges::any_of(links, is_heard))
    return;
  received_size_bytes_ = receive_counter_();
  has_idle_inbound_link_ =
      previous_size_bytes && *received_size_bytes_ - *previous_size_bytes <= kMaximumIdleSizeBytes;
}

bool LinkMonitor::needs_probe(const Link& link) const {
  const Duration now = clock_.get_active_time();
  const bool is_watched = now < link.watch_end_time;
  if (link.is_probe_requested || now < link.test_end_time) return true;
  if (link.wait) {
    return is_watched || link.report.state() != proto::LINK_STATE_UNREACHABLE ||
           has_elapsed(link.last_probe_time, kBackgroundProbeInterval);
  }
  return is_watched &&
         has_elapsed(link.last_answer_time,
                     now < link.foreground_end_time ? kHeartbeatInterval : kBackgroundProbeInterval);
}

void LinkMonitor::probe_link(WorkerId peer_id, Link& link, TimePoint now) {
  const Duration active_time = clock_.get_active_time();
  if (!link.wait) {
    // The silence of a peer that was in use began with its last answer.
    const bool was_in_use = !has_elapsed(link.last_answer_time, kHeartbeatInterval + kProbeInterval);
    link.wait = {.start_time = was_in_use ? *link.last_answer_time : active_time,
                 .is_first_contact = has_elapsed(link.last_answer_time, kMemoryDuration)};
  }
  link.is_probe_requested = false;
  link.last_probe_time = active_time;
  const proto::Datagram probe = make_probe(link, now);
  for (const auto& [address, use_time] : link.addresses) send_datagram_(address, probe);

  if (link.report.state() == proto::LINK_STATE_REACHABLE || active_time >= link.watch_end_time) return;
  if (link.wait->witness_answers.empty()) select_witnesses(peer_id, *link.wait);
  proto::Datagram request = make_datagram();
  *request.mutable_indirect_probe()->mutable_target() = link.addresses.back().first;
  for (const auto& [witness_id, answer] : link.wait->witness_answers) {
    if (const Link* witness = find_link(witness_id)) send_datagram_(witness->addresses.back().first, request);
  }
}

void LinkMonitor::select_witnesses(WorkerId peer_id, Wait& wait) const {
  std::vector<WorkerId> candidates;
  std::vector<WorkerId> contacted_candidates;
  for (const auto& [witness_id, link] : links_) {
    if (witness_id == peer_id || link.report.state() == proto::LINK_STATE_UNREACHABLE) continue;
    candidates.push_back(witness_id);
    if (!has_elapsed(link.last_answer_time, kMemoryDuration)) contacted_candidates.push_back(witness_id);
  }
  if (contacted_candidates.size() >= kWitnessCount) candidates = std::move(contacted_candidates);
  // Workers with consecutive identifiers share a rack, and fail together.
  for (size_t index = 0; index < kWitnessCount && !candidates.empty(); ++index)
    wait.witness_answers[candidates[index * candidates.size() / kWitnessCount]];
}

proto::Datagram LinkMonitor::make_datagram() const {
  proto::Datagram datagram;
  datagram.set_source_worker_id(worker_id_.value);
  datagram.set_has_idle_inbound_link(has_idle_inbound_link_);
  return datagram;
}

proto::Datagram LinkMonitor::make_probe(Link& link, TimePoint now) {
  if (link.requested_probe_count > 0) --link.requested_probe_count;
  if (link.unanswered_probes.size() == kMaximumUnansweredProbeCount)
    link.unanswered_probes.erase(link.unanswered_probes.begin());
  link.unanswered_probes[next_probe_id_] = now;
  proto::Datagram probe = make_datagram();
  probe.set_probe_id(next_probe_id_++);
  return probe;
}

void LinkMonitor::record_answer(Link& link) {
  link.last_answer_time = link.last_receive_time = clock_.get_active_time();
  link.wait.reset();
  if (link.report.state() == proto::LINK_STATE_REACHABLE) return;
  // The peer was healthy but late, so the next one may be too.
  if (link.report.state() == proto::LINK_STATE_SILENT) overload_time_ = clock_.get_active_time();
  link.report.set_state(proto::LINK_STATE_REACHABLE);
  link.has_new_evidence = true;
  link.first_counted_probe_id = next_probe_id_;
}

bool LinkMonitor::record_probe_answer(Link& link, uint64_t probe_id, TimePoint now) {
  const auto probe = link.unanswered_probes.extract(probe_id);
  if (probe.empty()) return false;
  record_answer(link);
  const Duration round_trip_time = now - probe.mapped();
  if (round_trip_time < kProbeInterval) link.last_fast_answer_time = clock_.get_active_time();
  if (round_trip_time >= 2 * kHeartbeatInterval) overload_time_ = clock_.get_active_time();
  const auto seconds = static_cast<float>(to_seconds(round_trip_time));
  const float previous_seconds = link.report.round_trip_seconds();
  link.report.set_round_trip_seconds(
      previous_seconds > 0 ? std::lerp(previous_seconds, seconds, kRoundTripWeight) : seconds);
  link.count_packets(1, 0);
  std::erase_if(link.unanswered_probes, [&](const auto& entry) {
    if (entry.second + kMaximumReordering > probe.mapped()) return false;
    if (entry.first >= link.first_counted_probe_id) {
      link.count_packets(1, 1);
      overload_time_ = clock_.get_active_time();
    }
    return true;
  });
  return true;
}

proto::Datagram LinkMonitor::answer_indirect_probe(const proto::WorkerAddress& target) {
  Link& link = add_link(target);
  link.is_probe_requested = true;
  proto::Datagram datagram = make_datagram();
  proto::Datagram::IndirectAnswer& answer = *datagram.mutable_indirect_answer();
  answer.set_target_worker_id(target.worker_id());
  const bool is_silent = link.wait && has_elapsed(link.wait->start_time, kHeartbeatInterval);
  const bool is_certain =
      is_silent ? has_elapsed(link.last_receive_time, timeouts_.worker_timeout - kHeartbeatInterval)
                : !has_elapsed(link.last_fast_answer_time, kHeartbeatInterval + kProbeInterval);
  if (is_certain && !is_overloaded()) answer.set_is_target_silent(is_silent);
  return datagram;
}

}  // namespace lockstep
