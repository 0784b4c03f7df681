// Finds a machine that computes wrong values. See docs/cross-checks.md.
#pragma once

#include "ptycho/solver/rounds/frame_checks.h"
#include "ptycho/solver/rounds/round_sums.h"

namespace lockstep::ptycho {

using NodePair = std::pair<uint32_t, uint32_t>;

/// Returns a node that disagrees with several others, each of which disagrees with fewer.
std::optional<uint32_t> find_outvoted_node(std::span<const NodePair> disagreeing_pairs);

/// Selects the frames that a node checks, and collects its hashes in a table. The sum of all nodes' tables
/// shows which nodes disagree. Runs on each node's first rank, for one run of the rounds.
class CrossChecks {
 public:
  /// `state` must outlive this object.
  CrossChecks(const Communicator& communicator, const NodeState& state);

  /// Returns the held frames to check in `round`. All holders that work select the same ones. If there are
  /// fewer than three, each lists the frame twice.
  std::vector<uint32_t> select_frames(uint32_t round, std::span<const NodeRole> roles);
  /// Takes the results for the latest select_frames. Two of one frame that differ prove this node defective.
  std::optional<Defect> record_checks(std::span<const FrameChecks::Check> checks);

  /// Returns the table of the checks since the previous call, with a hash of the current probe.
  std::vector<int32_t> take_table();
  /// `table` is the sum of the tables of the nodes that add terms with `roles`, taken before `end_round`.
  std::optional<Defect> find_defect(std::span<const int32_t> table, std::span<const NodeRole> roles,
                                    uint32_t end_round) const;

 private:
  struct HeldGroup {
    uint32_t group_index = 0;
    std::vector<uint32_t> frame_indices;  ///< By ascending item ID.
  };
  struct Selection {
    std::vector<uint32_t> other_holders;
    bool is_repeated = false;
  };

  const NodeState* state_;
  uint32_t node_index_;
  uint32_t node_count_;
  std::vector<HeldGroup> groups_;
  std::vector<NodePair> pairs_;  ///< All that hold a common frame, ascending.
  /// For each pair, the hashes of its first node minus those of its second.
  std::vector<uint32_t> differences_;
  uint32_t round_ = 0;
  std::vector<Selection> selections_;
};

}  // namespace lockstep::ptycho
