#include "rendezvous/peer_monitor.h"

namespace lockstep {
namespace {

/// For the first ping on a link that no rank is known to have used. With one rotation it stays below 10 s.
constexpr Duration kUnusedLinkTimeout = std::chrono::milliseconds(4500);
constexpr Duration kMinimumFirstContactTimeout = std::chrono::seconds(4);
constexpr Duration kFirstContactTimeoutPerNode = std::chrono::milliseconds(20);
constexpr Duration kMaximumFirstContactTimeout = std::chrono::seconds(8);
/// Later attempts use the maximum, so that a small gang also starts on a network with a slow first packet.
constexpr uint32_t kShortFirstContactAttemptCount = 2;

}  // namespace

Duration get_first_contact_timeout(const proto::LaunchGang& launch) {
  if (launch.attempt_number() > kShortFirstContactAttemptCount) return kMaximumFirstContactTimeout;
  return std::min(kMinimumFirstContactTimeout + launch.nodes_size() * kFirstContactTimeoutPerNode,
                  kMaximumFirstContactTimeout);
}

PeerMonitor::PeerMonitor(const GangTopology& topology, Duration first_contact_timeout)
    : topology_(topology),
      connected_peers_(topology.children().begin(), topology.children().end()),
      // Nodes start their rotations at different peers, so that no node gets all first connections at once.
      last_pinged_link_(topology.node_index() / 2) {
  if (!topology.is_root()) connected_peers_.insert(topology.parent());
  for (const uint32_t node_index : connected_peers_) deadlines_[node_index] = first_contact_timeout;
}

void PeerMonitor::add_link(uint32_t node_index) {
  if (node_index < topology_.node_index() && !is_tree_neighbour(node_index)) links_.insert(node_index);
}

void PeerMonitor::add_all_links() {
  has_all_links_ = true;
  for (uint32_t node_index = 0; node_index < topology_.node_count(); ++node_index) add_link(node_index);
}

void PeerMonitor::record_message(uint32_t node_index, Duration active_time) {
  connected_peers_.insert(node_index);
  if (is_tree_neighbour(node_index)) {
    deadlines_[node_index] = active_time + kPeerTimeout;
  } else {
    deadlines_.erase(node_index);
  }
}

std::vector<uint32_t> PeerMonitor::select_links_to_ping(bool is_node_blocked, Duration active_time) {
  const size_t link_count =
      is_node_blocked ? links_.size() : (links_.size() + kRotationTickCount - 1) / kRotationTickCount;
  std::vector<uint32_t> node_indices;
  for (size_t step = 0; step < link_count; ++step) {
    const auto next_link = links_.upper_bound(last_pinged_link_);
    last_pinged_link_ = next_link == links_.end() ? *links_.begin() : *next_link;
    const bool is_unused = has_all_links_ && !connected_peers_.contains(last_pinged_link_);
    const Duration deadline = active_time + (is_unused ? kUnusedLinkTimeout : kPeerTimeout);
    const bool has_no_pending_ping = deadlines_.emplace(last_pinged_link_, deadline).second;
    if (has_no_pending_ping) node_indices.push_back(last_pinged_link_);
  }
  connected_peers_.insert(node_indices.begin(), node_indices.end());
  return node_indices;
}

std::optional<uint32_t> PeerMonitor::find_silent_peer(Duration active_time) const {
  for (const auto& [node_index, deadline] : deadlines_) {
    if (active_time >= deadline) return node_index;
  }
  return std::nullopt;
}

bool PeerMonitor::is_tree_neighbour(uint32_t node_index) const {
  return (!topology_.is_root() && node_index == topology_.parent()) || topology_.find_child(node_index);
}

}  // namespace lockstep
