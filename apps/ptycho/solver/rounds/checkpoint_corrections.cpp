#include "ptycho/solver/rounds/checkpoint_corrections.h"

#include <map>
#include <unordered_map>

namespace lockstep::ptycho {
namespace {

/// The engine's limit for one array.
constexpr int64_t kMaximumTileCount = 65536;
constexpr int64_t kMinimumTileSide = 8;

int64_t count_tiles(const WorkGroup& group, int64_t side) {
  return (group.item_count + side * side - 1) / (side * side);
}

/// The array is one tile wide.
int64_t select_tile_side(std::span<const WorkGroup> groups) {
  for (int64_t side = kMinimumTileSide;; side *= 2) {
    int64_t tile_count = 0;
    for (const WorkGroup& group : groups) tile_count += count_tiles(group, side);
    if (tile_count <= std::max(kMaximumTileCount, std::ssize(groups))) return side;
  }
}

std::array<float, 2> encode_correction(Position correction) {
  const std::array values{static_cast<float>(correction.row), static_cast<float>(correction.column)};
  LOCKSTEP_CHECK(values[0] == correction.row && values[1] == correction.column);
  return values;
}

}  // namespace

CheckpointCorrections::CheckpointCorrections(const Communicator& communicator, const NodeState& state)
    : state_(&state),
      node_index_(communicator.node_index()),
      tile_side_(select_tile_side(state.frames.groups)) {
  std::map<uint32_t, size_t> groups_by_end_id;
  const WorkGroup* group = state.frames.groups.data();
  const WorkGroup* const end = group + state.frames.groups.size();
  Rectangle rows{0, 0, 0, tile_side_};
  for (uint32_t node = 0, end_id = 0; node < communicator.node_count(); ++node) {
    const int64_t first_row = rows.end_row();
    for (; group != end && group->holders[0] == node; ++group) {
      rows = {rows.end_row(), 0, count_tiles(*group, tile_side_) * tile_side_, tile_side_};
      end_id += group->item_count;
      if (group->item_count == 0 || std::ranges::count(group->get_holders(), node_index_) == 0) continue;
      groups_by_end_id.emplace(end_id, groups_.size());
      groups_.push_back({group, rows});
    }
    writers_.push_back(
        {state.region.gang_region->node_areas[node], {first_row, 0, rows.end_row() - first_row, tile_side_}});
  }
  LOCKSTEP_CHECK(group == end);
  for (uint32_t index = 0; index < state.frames.item_ids.size(); ++index)
    groups_[groups_by_end_id.upper_bound(state.frames.item_ids[index])->second].frame_indices.push_back(
        index);
}

ArrayPatch CheckpointCorrections::make_patch(const Rectangle& rows, std::vector<Entry>& entries) {
  entries.resize(rows.row_count * rows.column_count);
  return {rows, entries.data(), rows.column_count * sizeof(Entry)};
}

RegionArray CheckpointCorrections::take_array() {
  static constexpr std::array<std::byte, sizeof(Entry)> kFillValue{};
  const int64_t row_count = writers_.back().rows.end_row();
  RegionArray array{row_count, tile_side_, tile_side_, kFillValue, {}, row_count / tile_side_};
  for (HeldGroup& held : groups_) {
    if (std::exchange(held.is_copied, false)) array.patches.push_back(make_patch(held.rows, held.entries));
  }
  return array;
}

void CheckpointCorrections::copy_corrections(std::span<const NodeRole> roles) {
  for (HeldGroup& held : groups_) {
    const std::span<const uint32_t> holders = held.group->get_holders();
    held.is_copied =
        *std::ranges::find_if(holders, [&](uint32_t node) { return adds_terms(roles[node]); }) == node_index_;
    if (!held.is_copied) continue;
    held.entries.clear();
    for (const uint32_t index : held.frame_indices) {
      const std::array<float, 2> correction = encode_correction(state_->corrections[index]);
      held.entries.push_back({state_->frames.frame_indices[index] + 1, correction, correction});
    }
  }
}

void CheckpointCorrections::copy_next_corrections() {
  for (HeldGroup& held : groups_) {
    for (size_t index = 0; held.is_copied && index < held.frame_indices.size(); ++index)
      held.entries[index].next_correction =
          encode_correction(state_->next_corrections[held.frame_indices[index]]);
  }
}

Status CheckpointCorrections::restore_corrections(Gang& gang, size_t array_index,
                                                  std::span<const Writer> writers, const NodeState& state) {
  const FrameShape shape = state.frames.scan.frame_shape;
  const Rectangle frame = convert_to_planar({0, 0, shape.height, shape.width});
  std::vector<std::vector<Entry>> entries(writers.size());
  std::vector<ArrayPatch> patches;
  for (size_t index = 0; index < writers.size(); ++index) {
    // A frame lies in the areas of its owner and of this node.
    const Rectangle overlap = writers[index].area.intersect(convert_to_planar(state.region.area));
    if (overlap.row_count >= frame.row_count && overlap.column_count >= frame.column_count)
      patches.push_back(make_patch(writers[index].rows, entries[index]));
  }
  LOCKSTEP_RETURN_IF_ERROR(gang.restore_array(array_index, patches));

  std::unordered_map<uint64_t, size_t> missing_frames;
  for (size_t index = 0; index < state.corrections.size(); ++index)
    missing_frames.emplace(state.frames.frame_indices[index] + 1, index);
  for (const std::vector<Entry>& writer_entries : entries) {
    for (const Entry& entry : writer_entries) {
      const auto found = missing_frames.extract(entry.frame_number);
      if (!found) continue;
      state.corrections[found.mapped()] = {entry.correction[0], entry.correction[1]};
      state.next_corrections[found.mapped()] = {entry.next_correction[0], entry.next_correction[1]};
    }
  }
  if (missing_frames.empty()) return {};
  return make_error(ErrorCode::kDataLoss, "the checkpoint lacks the refined positions of {} frames",
                    missing_frames.size());
}

}  // namespace lockstep::ptycho
