#pragma once

#include "collectives/shared_work/count_grid.h"
#include "collectives/shared_work/pending_sum.h"
#include "collectives/shared_work/region_layout.h"
#include "collectives/shared_work/tile_operations.h"

namespace lockstep::collectives {

/// What the region sums of an exchange share.
struct RegionWorkspace {
  TilePacker packer;
  CountGrid<int32_t> item_counts;
  std::vector<ScratchBuffer> unused_buffers;  ///< The last one is the most likely to be in the cache.
};

/// Sends terms to the owners of their cells, and sums the cells that this node owns. A tile is complete when
/// the item counts of its terms add up to its own.
class RegionSum final : public PendingSum {
 public:
  /// The referenced arguments outlive this object.
  RegionSum(SumDescription description, const RegionLayout& layout, Outbox& outbox,
            RegionWorkspace& workspace, const ArrayPatch& sums);
  ~RegionSum() override;

  Status begin_sum() override;
  Status add_terms(const ArrayPatch& terms, std::span<const Rectangle> item_areas);
  Status handle_record(const Record& record) override;
  bool is_complete() const override { return incomplete_part_count_ == 0; }
  NodeTransport::Wait describe_wait() const override;

 private:
  /// Precedes each tile in a record of terms.
  struct TileTerms {
    uint32_t index;  ///< In Cell::tiles.
    int32_t item_count;
  };

  /// For one of RegionLayout::cells.
  struct CellState {
    uint32_t owner = 0;
    bool is_complete = false;
    std::vector<TileTerms> new_terms;  ///< Only in add_terms.

    // Only on the owner.
    size_t incomplete_tile_count = 0;
    std::vector<int32_t> missing_item_counts;   ///< For each tile.
    std::vector<uint32_t> missing_tile_counts;  ///< For each user.
    std::vector<ByteSpan> packed_sums;          ///< For each complete tile.
    ScratchBuffer buffer;                       ///< The sums of all tiles, and then `packed_sums`.
    std::byte* packed_end = nullptr;
  };

  Status check_patch(std::string_view name, const ArrayPatch& patch, const Rectangle& tiles) const;
  size_t get_tile_size_bytes() const { return layout_.tile_size() * layout_.tile_size() * sizeof(int32_t); }
  void begin_owned_cell(const Cell& cell, CellState& state);

  /// Fills `workspace_.item_counts`, and returns the tiles that it spans.
  Result<Rectangle> count_items(std::span<const Rectangle> item_areas);
  Status add_tile_row(const ArrayPatch& terms, const Rectangle& tiles, int32_t row);
  void send_terms(size_t cell_index, const ArrayPatch& terms);

  /// On the owner. Calls `add_values(rows, mode)`, which returns whether it succeeded.
  template <typename AddValues>
  Status accumulate_tile(size_t cell_index, TileTerms terms, uint32_t sender, AddValues add_values);
  void complete_tile(size_t cell_index, uint32_t index, const StridedRows& sum);
  void send_result(size_t cell_index, const Cell::User& user);
  Status receive_result(size_t cell_index, const Record& record);
  Status make_count_error(TilePosition position, int32_t expected_count, uint32_t sender) const;

  const RegionLayout& layout_;
  Outbox& outbox_;
  RegionWorkspace& workspace_;
  ArrayPatch sums_;
  std::vector<CellState> cells_;
  std::vector<int32_t> missing_private_counts_;
  size_t incomplete_part_count_;  ///< Cells and private tiles.
};

}  // namespace lockstep::collectives
