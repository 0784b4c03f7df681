#include "worker/core/gang_peers.h"

#include "worker/core/failure.h"

namespace lockstep {
namespace {

/// The more nodes contact new peers at once, the longer their first packets can take.
constexpr Duration kFirstContactDelayPerNode = std::chrono::milliseconds(15);
/// With all links, nothing shows that a rank is blocked. Up to this many are always watched in the
/// foreground.
constexpr size_t kMaximumForegroundLinkCount = 32;

std::string describe_silence(const proto::AbortCause& cause) {
  std::string reason = fmt::format("it has answered no UDP probe for {:.1f} s", cause.silence_seconds());
  if (cause.kind() == proto::AbortCause::KIND_PEER_UNREACHABLE) reason += ", nor those of other workers";
  if (cause.kind() == proto::AbortCause::KIND_REPORTER_ISOLATED) reason += ", and no other worker has";
  return reason;
}

}  // namespace

GangPeers::GangPeers(const proto::LaunchGang& launch, const GangTopology& topology, LinkMonitor& monitor)
    : launch_(launch), topology_(topology), monitor_(monitor) {
  for (const uint32_t node_index : topology.neighbours()) watch_start_times_[node_index] = {};
  watch_peers({}, /*is_node_blocked=*/false);
}

void GangPeers::add_link(uint32_t node_index, Duration active_time) {
  if (launch_.nodes(node_index).address().host() == launch_.nodes(topology_.node_index()).address().host())
    return;
  if (watch_start_times_.emplace(node_index, active_time).second)
    watch_peer(node_index, {}, /*is_background=*/false);
}

void GangPeers::add_all_links(Duration active_time) {
  has_all_links_ = true;
  for (uint32_t node_index = 0; node_index < topology_.node_count(); ++node_index)
    add_link(node_index, active_time);
}

proto::LinkState GangPeers::watch_peer(uint32_t node_index, Duration watch_duration, bool is_background) {
  return monitor_.watch_peer(launch_.nodes(node_index).address(), watch_duration,
                             {.is_background = is_background,
                              .first_contact_delay = topology_.node_count() * kFirstContactDelayPerNode});
}

std::optional<proto::Failure> GangPeers::watch_peers(Duration active_time, bool is_node_blocked) {
  const uint32_t node_count = topology_.node_count();
  // A leaf of the tree may have no other peer.
  for (const uint32_t offset : {1U, node_count / 2, node_count - 1}) {
    const uint32_t node_index = (topology_.node_index() + offset) % node_count;
    if (node_index != topology_.node_index()) monitor_.add_peer(launch_.nodes(node_index).address());
  }
  const bool are_links_in_use =
      has_all_links_ ? watch_start_times_.size() <= kMaximumForegroundLinkCount : is_node_blocked;
  link_silence_ = {};
  for (const auto& [node_index, start_time] : watch_start_times_) {
    const bool is_neighbour = std::ranges::count(topology_.neighbours(), node_index) > 0;
    const proto::LinkState state =
        watch_peer(node_index, active_time - start_time, !is_neighbour && !are_links_in_use);
    if (state == proto::LINK_STATE_REACHABLE) continue;
    const proto::AbortCause cause = monitor_.describe_failure(get_worker_id(node_index));
    if (state == proto::LINK_STATE_UNREACHABLE) {
      proto::Failure failure = make_failure(node_index, cause.kind(), describe_silence(cause));
      *failure.mutable_cause() = cause;
      return failure;
    }
    const Duration silence = std::min(from_seconds(cause.silence_seconds()), active_time - start_time);
    if (!is_neighbour) link_silence_ = std::max(link_silence_, silence);
  }
  return std::nullopt;
}

proto::Failure GangPeers::make_failure(uint32_t node_index, proto::AbortCause::Kind kind,
                                       std::string_view reason) const {
  const WorkerId peer_id = get_worker_id(node_index);
  const WorkerId own_id = get_worker_id(topology_.node_index());
  proto::Failure failure = make_infrastructure_failure(make_error(
      ErrorCode::kUnavailable, "worker {} is unreachable from worker {}: {}", peer_id, own_id, reason));
  failure.mutable_cause()->set_kind(kind);
  failure.mutable_cause()->set_peer_worker_id(peer_id.value);
  if (kind != proto::AbortCause::KIND_ATTEMPT_ENDED && kind != proto::AbortCause::KIND_LEASE_EXPIRED)
    failure.set_suspect_worker_id(
        (kind == proto::AbortCause::KIND_REPORTER_ISOLATED ? own_id : peer_id).value);
  return failure;
}

}  // namespace lockstep
