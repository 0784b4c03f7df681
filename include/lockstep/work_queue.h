// One node's items in each round of an iterative computation. See docs/shared-work.md.
#pragma once

#include <map>

#include "lockstep/work_balancer.h"

namespace lockstep {

/// How far this node has come with the items of the current round.
struct WorkProgress {
  size_t completed_count = 0;
  size_t remaining_count = 0;
  /// The wall time inside the completed items, divided by the number of threads that compute items.
  Duration item_duration{};
};

/// Items of one round, as indices into the node's held items.
struct ItemBatch {
  uint64_t round = 0;
  std::vector<uint32_t> item_indices;
};

/// Values of equal size that other nodes computed for some of this node's held items.
struct ItemValues {
  std::vector<uint32_t> item_indices;
  std::vector<std::byte> bytes;
};

/// Equal on all nodes.
struct WorkOptions {
  /// Whether a round starts without the sums of the previous one. A node may then be later before it hands
  /// off items.
  bool has_delayed_sums = true;
  /// See WorkBalancer. By default no node is detached.
  uint32_t maximum_missed_report_count = UINT32_MAX;
  /// A follower's report is missing while it lags by two reports or, if nodes are detached, by more rounds
  /// than this.
  uint32_t maximum_lag_round_count = UINT32_MAX;
  /// The others need nothing more from a follower that has started the round this many after its last one
  /// with terms. It is not detached earlier.
  uint32_t pending_round_count = 1;
  // See WorkBalancer.
  std::vector<uint32_t> joining_nodes;
  std::vector<uint32_t> detached_nodes;
};

/// Gives each item of a round to exactly one node. The nodes start with the assignment of a WorkBalancer. A
/// node that is late hands items to their other holders with one message, which nobody answers or awaits.
///
/// It performs no I/O. Post each result of take_messages to its node, and pass what arrives to
/// handle_message. Messages between two nodes must keep their order.
class WorkQueue {
 public:
  /// `groups` is equal on all nodes. `item_ids` lists the items of this node's groups in any order, and an
  /// item index is an index into it.
  WorkQueue(std::span<const WorkGroup> groups, uint32_t node_count, uint32_t node_index,
            std::span<const uint32_t> item_ids, const WorkOptions& options = {});

  /// Returns whether any group of the gang has several holders. Otherwise no role or assignment ever changes.
  bool has_shared_groups() const { return has_shared_groups_; }
  std::span<const NodeRole> get_roles() const { return balancer_.get_roles(); }
  SpeedReport get_expected_speed(uint32_t node_index) const {
    return balancer_.get_expected_speed(node_index);
  }
  /// The ascending indices of the items that the latest reports assign to this node.
  std::span<const uint32_t> get_assigned_items() const { return assigned_items_; }

  /// Returns the ascending indices of this node's items: the assigned ones, and those that it has received.
  /// The rounds ascend, and all nodes start a round after the same calls of apply_reports.
  std::vector<uint32_t> start_round(uint64_t round, TimePoint now);
  /// Call it often during the round's items. Returns whether this node is late enough for hand_off_items.
  bool update_progress(const WorkProgress& progress, TimePoint now);
  /// Removes from the uncomputed `item_indices` of the current round those that other nodes will compute.
  /// This node also has `other_item_count` items to compute, which it keeps.
  void hand_off_items(std::vector<uint32_t>& item_indices, size_t other_item_count, TimePoint now);
  /// Tells the other holders that this node has computed its items of the round, and waits.
  void announce_idle(TimePoint now);
  /// Returns the earliest round for which this node has received items, unless it has not started it.
  /// This node must compute them, also if it has finished its own items of that round or started a later one.
  std::optional<uint64_t> get_received_round() const;
  /// Requires a get_received_round, whose items it removes.
  ItemBatch take_received_items();

  /// Keeps a node attached until it has started `round`, if it owes more than
  /// WorkOptions::pending_round_count covers. All nodes call it in the same round.
  void postpone_detachment(uint32_t node_index, uint64_t round);

