#include "runtime/checkpoint_writer.h"

#include "common/record_format.h"

namespace lockstep {
namespace {

/// Maps the index of each tile to that of the first rectangle that has it.
std::map<size_t, size_t> find_held_tiles(const TileGrid& grid, std::span<const Rectangle> rectangles) {
  std::map<size_t, size_t> patch_index_by_tile;
  for (size_t patch_index = 0; patch_index < rectangles.size(); ++patch_index) {
    for (const size_t tile_index : grid.find_intersecting_tiles(rectangles[patch_index]))
      patch_index_by_tile.emplace(tile_index, patch_index);
  }
  return patch_index_by_tile;
}

}  // namespace

CheckpointWriter::CheckpointWriter(WorkerChannel& channel, RuntimeCommunicator& communicator,
                                   CheckpointedOutput& output, uint64_t restored_round)
    : channel_(channel), communicator_(communicator), output_(output), last_round_(restored_round) {
  communicator.set_idle_checkpoint_handler(std::bind_front(&CheckpointWriter::vote_as_idle_rank, this));
}

Status CheckpointWriter::save_checkpoint(uint64_t round, const CheckpointState& state) {
  if (round <= last_round_) {
    return make_error(ErrorCode::kInvalidArgument, "checkpoint round {} must exceed the previous round {}",
                      round, last_round_);
  }
  if (state.maximum_pending_count == 0 || state.maximum_pending_count > kMaximumPendingCheckpointCount) {
    return make_error(ErrorCode::kInvalidArgument, "maximum_pending_count is {}, expected 1 to {}",
                      state.maximum_pending_count, kMaximumPendingCheckpointCount);
  }
  if (state.shared_state_rank >= communicator_.rank_count()) {
    return make_error(ErrorCode::kInvalidArgument, "shared_state_rank {} is not below rank_count {}",
                      state.shared_state_rank, communicator_.rank_count());
  }
  LOCKSTEP_RETURN_IF_ERROR(check_record_size(state.shared_state.size()).with_context("shared_state"));
  LOCKSTEP_RETURN_IF_ERROR(check_record_size(state.rank_state.size()).with_context("rank_state"));
  LOCKSTEP_RETURN_IF_ERROR(update_layout(state));

  const uint64_t sequence_number = communicator_.enter_runtime_collective(OperationKind::kCheckpoint, round);
  LOCKSTEP_RETURN_IF_ERROR(wait_for_commits(state.maximum_pending_count - 1));
  communicator_.complete_runtime_collective(sequence_number);

  LOCKSTEP_RETURN_IF_ERROR(send_sections(state));
  proto::Checkpoint request;
  request.set_round(round);
  request.set_collective_hash(communicator_.collective_hash());
  // Rank 0 counts the tiles of all ranks, so that the commit detects a section that its owner did not write.
  uint64_t shared_key_count = 1 + stored_tile_count_;
  for (const RegionArray& array : state.arrays) shared_key_count += array.stored_tile_count.value_or(0);
  request.set_expected_key_count((communicator_.rank() == 0 ? shared_key_count : 0) +
                                 (state.rank_state.empty() ? 0 : 1));
  request.mutable_consumed_batch_counts()->Add(state.consumed_batch_counts.begin(),
                                               state.consumed_batch_counts.end());
  // Only an idle rank sends no counts.
  if (request.consumed_batch_counts().empty()) request.add_consumed_batch_counts(0);
  return request_commit(std::move(request));
}

Status CheckpointWriter::vote_as_idle_rank(const OperationRecord& checkpoint) {
  const uint64_t round = checkpoint.arguments.count;
  if (!owned_tiles_.empty()) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "rank {} stores {} tiles of the checkpoint of round {}, but is idle in run_on_first_ranks",
        communicator_.rank(), owned_tiles_.size(), round);
  }
  LOCKSTEP_RETURN_IF_ERROR(wait_for_commits(kMaximumPendingCheckpointCount - 1));
  LOCKSTEP_RETURN_IF_ERROR(send_sections({}));
  proto::Checkpoint request;
  request.set_round(round);
  request.set_collective_hash(checkpoint.hash);
  return request_commit(std::move(request));
}

Status CheckpointWriter::send_sections(const CheckpointState& state) {
  LOCKSTEP_RETURN_IF_ERROR(output_.finish_header());
  annotation_ = output_.make_annotation();
  if (!free_files_.empty()) {
    next_file_ = std::move(free_files_.back());
    free_files_.pop_back();
  }
  CheckpointFile content(std::move(next_file_));
  LOCKSTEP_RETURN_IF_ERROR(copy_sections(state, content));
  LOCKSTEP_ASSIGN_OR_RETURN(next_file_, content.finish_file());
  if (content.get_write().sections().empty()) return {};
  proto::ProcessMessage message;
  *message.mutable_write() = std::move(content.get_write());
  const int descriptor = next_file_.get();
  return channel_.send_message(std::move(message), {&descriptor, 1});
}

Status CheckpointWriter::request_commit(proto::Checkpoint request) {
  LOCKSTEP_RETURN_IF_ERROR(output_.save_output());
  request.set_expected_key_count(request.expected_key_count() + (annotation_.empty() ? 0 : 1));
  last_round_ = request.round();
  proto::ProcessMessage message;
  *message.mutable_checkpoint() = std::move(request);
  LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t request_id, channel_.send_request(std::move(message)));
  pending_commits_.push_back({request_id, std::move(next_file_)});
  return {};
}

