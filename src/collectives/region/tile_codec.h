#pragma once

#include "collectives/region/region_plan.h"
#include "collectives/transport/integer_packing.h"

namespace lockstep::collectives {

/// Moves tiles between patches and messages. A tile of whole packing blocks with one patch is accessed in
/// that patch. Any other passes through a contiguous buffer, so returned rows are valid until the next tile.
class TileCodec {
 public:
  explicit TileCodec(std::span<const NodeTile> tiles);

  /// Sets the address to which TileUse::offset is added.
  void set_base_address(std::byte* base) { base_ = base; }
  /// The private patches of the other ranks are neither read nor written.
  void set_active_rank_count(uint32_t rank_count) { active_rank_count_ = rank_count; }

  /// Returns the sum of this node's contributions, which the caller must not modify.
  StridedRows read_terms(const NodeTile& tile);
  /// Returns the same values in rows to which the caller may add.
  StridedRows begin_sum(const NodeTile& tile);
  /// Copies `sum` to the needed patches.
  void store_sum(const NodeTile& tile, const StridedRows& sum) const;

  /// Returns the end of the output.
  static std::byte* encode_tile(const NodeTile& tile, const StridedRows& values, std::byte* output);
  /// These remove the tile from the front of `input`, and return false if it is malformed.
  static bool add_terms(const NodeTile& tile, ByteSpan& input, const StridedRows& sum);
  bool decode_sum(const NodeTile& tile, ByteSpan& input);

 private:
  bool is_active(const TileUse& use) const { return use.owner_local_rank < active_rank_count_; }
  StridedRows get_patch_rows(const NodeTile& tile, const TileUse& use) const;
  StridedRows get_buffer_rows(const NodeTile& tile);
  StridedRows gather_terms(const NodeTile& tile);

  std::byte* base_ = nullptr;
  uint32_t active_rank_count_ = UINT32_MAX;
  std::vector<std::byte> buffer_;
};

}  // namespace lockstep::collectives
