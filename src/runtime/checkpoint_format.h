// The sections of a checkpoint (docs/formats/checkpoint.md).
#pragma once

#include <optional>

#include "runtime/tile_grid.h"

namespace lockstep {

inline constexpr uint64_t kCheckpointHeaderKey = 0;

/// The content of the section kCheckpointHeaderKey.
struct CheckpointHeader {
  /// Of the attempt that saved the checkpoint. Version 1 lacks it; all its attempts have one rank count.
  std::optional<uint32_t> rank_count;
  ByteSpan shared_state;
  std::vector<TileGrid> grids;
};

/// Returns the bytes that precede the shared state.
std::string encode_checkpoint_header(uint32_t rank_count, std::span<const TileGrid> grids);
/// The result's shared_state points into `content`.
Result<CheckpointHeader> decode_checkpoint_header(ByteSpan content);

inline uint64_t get_rank_state_key(uint32_t rank) { return uint64_t{1} + rank; }
inline uint64_t get_annotation_key(uint32_t rank) { return (uint64_t{1} << 48) + rank; }

/// Returns the key of tile 0 of grids[array_index]. The array's other tiles follow it.
uint64_t get_first_tile_key(uint32_t rank_count, std::span<const TileGrid> grids, size_t array_index);

}  // namespace lockstep
