#include "worker/core/gang_lease.h"

#include <algorithm>

namespace lockstep {

GangLease::GangLease(const GangTopology& topology, TimePoint now) : launch_time_(now) {
  for (const uint32_t node_index : topology.neighbours()) neighbours_[node_index] = {};
}

void GangLease::advance_to(TimePoint now, Duration pause) {
  time_ = now - launch_time_;
  if (pause > kHeartbeatInterval) resume_time_ = time_;
}

std::optional<uint32_t> GangLease::find_expired_neighbour() const {
  for (const auto& [node_index, neighbour] : neighbours_) {
    const Duration confirmed_time = neighbour.confirmed_time.value_or(resume_time_);
    if (time_ - std::max(confirmed_time, resume_time_) >= kGangLeaseDuration) return node_index;
  }
  return std::nullopt;
}

void GangLease::record_ping(uint32_t node_index, const proto::Ping& ping) {
  const auto entry = neighbours_.find(node_index);
  if (entry == neighbours_.end()) return;
  Neighbour& neighbour = entry->second;
  neighbour.send_time = from_seconds(ping.send_seconds());
  if (!ping.has_confirmed_seconds()) return;
  neighbour.confirmed_time =
      std::max(neighbour.confirmed_time, std::optional(from_seconds(ping.confirmed_seconds())));
}

void GangLease::annotate_ping(uint32_t node_index, Duration link_silence, proto::Ping& ping) const {
  ping.set_send_seconds(to_seconds(time_));
  ping.clear_confirmed_seconds();
  Duration age = link_silence;
  for (const auto& [other_index, other] : neighbours_) {
    if (other_index == node_index) continue;
    if (!other.confirmed_time) return;
    age = std::max(age, time_ - *other.confirmed_time);
  }
  // The receiver's clock has passed the send time of its latest ping, however long either ping is in transit.
  if (const std::optional<Duration>& send_time = neighbours_.at(node_index).send_time)
    ping.set_confirmed_seconds(to_seconds(*send_time - age));
}

}  // namespace lockstep
