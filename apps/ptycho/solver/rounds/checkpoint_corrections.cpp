#include "ptycho/solver/rounds/checkpoint_corrections.h"

#include <unordered_map>

namespace lockstep::ptycho {
namespace {

/// The array is one tile wide. kMaximumUsedFrameCount frames need a quarter of the engine's tiles.
constexpr int64_t kTileSide = 16;

std::array<float, 2> encode_correction(Position correction) {
  const std::array values{static_cast<float>(correction.row), static_cast<float>(correction.column)};
  LOCKSTEP_CHECK(values[0] == correction.row && values[1] == correction.column);
  return values;
}

}  // namespace

CheckpointCorrections::CheckpointCorrections(const Communicator& communicator, const NodeState& state)
    : state_(&state), writers_(communicator.node_count()) {
  std::vector<int64_t> frame_counts(writers_.size());
  for (const WorkGroup& group : state.frames.groups) frame_counts[group.holders[0]] += group.item_count;
  for (size_t node = 0; node < writers_.size(); ++node) {
    const int64_t tile_count = (frame_counts[node] + kTileSide * kTileSide - 1) / (kTileSide * kTileSide);
    writers_[node].rows = {node > 0 ? writers_[node - 1].rows.end_row() : 0, 0, tile_count * kTileSide,
                           kTileSide};
    if (state.region.gang_region) writers_[node].area = state.region.gang_region->node_areas[node];
  }
  if (communicator.local_rank() == 0 && !state.frames.positions.empty())
    own_rows_ = writers_[communicator.node_index()].rows;
}

ArrayPatch CheckpointCorrections::make_patch(const Rectangle& rows, std::vector<Entry>& entries) {
  entries.resize(rows.row_count * rows.column_count);
  return {rows, entries.data(), rows.column_count * sizeof(Entry)};
}

RegionArray CheckpointCorrections::describe_array() {
  static constexpr std::array<std::byte, sizeof(Entry)> kFillValue{};
  RegionArray array{writers_.back().rows.end_row(), kTileSide, kTileSide, kFillValue};
  if (own_rows_) array.patches.push_back(make_patch(*own_rows_, entries_));
  return array;
}

void CheckpointCorrections::copy_corrections() {
  for (size_t index = 0; index < state_->frames.positions.size(); ++index) {
    const std::array<float, 2> correction = encode_correction(state_->corrections[index]);
    entries_.at(index) = {state_->frames.record_indices[index] + 1, correction, correction};
  }
}

void CheckpointCorrections::copy_next_corrections() {
  for (size_t index = 0; index < state_->frames.positions.size(); ++index)
    entries_.at(index).next_correction = encode_correction(state_->next_corrections[index]);
}

Status CheckpointCorrections::restore_corrections(Gang& gang, size_t array_index,
                                                  std::span<const Writer> writers, const NodeState& state) {
  const FrameShape shape = state.frames.scan.frame_shape;
  const Rectangle frame = convert_to_planar({0, 0, shape.height, shape.width});
  std::vector<std::vector<Entry>> entries(writers.size());
  std::vector<ArrayPatch> patches;
  for (size_t index = 0; index < writers.size(); ++index) {
    // A frame lies in the areas of its writer and of this node.
    const Rectangle overlap = writers[index].area.intersect(convert_to_planar(state.region.area));
    if (overlap.row_count >= frame.row_count && overlap.column_count >= frame.column_count)
      patches.push_back(make_patch(writers[index].rows, entries[index]));
  }
  LOCKSTEP_RETURN_IF_ERROR(gang.restore_array(array_index, patches));

  std::unordered_map<uint64_t, size_t> missing_frames;
  for (size_t index = 0; index < state.corrections.size(); ++index)
    missing_frames.emplace(state.frames.record_indices[index] + 1, index);
  for (const std::vector<Entry>& writer_entries : entries) {
    for (const Entry& entry : writer_entries) {
      const auto found = missing_frames.extract(entry.record_number);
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
