// Sums the gradient terms of a node's frames, with work stealing between its ranks.
#pragma once

#include "ptycho/solver/rounds/frame_offloader.h"
#include "ptycho/solver/rounds/frame_processor.h"
#include "ptycho/solver/rounds/node_team.h"

namespace lockstep::ptycho {

/// The node's sums to which a pass adds.
struct PassSums {
  std::span<int32_t> object_sums;
  std::span<SumBlock> probe_sums;
  int64_t* error = nullptr;  ///< A sum of results of quantize_error.
};

/// What a node did in a pass. Only its first rank gets exact values.
struct PassWork {
  size_t frame_count = 0;
  Duration busy_duration{};
  Duration wait_duration{};  ///< For the frames that neighbours offload.
};

/// An interior frame cannot reach the region's shared patches. Every other frame is exterior.
enum class FrameSelection { kAll, kExterior, kInterior };

/// The team's first rank adds to the node's sums, which it then sends from its cache. Each other rank has a
/// private accumulator. See journal/decisions/solver-round.md.
class GradientPass {
 public:
  /// Collective over the node. `communicator` and `state` must outlive the result.
  static Result<GradientPass> create(Communicator& communicator, const NodeState& state,
                                     const NodeTeam& team);

  /// Collective over `team`, whose ranks wait for each other after the frames. `sums.error` is complete when
  /// one rank returns, and the other sums when all have.
  Result<PassWork> accumulate_frames(NodeTeam& team, const PassOptions& options, const PassSums& sums,
                                     FrameSelection selection = FrameSelection::kAll);
  /// Whether a round should process its interior frames last, while it exchanges the shared patches.
  bool defers_interior_frames() const { return !is_interior_.empty(); }
  /// Collective over the teams of all nodes. Follows the last pass, also after an error.
  Status finish_passes() { return offloader_.finish_passes(); }

 private:
  struct Accumulator {
    std::span<bool> changed_tiles;  ///< Row-major, over the region's bounds.
    std::span<int32_t> object_sums;
    std::span<SumBlock> probe_sums;
  };

  GradientPass(Communicator& communicator, const NodeState& state);

  void find_interior_frames();
  std::span<const uint32_t> select_frames(FrameSelection selection);
  void process_frames(std::span<const uint32_t> frame_indices, PassSums sums);
  /// Runs on the first rank after each of its frames.
  void advance_communication();
  void offload_frames();
  /// Runs on the first rank after its last active frame.
  Status wait_for_offloaded_frames();
  void merge_accumulators(NodeTeam& team, const PassOptions& options, const PassSums& sums) const;
  /// Returns the `changed_tiles` in row `row` of `tiles`.
  std::span<bool> get_changed_tiles(const Accumulator& accumulator, const Rectangle& tiles,
                                    int64_t row) const;
  void mark_changed(const Accumulator& accumulator, size_t frame_index) const;
  void merge_patch(const Accumulator& accumulator, const Rectangle& patch, std::span<int32_t> sums) const;

  Communicator* communicator_;
  const NodeState* state_;
  std::optional<FrameProcessor> frame_processor_;  ///< Only on the team's ranks.
  std::vector<Accumulator> accumulators_;          ///< From local rank 1.
  /// For each rank of the team, over the equal part of the frames that it processes first.
  std::span<TicketCounter> frame_counters_;
  Rectangle node_tiles_;  ///< The region's bounds, in tiles.
  SharedBuffer buffer_;
  std::vector<uint64_t> first_tickets_;  ///< Of the next pass, for each of `frame_counters_`.
  FrameOffloader offloader_;
  std::vector<bool> is_interior_;  ///< For each held frame.
  std::vector<uint32_t> selected_frames_;

  // The state of the first rank.
  PassWork work_;
  TimePoint poll_time_;
  Duration frame_duration_{};  ///< The busy duration per frame of the previous pass.
  /// The frames that the rank processes before it offloads. 0 if it has done so, or will not in this pass.
  size_t offload_countdown_ = 0;
};

}  // namespace lockstep::ptycho
