// The state that Gang::save_checkpoint stores.
#pragma once

#include <optional>
#include <vector>

#include "lockstep/rectangle.h"
#include "lockstep/types.h"

namespace lockstep {

/// A rank's memory for one rectangle of a global array.
struct ArrayPatch {
  Rectangle rectangle;
  void* data = nullptr;  ///< The element at (rectangle.row, rectangle.column).
  size_t row_stride_bytes = 0;
};

/// A global array of which each rank holds some tiles. The lowest rank that holds a tile stores it.
struct RegionArray {
  int64_t row_count = 0;
  int64_t column_count = 0;
  int64_t tile_size = 32;  ///< The side of a square tile, in elements.
  ByteSpan fill_value;     ///< One element: the value of the tiles that no rank holds.
  /// Each side of a patch lies on the tile grid or on the array's edge. Elements outside are ignored.
  std::vector<ArrayPatch> patches;
  /// If it is set, each rank stores all tiles of its patches, which may change with every checkpoint and need
  /// no collective. It is their total over all ranks, and a commit with another number of distinct tiles
  /// fails.
  std::optional<uint64_t> stored_tile_count;
};

inline constexpr uint32_t kMaximumPendingCheckpointCount = 4;

struct CheckpointState {
  ByteSpan shared_state;  ///< Only the copy of `shared_state_rank` is stored.
  ByteSpan rank_state;
  std::vector<RegionArray> arrays;  ///< Equal on all ranks, except for the patches.
  /// Tile owners are computed once. When any rank's rectangles change, every rank must pass a new value.
  uint64_t layout_version = 0;
  /// How many checkpoints, including this one, may be unacknowledged when save_checkpoint returns: from 1 to
  /// kMaximumPendingCheckpointCount. They commit in order, and each holds a copy of the state until then.
  uint32_t maximum_pending_count = 1;
  /// For each input, how many of its batches the state includes. Equal on all ranks. Missing elements are 0.
  std::vector<uint64_t> consumed_batch_counts;
  uint32_t shared_state_rank = 0;  ///< Equal on all ranks, and not idle in run_on_first_ranks.
};

}  // namespace lockstep
