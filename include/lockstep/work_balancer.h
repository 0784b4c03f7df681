// Divides the items of an iterative computation between the nodes that hold them. See docs/shared-work.md.
#pragma once

#include <array>
#include <vector>

#include "lockstep/shared_work.h"

namespace lockstep {

inline constexpr size_t kMaximumHolderCount = 4;

/// Items that the same nodes hold. Item IDs count through all groups in order, from 0.
struct WorkGroup {
  uint32_t item_count = 0;
  uint32_t holder_count = 1;
  /// Distinct nodes. The first is the group's home, which computes it while all nodes are equally loaded.
  std::array<uint32_t, kMaximumHolderCount> holders{};

  std::span<const uint32_t> get_holders() const { return {holders.data(), holder_count}; }
};

/// A node's mean times in recent rounds. It is zero if the node has no measurement, so a sum of 32-bit
/// integers in which one node writes each report collects them.
struct SpeedReport {
  float item_seconds = 0;      ///< What one more item adds to the node's round.
  float overhead_seconds = 0;  ///< The rest of a round, without waits for other nodes.
  float link_seconds = 0;      ///< The longest SumExchange::take_link_delay.
};

/// Stands for the missing report of a follower from which no other node needs anything.
inline constexpr SpeedReport kDetachableReport{.item_seconds = 0, .overhead_seconds = -1};

/// Selects each node's role and items so that all nodes finish a round together. It performs no I/O, and is
/// deterministic: nodes that apply the same reports have the same assignment.
class WorkBalancer {
 public:
  /// Every node starts as a relay with its home groups, except the `joining_nodes`, which start as followers,
  /// and the `detached_nodes`. Each of their groups that has items needs another holder.
  ///
  /// A follower gets no work while its report is missing. It is detached once more than
  /// `maximum_missed_report_count` in a row are, if the latest is kDetachableReport.
  WorkBalancer(std::span<const WorkGroup> groups, uint32_t node_count,
               uint32_t maximum_missed_report_count = UINT32_MAX,
               std::span<const uint32_t> joining_nodes = {}, std::span<const uint32_t> detached_nodes = {});

  /// Updates the roles and the assignment. `reports` has an element for each node.
  void apply_reports(std::span<const SpeedReport> reports);

  std::span<const WorkGroup> get_groups() const { return groups_; }
  /// Each group has a holder that is a relay or a leaf.
  std::span<const NodeRole> get_roles() const { return roles_; }
  /// Returns how many items of the group each of its holders computes. They take consecutive item IDs.
  std::array<uint32_t, kMaximumHolderCount> get_item_counts(size_t group_index) const;
  /// The pessimistic estimate on which the assignment is based. Zero before the first reports.
  SpeedReport get_expected_speed(uint32_t node_index) const;

 private:
  struct Node {
    std::vector<uint32_t> group_indices;
    double home_item_count = 0;
    double item_count = 0;  ///< The sum of its `shares_`.
    // Moving averages.
    double item_seconds = 0;
    double item_deviation_seconds = 0;
    double overhead_seconds = 0;
    double link_seconds = 0;
    double link_memory = 0;  ///< Above 1, it slows the decay of `link_seconds` by that factor.
    double latest_item_seconds = 0;
    double minimum_item_seconds = 0;   ///< Limits how fast a slow node's estimate recovers.
    uint32_t missed_report_count = 0;  ///< In a row, as a follower.
    bool is_detachable = false;

    double get_expected_item_seconds() const;
    double get_home_seconds() const {
      return overhead_seconds + home_item_count * get_expected_item_seconds();
    }
  };

  void update_estimates(std::span<const SpeedReport> reports);
  /// Returns the median time that a node would need for its home groups, or 0 without any estimate.
  double compute_typical_seconds() const;
  void select_roles(double typical_seconds);
  /// Returns each node's time for its home groups, relative to `typical_seconds`. A slow link adds to it.
  std::vector<double> compute_slowness(double typical_seconds) const;
  bool is_dispensable(uint32_t node_index, std::span<const double> slowness) const;
  /// Gives the group's items to the holders that would otherwise finish first.
  void balance_group(size_t group_index, double foreign_penalty_seconds);

  std::vector<WorkGroup> groups_;
  std::vector<std::array<double, kMaximumHolderCount>> shares_;  ///< The items of each group's holders.
  std::vector<Node> nodes_;
  std::vector<NodeRole> roles_;
  uint32_t maximum_missed_report_count_;
};

}  // namespace lockstep
