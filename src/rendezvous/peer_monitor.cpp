#include "rendezvous/peer_monitor.h"

namespace lockstep {
namespace {

using namespace std::chrono_literals;

/// A larger gang has more links that can be late, and loses more work to a false abort.
constexpr Duration kTimeoutPerNode = 50ms;
constexpr Duration kMinimumPeerTimeout = 2s;
/// Exceeds five TCP retransmissions, which take 6.2 s. With one rotation it stays below 10 s.
constexpr Duration kMaximumPeerTimeout = 6500ms;
/// Bounds the sum of two timeouts, when a second node fails before it has passed on the abort.
constexpr Duration kChainedFailureTimeout = 9s;
constexpr Duration kMinimumFirstContactTimeout = 4s;
constexpr Duration kMaximumFirstContactTimeout = 8s;
/// Later attempts use the maximum, so that a small gang also starts on a network with a slow first packet.
constexpr uint32_t kShortFirstContactAttemptCount = 2;
/// Three ticks. Two can pass between punctual heartbeats, because the nodes' ticks drift.
constexpr Duration kLateHeartbeatInterval = 700ms;
/// Every link is probed at least once in this many ticks.
constexpr size_t kRotationTickCount = 12;

}  // namespace

PeerMonitor::PeerMonitor(const GangTopology& topology, uint32_t attempt_number)
    : topology_(topology),
      attempt_number_(attempt_number),
      connected_peers_(topology.children().begin(), topology.children().end()),
      // Nodes start their rotations at different peers, so that no node gets all first connections at once.
      last_pinged_link_(topology.node_index() / 2) {
  if (!topology.is_root()) connected_peers_.insert(topology.parent());
  for (const uint32_t node_index : connected_peers_) wait_start_times_[node_index] = {};
}

void PeerMonitor::add_link(uint32_t node_index) {
  if (node_index < topology_.node_index() && !is_tree_neighbour(node_index)) links_.insert(node_index);
}

void PeerMonitor::add_all_links(const proto::LaunchGang& launch) {
  has_all_links_ = true;
  const std::string& own_host = launch.nodes(static_cast<int>(launch.node_index())).address().host();
  for (int node_index = 0; node_index < launch.nodes_size(); ++node_index) {
    if (launch.nodes(node_index).address().host() != own_host) add_link(node_index);
  }
}

void PeerMonitor::record_message(uint32_t node_index, const proto::PeerMessage& message,
                                 Duration active_time) {
  const bool is_first_message =
      reported_silences_.insert_or_assign(node_index, from_seconds(message.longest_silence_seconds())).second;
  const auto wait = wait_start_times_.find(node_index);
  const bool is_late =
      wait != wait_start_times_.end() && active_time - wait->second >= kLateHeartbeatInterval;
  if (message.has_seen_delay() || (is_late && !is_first_message)) has_seen_delay_ = true;
  connected_peers_.insert(node_index);
  if (is_tree_neighbour(node_index)) {
    wait_start_times_[node_index] = active_time;
  } else {
    wait_start_times_.erase(node_index);
  }
}

void PeerMonitor::annotate_message(uint32_t node_index, proto::PeerMessage& message,
                                   Duration active_time) const {
  message.set_has_seen_delay(has_seen_delay_);
  if (!is_tree_neighbour(node_index)) return;
  Duration longest_silence{};
  for (const auto& [neighbour, start_time] : wait_start_times_) {
    // Excluding the receiver keeps a report from returning to its origin.
    if (neighbour == node_index || !is_tree_neighbour(neighbour)) continue;
    const auto report = reported_silences_.find(neighbour);
    const Duration reported_silence = report == reported_silences_.end() ? Duration{} : report->second;
    longest_silence = std::max(longest_silence, reported_silence + active_time - start_time);
  }
  message.set_longest_silence_seconds(static_cast<float>(to_seconds(longest_silence)));
}

std::vector<uint32_t> PeerMonitor::select_links_to_ping(bool is_node_blocked, Duration active_time) {
  const size_t link_count =
      is_node_blocked ? links_.size() : (links_.size() + kRotationTickCount - 1) / kRotationTickCount;
  std::vector<uint32_t> node_indices;
  for (size_t step = 0; step < link_count; ++step) {
    const auto next_link = links_.upper_bound(last_pinged_link_);
    last_pinged_link_ = next_link == links_.end() ? *links_.begin() : *next_link;
    const bool has_no_pending_ping = wait_start_times_.emplace(last_pinged_link_, active_time).second;
    if (has_no_pending_ping) node_indices.push_back(last_pinged_link_);
  }
  connected_peers_.insert(node_indices.begin(), node_indices.end());
  return node_indices;
}

std::optional<uint32_t> PeerMonitor::find_silent_peer(Duration active_time) const {
  for (const auto& [node_index, start_time] : wait_start_times_) {
    if (active_time - start_time >= get_timeout(node_index)) return node_index;
  }
  return std::nullopt;
}

Duration PeerMonitor::get_first_contact_timeout() const {
  if (has_seen_delay_ || attempt_number_ > kShortFirstContactAttemptCount) return kMaximumFirstContactTimeout;
  return std::min(kMinimumFirstContactTimeout + topology_.node_count() * kTimeoutPerNode,
                  kMaximumFirstContactTimeout);
}

Duration PeerMonitor::get_timeout(uint32_t node_index) const {
  const auto reported_silence = reported_silences_.find(node_index);
  const bool is_first_contact = reported_silence == reported_silences_.end();
  if (is_first_contact && is_tree_neighbour(node_index)) return get_first_contact_timeout();
  // With has_all_links_, a ping may be the first packet between the two machines.
  const Duration timeout =
      has_seen_delay_ || (is_first_contact && has_all_links_)
          ? kMaximumPeerTimeout
          : std::min(kMinimumPeerTimeout + topology_.node_count() * kTimeoutPerNode, kMaximumPeerTimeout);
  if (is_first_contact) return timeout;
  return std::clamp(kChainedFailureTimeout - reported_silence->second, kMinimumPeerTimeout, timeout);
}

bool PeerMonitor::is_tree_neighbour(uint32_t node_index) const {
  return (!topology_.is_root() && node_index == topology_.parent()) || topology_.find_child(node_index);
}

}  // namespace lockstep
