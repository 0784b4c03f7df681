#include "worker/core/gang_peers.h"

#include "worker/core/failure.h"

namespace lockstep {

GangPeers::GangPeers(const proto::LaunchGang& launch, const GangTopology& topology, LinkMonitor& monitor)
    : launch_(launch), monitor_(monitor) {
  for (const uint32_t node_index : topology.neighbours()) watch_start_times_[node_index] = {};
  watch_peers({});
}

void GangPeers::add_link(uint32_t node_index, Duration active_time) {
  if (get_address(node_index).host() == get_address(launch_.node_index()).host()) return;
  if (watch_start_times_.emplace(node_index, active_time).second)
    monitor_.watch_peer(get_address(node_index), {});
}

void GangPeers::add_all_links(Duration active_time) {
  for (int node_index = 0; node_index < launch_.nodes_size(); ++node_index) add_link(node_index, active_time);
}

std::optional<proto::Failure> GangPeers::watch_peers(Duration active_time) {
  link_silence_ = {};
  for (const auto& [node_index, start_time] : watch_start_times_) {
    const proto::LinkState state = monitor_.watch_peer(get_address(node_index), active_time - start_time);
    if (state == proto::LINK_STATE_REACHABLE) continue;
    const Duration silence = monitor_.get_silence(get_address(node_index));
    if (state == proto::LINK_STATE_UNREACHABLE) {
      return make_failure(node_index, proto::AbortCause::KIND_PEER_UNREACHABLE,
                          fmt::format("it has answered no UDP probe for {:.1f} s", to_seconds(silence)));
    }
    link_silence_ = std::max(link_silence_, std::min(silence, active_time - start_time));
  }
  return std::nullopt;
}

proto::Failure GangPeers::make_failure(uint32_t node_index, proto::AbortCause::Kind kind,
                                       std::string_view reason) const {
  const uint32_t peer_id = get_address(node_index).worker_id();
  proto::Failure failure = make_infrastructure_failure(
      make_error(ErrorCode::kUnavailable, "worker {} is unreachable from worker {}: {}", peer_id,
                 get_address(launch_.node_index()).worker_id(), reason));
  failure.mutable_cause()->set_kind(kind);
  failure.mutable_cause()->set_peer_worker_id(peer_id);
  if (kind != proto::AbortCause::KIND_ATTEMPT_ENDED && kind != proto::AbortCause::KIND_LEASE_EXPIRED)
    failure.set_suspect_worker_id(peer_id);
  return failure;
}

}  // namespace lockstep