Status CheckpointWriter::wait_for_commits(size_t pending_count) {
  while (pending_commits_.size() > pending_count) {
    PendingCommit commit = std::move(pending_commits_.front());
    pending_commits_.pop_front();
    LOCKSTEP_RETURN_IF_ERROR(channel_.wait_for_reply(commit.request_id).status());
    if (acknowledged_file_.is_valid()) free_files_.push_back(std::move(acknowledged_file_));
    acknowledged_file_ = std::move(commit.file);
  }
  return {};
}

Status CheckpointWriter::update_layout(const CheckpointState& state) {
  Layout layout{.version = state.layout_version};
  for (const RegionArray& array : state.arrays) {
    LOCKSTEP_ASSIGN_OR_RETURN(layout.grids.emplace_back(), TileGrid::create(array));
    std::vector<Rectangle>& rectangles = layout.rectangles.emplace_back();
    layout.has_elected_owners.push_back(!array.stored_tile_count);
    if (array.stored_tile_count) continue;
    for (const ArrayPatch& patch : array.patches) rectangles.push_back(patch.rectangle);
  }
  if (layout == layout_) return {};
  // The version and the grids are equal on all ranks, so they agree on whether to enter assign_tiles.
  if (layout.version == layout_.version && layout.grids == layout_.grids &&
      layout.has_elected_owners == layout_.has_elected_owners) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the patches of rank {} changed, but layout_version is still {}", communicator_.rank(),
                      layout.version);
  }
  if (std::ranges::count(layout.has_elected_owners, true) > 0) {
    LOCKSTEP_RETURN_IF_ERROR(communicator_.check_all_ranks_active("plan_checkpoint")
                                 .with_context("the checkpoint's arrays have a new layout"));
  }
  layout_ = std::move(layout);
  owned_tiles_.clear();
  stored_tile_count_ = 0;
  for (size_t array_index = 0; array_index < layout_.grids.size(); ++array_index) {
    if (layout_.has_elected_owners[array_index]) LOCKSTEP_RETURN_IF_ERROR(assign_tiles(array_index));
  }
  return {};
}

Status CheckpointWriter::assign_tiles(size_t array_index) {
  constexpr uint32_t kNoOwner = UINT32_MAX;
  const TileGrid& grid = layout_.grids[array_index];
  const std::map<size_t, size_t> patch_index_by_tile = find_held_tiles(grid, layout_.rectangles[array_index]);
  std::vector<uint32_t> owner_ranks(grid.get_tile_count(), kNoOwner);
  for (const auto& [tile_index, patch_index] : patch_index_by_tile)
    owner_ranks[tile_index] = communicator_.rank();
  LOCKSTEP_RETURN_IF_ERROR(communicator_.allreduce(std::span(owner_ranks), Reduction::kMinimum));
  stored_tile_count_ += owner_ranks.size() - std::count(owner_ranks.begin(), owner_ranks.end(), kNoOwner);
  for (const auto& [tile_index, patch_index] : patch_index_by_tile) {
    if (owner_ranks[tile_index] == communicator_.rank())
      owned_tiles_.push_back({array_index, patch_index, tile_index});
  }
  return {};
}

std::vector<CheckpointWriter::OwnedTile> CheckpointWriter::list_stored_tiles(
    const CheckpointState& state) const {
  std::vector<OwnedTile> tiles = owned_tiles_;
  for (size_t array_index = 0; array_index < state.arrays.size(); ++array_index) {
    if (layout_.has_elected_owners[array_index]) continue;
    std::vector<Rectangle> rectangles;
    for (const ArrayPatch& patch : state.arrays[array_index].patches) rectangles.push_back(patch.rectangle);
    for (const auto& [tile_index, patch_index] : find_held_tiles(layout_.grids[array_index], rectangles))
      tiles.push_back({array_index, patch_index, tile_index});
  }
  return tiles;
}

Status CheckpointWriter::copy_sections(const CheckpointState& state, CheckpointFile& file) {
  const auto add_section = [&](uint64_t key, ByteSpan content) -> Status {
    LOCKSTEP_RETURN_IF_ERROR(file.append_bytes(content));
    file.finish_section(key);
    return {};
  };
  const uint32_t rank = communicator_.rank();
  if (rank == state.shared_state_rank) {
    LOCKSTEP_RETURN_IF_ERROR(
        file.append_bytes(to_bytes(encode_checkpoint_header(communicator_.rank_count(), layout_.grids))));
    LOCKSTEP_RETURN_IF_ERROR(add_section(kCheckpointHeaderKey, state.shared_state));
  }
  if (!state.rank_state.empty())
    LOCKSTEP_RETURN_IF_ERROR(add_section(get_rank_state_key(rank), state.rank_state));
  for (const OwnedTile& tile : list_stored_tiles(state)) {
    const TileGrid& grid = layout_.grids[tile.array_index];
    LOCKSTEP_ASSIGN_OR_RETURN(std::byte* const elements,
                              file.extend_section(grid.get_tile_size_bytes(tile.tile_index)));
    grid.copy_elements(state.arrays[tile.array_index].patches[tile.patch_index],
                       grid.view_tile(tile.tile_index, elements));
    file.finish_section(get_first_tile_key(communicator_.rank_count(), layout_.grids, tile.array_index) +
                        tile.tile_index);
  }
  return annotation_.empty() ? Status() : add_section(get_annotation_key(rank), to_bytes(annotation_));
}

}  // namespace lockstep
