#include "collectives/shared_work/region_sum.h"

#include "collectives/topology.h"

namespace lockstep::collectives {

RegionSum::RegionSum(SumDescription description, const RegionLayout& layout, Outbox& outbox,
                     RegionWorkspace& workspace, const ArrayPatch& sums)
    : PendingSum(std::move(description)),
      layout_(layout),
      outbox_(outbox),
      workspace_(workspace),
      sums_(sums),
      cells_(layout.cells().size()),
      missing_private_counts_(layout.private_item_counts().begin(), layout.private_item_counts().end()),
      incomplete_part_count_(cells_.size() + missing_private_counts_.size()) {}

RegionSum::~RegionSum() {
  for (CellState& state : cells_) {
    if (state.buffer.data()) workspace_.unused_buffers.push_back(std::move(state.buffer));
  }
}

Status RegionSum::check_patch(std::string_view name, const ArrayPatch& patch, const Rectangle& tiles) const {
  if (tiles.is_empty()) return {};
  const Rectangle area = layout_.get_elements(tiles);
  if (!patch.data || area.intersect(patch.rectangle) != area) {
    return make_error(ErrorCode::kInvalidArgument, "{} does not contain the {} x {} elements at ({}, {})",
                      name, area.row_count, area.column_count, area.row, area.column);
  }
  const size_t row_size_bytes = area.column_count * sizeof(int32_t);
  if (patch.row_stride_bytes % sizeof(int32_t) == 0 &&
      (area.row_count == 1 || patch.row_stride_bytes >= row_size_bytes))
    return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "row_stride_bytes of {} is {}, expected a multiple of 4 from {}", name,
                    patch.row_stride_bytes, row_size_bytes);
}

Status RegionSum::begin_sum() {
  LOCKSTEP_RETURN_IF_ERROR(check_patch("sums", sums_, layout_.get_own_tiles()));
  const uint32_t node_index = description().node_index;
  bool has_holders = missing_private_counts_.empty() || adds_terms(description().get_role(node_index));
  for (size_t index = 0; index < cells_.size(); ++index) {
    const std::optional<uint32_t> owner = select_owner(layout_.cells()[index], *description().roles);
    has_holders &= owner.has_value();
    cells_[index].owner = owner.value_or(0);
    if (owner == node_index) begin_owned_cell(layout_.cells()[index], cells_[index]);
  }
  if (has_holders) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the area of node {} has a tile with items that no relay or leaf holds", node_index);
}

void RegionSum::begin_owned_cell(const Cell& cell, CellState& state) {
  state.incomplete_tile_count = cell.tiles.size();
  state.missing_item_counts = cell.item_counts;
  for (const Cell::User& user : cell.users) state.missing_tile_counts.push_back(user.tile_count);
  state.packed_sums.resize(cell.tiles.size());
  if (!workspace_.unused_buffers.empty()) {
    state.buffer = std::move(workspace_.unused_buffers.back());
    workspace_.unused_buffers.pop_back();
  }
  const size_t size_bytes = cell.tiles.size() * get_tile_size_bytes();
  state.packed_end =
      state.buffer.reserve_bytes(size_bytes + get_maximum_packed_size(size_bytes)) + size_bytes;
}

Result<Rectangle> RegionSum::count_items(std::span<const Rectangle> item_areas) {
  const Rectangle& own_tiles = layout_.get_own_tiles();
  std::vector<Rectangle> item_tiles;
  item_tiles.reserve(item_areas.size());
  Rectangle bounds;
  for (const Rectangle& area : item_areas) {
    const Rectangle tiles = layout_.get_touched_tiles(area);
    if (tiles.is_empty()) continue;
    if (tiles.intersect(own_tiles) != tiles) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the item of {} x {} elements at ({}, {}) is not inside the area of node {}",
                        area.row_count, area.column_count, area.row, area.column, description().node_index);
    }
    bounds = enclose_rectangles(bounds, tiles);
    item_tiles.push_back(tiles);
  }
  workspace_.item_counts.reset(bounds);
  for (const Rectangle& tiles : item_tiles) workspace_.item_counts.mark_rectangle(tiles);
  workspace_.item_counts.accumulate_values();
  return bounds;
}

