#include "runtime/checkpoint_reader.h"

#include <array>

#include "runtime/section_reader.h"

namespace lockstep {

Result<CheckpointReader> CheckpointReader::open(WorkerChannel& channel, Communicator& communicator) {
  CheckpointReader reader(channel, communicator);
  std::string content;
  std::string annotation;
  if (communicator.rank() == 0) {
    LOCKSTEP_ASSIGN_OR_RETURN(content, reader.read_section(kCheckpointHeaderKey));
    LOCKSTEP_ASSIGN_OR_RETURN(annotation, reader.read_annotation());
  }
  content += annotation;
  std::array<uint64_t, 2> sizes_bytes{content.size(), annotation.size()};
  LOCKSTEP_RETURN_IF_ERROR(communicator.broadcast(std::span<uint64_t>(sizes_bytes), /*root=*/0));
  const auto [size_bytes, annotation_size_bytes] = sizes_bytes;
  LOCKSTEP_ASSIGN_OR_RETURN(reader.header_content_, communicator.allocate_node_buffer(size_bytes));
  const MutableByteSpan shared_content = reader.header_content_.bytes();
  std::copy_n(to_bytes(content).begin(), content.size(), shared_content.begin());
  LOCKSTEP_RETURN_IF_ERROR(communicator.broadcast(shared_content, /*root=*/0));
  LOCKSTEP_ASSIGN_OR_RETURN(
      reader.header_, decode_checkpoint_header(shared_content.first(size_bytes - annotation_size_bytes)));
  reader.root_annotation_ = to_string_view(shared_content.last(annotation_size_bytes));
  return reader;
}

Result<std::string> CheckpointReader::read_annotation() const {
  return read_section(get_annotation_key(communicator_.rank()));
}

Result<std::string> CheckpointReader::restore_rank_state() const {
  return read_section(get_rank_state_key(communicator_.rank()));
}

Status CheckpointReader::restore_array(size_t array_index, std::span<const ArrayPatch> patches) const {
  if (array_index >= header_.grids.size()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "array_index {} is not below the checkpoint's array count {}", array_index,
                      header_.grids.size());
  }
  const TileGrid& grid = header_.grids[array_index];
  std::map<size_t, std::vector<const ArrayPatch*>> patches_by_tile;
  for (const ArrayPatch& patch : patches) {
    if (!patch.rectangle.is_empty() &&
        patch.row_stride_bytes < patch.rectangle.column_count * grid.fill_value.size()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "row_stride_bytes {} does not hold {} elements of {} bytes", patch.row_stride_bytes,
                        patch.rectangle.column_count, grid.fill_value.size());
    }
    grid.fill_elements(patch);
    for (const size_t tile_index : grid.find_intersecting_tiles(patch.rectangle))
      patches_by_tile[tile_index].push_back(&patch);
  }
  if (patches_by_tile.empty()) return {};

  const uint64_t first_key = get_first_tile_key(get_saved_rank_count(), header_.grids, array_index);
  proto::Read selection;
  selection.set_is_checkpoint(true);
  for (const auto& entry : patches_by_tile) selection.add_keys(first_key + entry.first);
  SectionReader sections(channel_, std::move(selection));
  while (true) {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto section, sections.read_next());
    if (!section) return {};
    const size_t tile_index = section->key - first_key;
    if (section->content.size() != grid.get_tile_size_bytes(tile_index)) {
      return make_error(ErrorCode::kDataLoss,
                        "tile {} of array {} has {} bytes, expected {}: the ranks saved different shapes",
                        tile_index, array_index, section->content.size(),
                        grid.get_tile_size_bytes(tile_index));
    }
    for (const ArrayPatch* patch : patches_by_tile[tile_index]) {
      grid.copy_elements(grid.view_tile(tile_index, section->content.data()), *patch);
    }
  }
}

Result<std::string> CheckpointReader::read_section(uint64_t key) const {
  proto::Read selection;
  selection.set_is_checkpoint(true);
  selection.add_keys(key);
  SectionReader sections(channel_, std::move(selection));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto section, sections.read_next());
  return section ? std::string(to_string_view(section->content)) : std::string();
}

}  // namespace lockstep
