// Reads and screens one block of frames at a time, from a sealed or an open input.
#pragma once

#include "ptycho/records/parameters.h"
#include "ptycho/solver/input/rank_input.h"
#include "ptycho/solver/live/batch_index.h"
#include "ptycho/solver/screening/screening_context.h"

namespace lockstep::ptycho {

/// Returns `position` with so few bits that adding and subtracting origins is exact. A frame then has the
/// same object position in each of its windows.
Position round_input_position(Position position);

/// Over all ranks.
struct BlockCounts {
  uint64_t used_count = 0;
  uint64_t rejected_count = 0;
  uint64_t duplicate_count = 0;
  uint64_t outlier_count = 0;  ///< Of the rejected frames.

  void add_counts(const BlockCounts& other) {
    used_count += other.used_count;
    rejected_count += other.rejected_count;
    duplicate_count += other.duplicate_count;
    outlier_count += other.outlier_count;
  }
};

/// One rank's part of a screened block.
struct LoadedBlock {
  FrameBlock block;
  BlockCounts counts;
  RankInput input;
  ExcludedPixels excluded_pixels;
  ScreeningContext preceding_context;  ///< With which it was screened.
};

/// Collective over the node. Writes the rejections, duplicates, excluded pixels and the beam centre of
/// `loaded`.
Status write_unused_frames(Gang& gang, const LoadedBlock& loaded);

/// Every rank has one, and calls the same methods. A block stays on the workers' disks until it is read.
class BlockReader {
 public:
  /// Starts at the restored batch.
  BlockReader(Gang& gang, const SolverParameters& parameters, FrameShape frame_shape,
              uint64_t planned_frame_count);

  /// Waits until the block of `frame_count` frames from `begin` is complete, or the input is sealed.
  Result<FrameBlock> wait_for_block(uint64_t begin, uint64_t frame_count);
  /// Collective. Follows wait_for_block. Earlier frames that have arrived since the previous call are
  /// rejected as late.
  Result<LoadedBlock> load_block(FrameBlock block);
  /// Collective. Loads the `block` of an earlier attempt again, whose get_batch_count was `batch_count` then.
  Result<LoadedBlock> reload_block(FrameBlock block, uint64_t batch_count, ScreeningContext context);
  /// Precedes a return to the scan's first block.
  void forget_neighbours() { context_.used_frames.clear(); }
  const ScreeningContext& get_screening_context() const { return context_; }

  uint64_t get_batch_count() const { return index_.get_batch_count(); }
  /// Promises to load no frame before `frame_index` again. Returns CheckpointState::consumed_batch_counts.
  std::vector<uint64_t> release_frames(uint64_t frame_index);

 private:
  Status receive_batch();
  Result<RankInput> read_records(FrameBlock block);

  Gang* gang_;
  ScreeningOptions screening_;
  ScreeningContext context_;
  FrameShape frame_shape_;
  uint64_t planned_frame_count_;
  bool is_batched_;
  BatchIndex index_;
  bool is_sealed_ = false;
  uint64_t read_batch_count_ = 0;  ///< At the latest read.
};

}  // namespace lockstep::ptycho