Status RegionSum::add_terms(const ArrayPatch& terms, std::span<const Rectangle> item_areas) {
  const uint32_t node_index = description().node_index;
  if (!adds_terms(description().get_role(node_index)))
    return make_error(ErrorCode::kInvalidArgument, "node {} added terms, but is not a relay or a leaf",
                      node_index);
  LOCKSTEP_ASSIGN_OR_RETURN(const Rectangle tiles, count_items(item_areas));
  LOCKSTEP_RETURN_IF_ERROR(check_patch("terms", terms, tiles));
  for (auto row = static_cast<int32_t>(tiles.row); row < tiles.end_row(); ++row)
    LOCKSTEP_RETURN_IF_ERROR(add_tile_row(terms, tiles, row));
  for (size_t cell_index = 0; cell_index < cells_.size(); ++cell_index) {
    if (cells_[cell_index].owner != node_index) send_terms(cell_index, terms);
  }
  for (size_t cell_index = 0; cell_index < cells_.size(); ++cell_index) {
    for (const TileTerms& tile : std::exchange(cells_[cell_index].new_terms, {})) {
      const Rectangle area = layout_.get_elements(layout_.cells()[cell_index].tiles[tile.index]);
      LOCKSTEP_RETURN_IF_ERROR(
          accumulate_tile(cell_index, tile, node_index, [&](const StridedRows& sum, UnpackMode mode) {
            move_rows(get_patch_rows(terms, area), sum, mode);
            return true;
          }));
    }
  }
  return {};
}

// Lists the shared tiles in `new_terms`. Consecutive private tiles move together, which gives longer rows.
Status RegionSum::add_tile_row(const ArrayPatch& terms, const Rectangle& tiles, int32_t row) {
  Rectangle run{row, tiles.column, 1, 0};
  UnpackMode run_mode = UnpackMode::kReplace;
  const auto move_run = [&] {
    const Rectangle area = layout_.get_elements(run);
    if (area.is_empty()) return;
    const StridedRows source = get_patch_rows(terms, area);
    const StridedRows destination = get_patch_rows(sums_, area);
    if (source.data != destination.data) move_rows(source, destination, run_mode);
  };
  for (auto column = static_cast<int32_t>(tiles.column); column < tiles.end_column(); ++column) {
    const int32_t item_count = workspace_.item_counts.at(row, column);
    if (item_count == 0) continue;
    const auto [cell_index, index] = layout_.get_area_tile({row, column});
    if (cell_index == RegionLayout::kUnusedTile)
      return make_count_error({row, column}, 0, description().node_index);
    if (cell_index != RegionLayout::kPrivateTile) {
      cells_[cell_index].new_terms.push_back({index, item_count});
      continue;
    }
    int32_t& missing_count = missing_private_counts_[index];
    const int32_t expected_count = layout_.private_item_counts()[index];
    if (item_count > missing_count)
      return make_count_error({row, column}, expected_count, description().node_index);
    const UnpackMode mode = missing_count == expected_count ? UnpackMode::kReplace : UnpackMode::kAdd;
    missing_count -= item_count;
    if (missing_count == 0) --incomplete_part_count_;
    if (column != run.end_column() || mode != run_mode) {
      move_run();
      run = {row, column, 1, 0};
      run_mode = mode;
    }
    ++run.column_count;
  }
  move_run();
  return {};
}

void RegionSum::send_terms(size_t cell_index, const ArrayPatch& terms) {
  const Cell& cell = layout_.cells()[cell_index];
  CellState& state = cells_[cell_index];
  if (state.new_terms.empty()) return;
  std::byte* output = outbox_.begin_record(
      state.new_terms.size() * (sizeof(TileTerms) + get_maximum_packed_size(get_tile_size_bytes())));
  for (const TileTerms& tile : state.new_terms) {
    std::memcpy(output, &tile, sizeof(tile));
    output = workspace_.packer.pack_and_clear_tile(
        get_patch_rows(terms, layout_.get_elements(cell.tiles[tile.index])), output + sizeof(tile));
  }
  state.new_terms.clear();
  outbox_.send_terms(
      state.owner, outbox_.finish_record(description().make_header(RecordKind::kTerms, cell.index), output));
}

Status RegionSum::handle_record(const Record& record) {
  const std::span<const Cell> cells = layout_.cells();
  const size_t cell_index = std::ranges::find(cells, record.header.part_index, &Cell::index) - cells.begin();
  const bool is_result = record.header.kind == RecordKind::kResult;
  if (cell_index == cells.size() ||
      cells_[cell_index].owner != (is_result ? record.node_index : description().node_index))
    return make_malformed_record_error(record.node_index);
  if (is_result) return receive_result(cell_index, record);
  for (ByteSpan input = record.get_payload(); !input.empty();) {
    TileTerms tile{};
    if (input.size() < sizeof(tile)) return make_malformed_record_error(record.node_index);
    std::memcpy(&tile, input.data(), sizeof(tile));
    input = input.subspan(sizeof(tile));
    if (tile.index >= cells[cell_index].tiles.size() || tile.item_count <= 0)
      return make_malformed_record_error(record.node_index);
    LOCKSTEP_RETURN_IF_ERROR(
        accumulate_tile(cell_index, tile, record.node_index, [&](const StridedRows& sum, UnpackMode mode) {
          return workspace_.packer.unpack_tile(input, sum, mode);
        }));
  }
  return {};
}