  /// Measures this node's speed, also from items whose terms it discards.
  void record_items(size_t item_count, Duration item_duration);
  /// Records a round's time outside its items and its waits for other nodes.
  void record_overhead(Duration duration);
  /// Records a wait without polls, as for a checkpoint's commit. It is not this node's overhead, although it
  /// is part of the next record_overhead, and not its link's delay.
  void record_blocked_time(Duration duration);
  /// Records a result of SumExchange::take_link_delay, before write_reports.
  void record_link_delay(Duration delay);
  /// Writes this node's part of the zeroed `reports`, which has an element for each node. All nodes call it
  /// equally often, and sum `reports` with `roles`. A follower's report arrives through another node.
  void write_reports(std::span<const NodeRole> roles, std::span<SpeedReport> reports);
  /// Applies the summed `reports`, between two rounds. Before the first, they may be the speeds that an
  /// earlier attempt expected.
  void apply_reports(std::span<const SpeedReport> reports);

  /// Sends `bytes`, which has a value for each item of `batch`, to the items' other holders.
  void publish_values(const ItemBatch& batch, ByteSpan bytes);
  /// Returns whether some node has published a value of `round` for each held item.
  bool has_all_values(uint64_t round) const;
  /// Removes the values of `round`, and returns those of the other nodes.
  ItemValues take_values(uint64_t round);

  /// Returns kInvalidArgument if `message` is not from a WorkQueue with the same groups.
  Status handle_message(const NodeMessage& message, TimePoint now);
  /// Removes the outgoing messages, whose `node_index` is their destination.
  std::vector<NodeMessage> take_messages() { return std::exchange(messages_, {}); }

 private:
  struct HeldItem {
    uint32_t id = 0;
    uint32_t group_index = 0;
  };
  /// What another holder of this node's groups last told it.
  struct Peer {
    std::optional<uint64_t> round;
    TimePoint finish_time;  ///< Of that round's items, on this node's clock.
    double round_seconds = 0;
    double item_seconds = 0;
    SpeedReport follower_report;
    uint64_t follower_report_number = 0;
    uint64_t follower_round = 0;    ///< The latest that it has started as a follower.
    uint64_t detachable_round = 0;  ///< From this `follower_round`, it may be detached.
  };
  struct RoundValues {
    size_t item_count = 0;  ///< Including this node's.
    ItemValues received;
  };
  struct Measurement {
    size_t item_count = 0;
    Duration item_duration{};
    size_t round_count = 0;
    Duration overhead{};
    Duration link_delay{};
    Duration blocked_time{};
  };
  /// Fractions of a round.
  struct Thresholds {
    double handoff_lead;  ///< A node hands items to a holder that will finish this much earlier.
    double
        announced_change;  ///< A node tells its peers again when it will finish if that changes by this much.
    double handoff_interval;  ///< Between two handoffs, and the least work that is worth one.
  };

  void list_assigned_items();
  bool detaches_nodes() const { return options_.maximum_missed_report_count != UINT32_MAX; }
  void announce_progress(TimePoint now);
  /// Returns when `peer` finishes the current round's items, unless it cannot take any.
  std::optional<TimePoint> estimate_finish_time(uint32_t node_index, const Peer& peer, TimePoint now) const;
  Duration get_round_fraction(double fraction) const;
  /// Returns the node that adds the report of the follower `node_index` to a sum with `roles`.
  std::optional<uint32_t> find_reporter(uint32_t node_index, std::span<const NodeRole> roles) const;
  Result<std::vector<uint32_t>> find_item_indices(ByteSpan item_ids) const;

  WorkBalancer balancer_;
  uint32_t node_index_;
  WorkOptions options_;
  Thresholds thresholds_;
  bool has_shared_groups_ = false;
  std::vector<uint32_t> first_item_ids_;  ///< Of each group.
  std::vector<HeldItem> items_;
  std::vector<std::pair<uint32_t, uint32_t>> indices_by_id_;
  std::vector<uint32_t> assigned_items_;
  std::map<uint32_t, Peer> peers_;

  std::optional<uint64_t> round_;
  double recent_item_seconds_ = 0;  ///< A moving average over the rounds, like `recent_overhead_seconds_`.
  double recent_overhead_seconds_ = 0;
  double item_seconds_ = 0;  ///< Expected for the rest of the round.
  bool is_idle_ = true;
  TimePoint finish_time_;
  TimePoint announced_finish_time_;
  TimePoint next_handoff_time_;

  Measurement round_measurement_;
  Measurement report_measurement_;
  Duration round_blocked_time_{};
  Duration reported_blocked_time_{};  ///< Of the previous report.
  uint64_t report_number_ = 0;
  std::map<uint64_t, std::vector<uint32_t>> received_items_;
  std::map<uint64_t, RoundValues> values_;
  std::vector<NodeMessage> messages_;
};

}  // namespace lockstep
