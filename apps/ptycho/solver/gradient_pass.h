// Sums the gradient terms of a node's frames, with work stealing between its ranks.
#pragma once

#include "ptycho/solver/node_memory.h"
#include "ptycho/solver/position_refinement.h"

namespace lockstep::ptycho {

enum class FrameUsage {
  kAll,      ///< Every frame adds to the gradients and to the error.
  kHoldOut,  ///< A fixed quarter of the frames adds only to the error, and the others only to the gradients.
};

/// A rank needs an accumulator to process frames, and the node has only as many as are worth merging: at most
/// one per core. They go to the ranks that arrive first. See journal/solver-round.md.
class GradientPass {
 public:
  /// Collective over the node. `state` must outlive the result.
  static Result<GradientPass> create(Communicator& communicator, const NodeState& state);

  /// Every rank of the node calls it. When all have returned, the terms of every frame have been added to
  /// the state's `object_sums` and to `probe_sums`. The ranks must synchronize between two calls.
  /// With `refines_positions`, it also computes `next_corrections`.
  void accumulate_frames(const ProbeSums& probe_sums, bool refines_positions);

  void set_frame_usage(FrameUsage usage) { frame_usage_ = usage; }

 private:
  /// The object columns that an accumulator has changed in one row of tiles.
  struct ColumnRange {
    int64_t begin;
    int64_t end;
  };

  /// Accumulator 0 stands for the node's sums themselves, and has only `frame_counter`.
  struct Accumulator {
    WorkCounter* frame_counter = nullptr;  ///< Over the equal part of the frames that it processes first.
    uint64_t* used_pass_count = nullptr;   ///< The index + 1 of the last pass in which it got a frame.
    std::span<ColumnRange> changed_columns;
    std::span<int32_t> object_sums;
    std::span<SumBlock> probe_sums;
  };

  struct Counters {
    WorkCounter accumulators;
    CompletionLatch frames;
    WorkCounter merge_items;
  };

  explicit GradientPass(const NodeState& state);

  /// Returns the number of frames that this rank processed.
  size_t process_frames(size_t accumulator_index, const ProbeSums& probe_sums);
  /// Returns the frame's error.
  float process_frame(size_t frame_index, std::span<int32_t> object_sums, std::span<SumBlock> probe_sums);
  /// Leaves the frame's term of the probe's gradient in `shifted_modes_`.
  float process_shifted_frame(Position shift, FrameOperands operands);
  void mark_changed(const Accumulator& accumulator, size_t frame_index) const;
  void merge_accumulators(const ProbeSums& probe_sums) const;
  void merge_patch(const Accumulator& accumulator, const Rectangle& patch) const;

  const NodeState* state_;
  std::unique_ptr<FrameKernel> kernel_;
  std::vector<Accumulator> accumulators_;
  Counters* counters_ = nullptr;
  SharedBuffer buffer_;
  uint64_t pass_index_ = 0;
  std::optional<PositionRefiner> position_refiner_;
  FrameUsage frame_usage_ = FrameUsage::kAll;
  std::vector<ComplexBlock>
      shifted_modes_;  ///< Scratch memory for sub-pixel positions, like `shifted_terms_`.
  std::vector<SumBlock> shifted_terms_;
};

}  // namespace lockstep::ptycho