template <typename AddValues>
Status RegionSum::accumulate_tile(size_t cell_index, TileTerms terms, uint32_t sender, AddValues add_values) {
  const Cell& cell = layout_.cells()[cell_index];
  CellState& state = cells_[cell_index];
  int32_t& missing_count = state.missing_item_counts[terms.index];
  const int32_t expected_count = cell.item_counts[terms.index];
  if (terms.item_count > missing_count)
    return make_count_error(cell.tiles[terms.index], expected_count, sender);
  const StridedRows sum = get_contiguous_rows(state.buffer.data() + terms.index * get_tile_size_bytes(),
                                              layout_.get_elements(cell.tiles[terms.index]));
  if (!add_values(sum, missing_count == expected_count ? UnpackMode::kReplace : UnpackMode::kAdd))
    return make_malformed_record_error(sender);
  missing_count -= terms.item_count;
  if (missing_count == 0) complete_tile(cell_index, terms.index, sum);
  return {};
}

void RegionSum::complete_tile(size_t cell_index, uint32_t index, const StridedRows& sum) {
  const Cell& cell = layout_.cells()[cell_index];
  CellState& state = cells_[cell_index];
  const TilePosition position = cell.tiles[index];
  std::byte* const end = workspace_.packer.pack_tile(sum, state.packed_end);
  state.packed_sums[index] = {std::exchange(state.packed_end, end), end};
  for (size_t user_index = 0; user_index < cell.users.size(); ++user_index) {
    const Cell::User& user = cell.users[user_index];
    if (!position.is_inside(layout_.get_node_tiles(user.node_index))) continue;
    if (user.node_index == description().node_index) {
      merge_rows(sum, get_patch_rows(sums_, layout_.get_elements(position)), UnpackMode::kReplace);
    } else if (--state.missing_tile_counts[user_index] == 0) {
      send_result(cell_index, user);
    }
  }
  state.is_complete = --state.incomplete_tile_count == 0;
  if (state.is_complete) --incomplete_part_count_;
}

void RegionSum::send_result(size_t cell_index, const Cell::User& user) {
  const Cell& cell = layout_.cells()[cell_index];
  std::byte* output = outbox_.begin_record(user.tile_count * get_maximum_packed_size(get_tile_size_bytes()));
  for (size_t index = 0; index < cell.tiles.size(); ++index) {
    if (!cell.tiles[index].is_inside(layout_.get_node_tiles(user.node_index))) continue;
    const ByteSpan packed = cells_[cell_index].packed_sums[index];
    copy_bytes(packed, std::exchange(output, output + packed.size()));
  }
  outbox_.send_result(
      user.node_index, description().get_role(user.node_index),
      outbox_.finish_record(description().make_header(RecordKind::kResult, cell.index), output));
}

Status RegionSum::receive_result(size_t cell_index, const Record& record) {
  ByteSpan input = record.get_payload();
  bool is_valid = !std::exchange(cells_[cell_index].is_complete, true);
  for (const TilePosition position : layout_.cells()[cell_index].tiles) {
    if (is_valid && position.is_inside(layout_.get_own_tiles()))
      is_valid = workspace_.packer.unpack_tile(input, get_patch_rows(sums_, layout_.get_elements(position)),
                                               UnpackMode::kReplace);
  }
  if (!is_valid || !input.empty()) return make_malformed_record_error(record.node_index);
  --incomplete_part_count_;
  return {};
}

Status RegionSum::make_count_error(TilePosition position, int32_t expected_count, uint32_t sender) const {
  const Rectangle area = layout_.get_elements(position);
  return make_error(
      ErrorCode::kInvalidArgument,
      "with the terms of node {}, the tile at ({}, {}) has more items than its tile_item_counts of {}",
      sender, area.row, area.column, expected_count);
}

NodeTransport::Wait RegionSum::describe_wait() const {
  NodeTransport::Wait wait{.description = fmt::format("region sum {}", description().id)};
  for (size_t cell_index = 0; cell_index < cells_.size(); ++cell_index) {
    const CellState& state = cells_[cell_index];
    if (state.is_complete) continue;
    if (state.owner != description().node_index) {
      wait.node_index = state.owner;
      continue;
    }
    const auto missing_count = std::ranges::max_element(state.missing_item_counts);
    const Rectangle area = layout_.get_elements(
        layout_.cells()[cell_index].tiles[missing_count - state.missing_item_counts.begin()]);
    wait.description +=
        fmt::format(", whose tile at ({}, {}) lacks {} items", area.row, area.column, *missing_count);
  }
  return wait;
}

}  // namespace lockstep::collectives
