#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "lockstep/types.h"
#include "proto/worker.pb.h"

namespace lockstep {

/// Distinguishes a cut network path from a slow peer or connection: only the former answers no probe. It can
/// therefore use a short timeout in a gang of any size. All times are those of an ActiveClock.
class PathMonitor {
 public:
  /// `launch` outlives the monitor.
  explicit PathMonitor(const proto::LaunchGang& launch) : launch_(launch) {}

  /// Whether the node has another host address. Only then is there a path that can be cut.
  bool is_remote(uint32_t node_index) const;

  /// Has no effect while an earlier wait for the node lasts.
  void await_answer(uint32_t node_index, Duration active_time);
  /// A message, a connection or the answer to a probe has arrived from the node.
  void record_answer(uint32_t node_index, Duration active_time);

  std::vector<uint32_t> select_paths_to_probe(Duration active_time) const;
  std::optional<uint32_t> find_cut_path(Duration active_time) const;
  /// Whether the paths to several hosts are silent and no other answers, so that this node is the suspect.
  bool is_isolated(Duration active_time) const;

  /// Whether a path of this attempt has recovered after several unanswered probes. On such a network,
  /// unanswered probes do not show a cut, and find_cut_path finds none.
  bool has_seen_slow_path() const { return has_seen_slow_path_; }
  void record_slow_path() { has_seen_slow_path_ = true; }
  /// Whether earlier attempts may have failed because the first packet to a new peer is slow.
  bool expects_slow_first_contact() const;

 private:
  Duration get_timeout(uint32_t node_index) const;

  const proto::LaunchGang& launch_;
  std::map<uint32_t, Duration> wait_start_times_;
  std::set<uint32_t> answered_nodes_;
  bool has_seen_slow_path_ = false;
};

}  // namespace lockstep
