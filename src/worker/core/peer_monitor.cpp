#include "worker/core/peer_monitor.h"

namespace lockstep {
namespace {

using namespace std::chrono_literals;

/// A larger gang has more links that can be late, and loses more work to a false abort.
constexpr Duration kTimeoutPerNode = 50ms;
constexpr Duration kMinimumPeerTimeout = 2s;
/// Exceeds five TCP retransmissions, which take 6.2 s. With one rotation it stays below 10 s.
constexpr Duration kMaximumPeerTimeout = 6500ms;
constexpr Duration kMinimumFirstContactTimeout = 4s;
constexpr Duration kMaximumFirstContactTimeout = 8s;
/// Three ticks. Two can pass between punctual heartbeats, because the nodes' ticks drift.
constexpr Duration kLateHeartbeatInterval = 700ms;
/// Every link is probed at least once in this many ticks.
constexpr size_t kRotationTickCount = 12;
/// With all links, nothing shows that a rank is blocked, so a small gang needs a faster rotation.
constexpr size_t kMinimumAllLinksPingCount = 16;

}  // namespace

PeerMonitor::PeerMonitor(const GangTopology& topology, PathMonitor& paths)
    : topology_(topology),
      paths_(paths),
      connected_peers_(topology.children().begin(), topology.children().end()),
      // Nodes start their rotations at different peers, so that no node gets all first connections at once.
      last_pinged_link_(topology.node_index() / 2) {
  if (!topology.is_root()) connected_peers_.insert(topology.parent());
  for (const uint32_t node_index : connected_peers_) start_wait(node_index, {});
}

void PeerMonitor::add_link(uint32_t node_index) {
  if (node_index < topology_.node_index() && !is_tree_neighbour(node_index)) links_.insert(node_index);
}

void PeerMonitor::add_all_links() {
  has_all_links_ = true;
  for (uint32_t node_index = 0; node_index < topology_.node_count(); ++node_index) {
    if (paths_.is_remote(node_index)) add_link(node_index);
  }
}

bool PeerMonitor::start_wait(uint32_t node_index, Duration active_time) {
  paths_.await_answer(node_index, active_time);
  return wait_start_times_.emplace(node_index, active_time).second;
}

void PeerMonitor::record_message(uint32_t node_index, const proto::PeerMessage& message,
                                 Duration active_time) {
  const bool is_first_message = heard_peers_.insert(node_index).second;
  const auto wait = wait_start_times_.extract(node_index);
  const bool is_late = wait && active_time - wait.mapped() >= kLateHeartbeatInterval;
  if (message.has_seen_delay() || (is_late && !is_first_message)) has_seen_delay_ = true;
  if (message.has_seen_slow_path()) paths_.record_slow_path();
  connected_peers_.insert(node_index);
  paths_.record_answer(node_index, active_time);
  if (is_tree_neighbour(node_index)) start_wait(node_index, active_time);
}

void PeerMonitor::record_path_answer(uint32_t node_index, Duration active_time) {
  paths_.record_answer(node_index, active_time);
  if (wait_start_times_.contains(node_index)) paths_.await_answer(node_index, active_time);
}

void PeerMonitor::annotate_message(proto::PeerMessage& message) const {
  message.set_has_seen_delay(has_seen_delay_);
  message.set_has_seen_slow_path(paths_.has_seen_slow_path());
}

std::vector<uint32_t> PeerMonitor::select_links_to_ping(bool is_node_blocked, Duration active_time) {
  const size_t rotation_count = std::max((links_.size() + kRotationTickCount - 1) / kRotationTickCount,
                                         has_all_links_ ? kMinimumAllLinksPingCount : 0);
  const size_t link_count = is_node_blocked ? links_.size() : std::min(rotation_count, links_.size());
  std::vector<uint32_t> node_indices;
  for (size_t step = 0; step < link_count; ++step) {
    const auto next_link = links_.upper_bound(last_pinged_link_);
    last_pinged_link_ = next_link == links_.end() ? *links_.begin() : *next_link;
    if (start_wait(last_pinged_link_, active_time)) node_indices.push_back(last_pinged_link_);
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

Duration PeerMonitor::get_link_silence(Duration active_time) const {
  Duration silence{};
  for (const auto& [node_index, start_time] : wait_start_times_) {
    if (!is_tree_neighbour(node_index)) silence = std::max(silence, active_time - start_time);
  }
  return silence;
}

Duration PeerMonitor::get_first_contact_timeout() const {
  if (has_seen_delay_ || paths_.expects_slow_first_contact()) return kMaximumFirstContactTimeout;
  return std::min(kMinimumFirstContactTimeout + topology_.node_count() * kTimeoutPerNode,
                  kMaximumFirstContactTimeout);
}

Duration PeerMonitor::get_timeout(uint32_t node_index) const {
  if (!heard_peers_.contains(node_index) && is_tree_neighbour(node_index)) return get_first_contact_timeout();
  // A connection between hosts can be in backoff. Probes detect a cut sooner, and the coordinator a pause.
  if (has_seen_delay_ || paths_.is_remote(node_index)) return kMaximumPeerTimeout;
  return std::min(kMinimumPeerTimeout + topology_.node_count() * kTimeoutPerNode, kMaximumPeerTimeout);
}

bool PeerMonitor::is_tree_neighbour(uint32_t node_index) const {
  return (!topology_.is_root() && node_index == topology_.parent()) || topology_.find_child(node_index);
}

}  // namespace lockstep
