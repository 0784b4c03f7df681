#include "worker/core/path_monitor.h"

namespace lockstep {
namespace {

using namespace std::chrono_literals;

// Each of these is 50 ms less than a number of ticks, because ticks are not exact.
constexpr Duration kProbeDelay = 450ms;
constexpr Duration kSlowPathThreshold = 1200ms;
constexpr Duration kCutTimeout = 2200ms;

/// The first packets of many nodes to new peers can take seconds.
constexpr Duration kMinimumFirstAnswerTimeout = 2s;
constexpr Duration kFirstAnswerTimeoutPerNode = 15ms;
constexpr uint32_t kShortFirstContactAttemptCount = 2;

}  // namespace

bool PathMonitor::is_remote(uint32_t node_index) const {
  return launch_.nodes(node_index).address().host() != launch_.nodes(launch_.node_index()).address().host();
}

void PathMonitor::await_answer(uint32_t node_index, Duration active_time) {
  if (is_remote(node_index)) wait_start_times_.emplace(node_index, active_time);
}

void PathMonitor::record_answer(uint32_t node_index, Duration active_time) {
  answered_nodes_.insert(node_index);
  const auto wait = wait_start_times_.extract(node_index);
  if (wait && active_time - wait.mapped() >= kSlowPathThreshold) record_slow_path();
}

std::vector<uint32_t> PathMonitor::select_paths_to_probe(Duration active_time) const {
  std::vector<uint32_t> node_indices;
  for (const auto& [node_index, start_time] : wait_start_times_) {
    if (!has_seen_slow_path_ && active_time - start_time >= kProbeDelay) node_indices.push_back(node_index);
  }
  return node_indices;
}

std::optional<uint32_t> PathMonitor::find_cut_path(Duration active_time) const {
  for (const auto& [node_index, start_time] : wait_start_times_) {
    if (!has_seen_slow_path_ && active_time - start_time >= get_timeout(node_index)) return node_index;
  }
  return std::nullopt;
}

bool PathMonitor::is_isolated(Duration active_time) const {
  std::set<std::string_view> silent_hosts;
  for (const auto& [node_index, start_time] : wait_start_times_) {
    if (active_time - start_time < kSlowPathThreshold) return false;
    silent_hosts.insert(launch_.nodes(node_index).address().host());
  }
  return silent_hosts.size() > 1;
}

bool PathMonitor::expects_slow_first_contact() const {
  return has_seen_slow_path_ || launch_.attempt_number() > kShortFirstContactAttemptCount;
}

Duration PathMonitor::get_timeout(uint32_t node_index) const {
  if (answered_nodes_.contains(node_index)) return kCutTimeout;
  if (expects_slow_first_contact()) return Duration::max();
  return kMinimumFirstAnswerTimeout + launch_.nodes_size() * kFirstAnswerTimeoutPerNode;
}

}  // namespace lockstep
