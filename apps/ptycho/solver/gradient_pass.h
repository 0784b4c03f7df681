// Sums the gradient terms of a node's frames, with work stealing between its ranks.
#pragma once

#include "ptycho/solver/node_memory.h"
#include "ptycho/solver/position_refinement.h"

namespace lockstep::ptycho {

/// A node has one computing rank for each core that it can use, and each has an accumulator. They are its
/// last ranks, so the rank that executes the region allreduce has the sums in its cache. See
/// journal/solver-round.md.
///
/// Every rank of the node calls accumulate_boundary_frames and then accumulate_interior_frames. The ranks
/// must synchronize before the next pass.
class GradientPass {
 public:
  /// Collective over the node. `state` must outlive the result.
  static Result<GradientPass> create(Communicator& communicator, const NodeState& state);

  /// When all ranks have returned, the state's `object_sums` are complete within `exchanged_patches`. With
  /// `refines_positions`, the pass also computes `next_corrections`.
  void accumulate_boundary_frames(const ProbeSums& probe_sums, bool refines_positions);
  /// When all ranks have returned, the other `object_sums` and `probe_sums` are complete too. It does not
  /// access the sums within `exchanged_patches`. If there are interior frames, the computing ranks wait for
  /// each other.
  void accumulate_interior_frames(const ProbeSums& probe_sums);

  bool is_computing_rank() const { return accumulator_index_ < accumulators_.size(); }
  bool has_interior_frames() const { return !interior_.frame_indices.empty(); }

 private:
  /// Accumulator 0 stands for the node's sums themselves, and is empty.
  struct Accumulator {
    std::span<bool> changed_tiles;  ///< Row-major, over the region's bounds.
    std::span<int32_t> object_sums;
    std::span<SumBlock> probe_sums;
  };

  /// Frames after which the accumulators are merged within `patches`.
  struct FrameGroup {
    std::vector<uint32_t> frame_indices;  ///< Empty unless this rank computes.
    std::vector<Rectangle> patches;
    size_t probe_merge_item_count = 0;  ///< Nonzero for the last group that has frames.
    /// For each accumulator, over the equal part of the frames that its rank processes first.
    std::span<WorkCounter> frame_counters;
    CompletionLatch* completion = nullptr;
    WorkCounter* merge_items = nullptr;
  };

  explicit GradientPass(const NodeState& state);

  void divide_frames();
  void accumulate_group(const FrameGroup& group, const ProbeSums& probe_sums);
  /// Returns the number of frames that this rank processed.
  size_t process_frames(const FrameGroup& group, const ProbeSums& probe_sums);
  /// Returns the frame's error.
  float process_frame(size_t frame_index, std::span<int32_t> object_sums, std::span<SumBlock> probe_sums);
  /// Leaves the frame's term of the probe's gradient in `shifted_modes_`.
  float process_shifted_frame(Position shift, FrameOperands operands, bool is_held_out);
  /// Returns the `changed_tiles` in row `row` of `tiles`.
  std::span<bool> get_changed_tiles(const Accumulator& accumulator, const Rectangle& tiles,
                                    int64_t row) const;
  void mark_changed(const Accumulator& accumulator, size_t frame_index) const;
  void merge_accumulators(const FrameGroup& group, const ProbeSums& probe_sums) const;
  void merge_patch(const Accumulator& accumulator, const Rectangle& patch) const;

  const NodeState* state_;
  std::unique_ptr<FrameKernel> kernel_;
  std::vector<Accumulator> accumulators_;
  size_t accumulator_index_ = 0;  ///< Of this rank.
  Rectangle node_tiles_;          ///< The region's bounds, in tiles.
  FrameGroup boundary_;
  FrameGroup interior_;
  CompletionLatch* finished_ranks_ = nullptr;
  SharedBuffer buffer_;
  uint64_t pass_index_ = 0;
  std::optional<PositionRefiner> position_refiner_;
  std::vector<ComplexBlock>
      shifted_modes_;  ///< Scratch memory for sub-pixel positions, like `shifted_terms_`.
  std::vector<SumBlock> shifted_terms_;
};

}  // namespace lockstep::ptycho
