#include "runtime/checkpoint_writer.h"

#include "common/checksum.h"
#include "common/record_format.h"

namespace lockstep {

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
  LOCKSTEP_RETURN_IF_ERROR(check_record_size(state.shared_state.size()).with_context("shared_state"));
  LOCKSTEP_RETURN_IF_ERROR(check_record_size(state.rank_state.size()).with_context("rank_state"));
  LOCKSTEP_RETURN_IF_ERROR(update_layout(state));

  const uint64_t sequence_number = communicator_.enter_runtime_collective(OperationKind::kCheckpoint, round);
  LOCKSTEP_RETURN_IF_ERROR(wait_for_commits(state.maximum_pending_count - 1));
  communicator_.complete_runtime_collective(sequence_number);

  LOCKSTEP_RETURN_IF_ERROR(send_sections(state));
  // Rank 0 counts the tiles of all ranks, so that the commit detects a tile that its owner did not write.
  return request_commit(
      round, communicator_.collective_hash(),
      (communicator_.rank() == 0 ? 1 + stored_tile_count_ : 0) + (state.rank_state.empty() ? 0 : 1));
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
  return request_commit(round, checkpoint.hash, 0);
}

Status CheckpointWriter::send_sections(const CheckpointState& state) {
  LOCKSTEP_RETURN_IF_ERROR(output_.finish_header());
  annotation_ = output_.make_annotation();
  proto::ProcessMessage message;
  LOCKSTEP_ASSIGN_OR_RETURN(*message.mutable_write(), copy_sections(state));
  if (message.write().sections().empty()) return {};
  const int descriptor = buffer_.file.get();
  return channel_.send_message(message, {&descriptor, 1});
}

Status CheckpointWriter::request_commit(uint64_t round, uint64_t collective_hash,
                                        uint64_t expected_key_count) {
  LOCKSTEP_RETURN_IF_ERROR(output_.save_output());
  proto::ProcessMessage message;
  proto::Checkpoint& checkpoint = *message.mutable_checkpoint();
  checkpoint.set_round(round);
  checkpoint.set_collective_hash(collective_hash);
  checkpoint.set_expected_key_count(expected_key_count + (annotation_.empty() ? 0 : 1));
  last_round_ = round;
  LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t request_id, channel_.send_request(std::move(message)));
  pending_commits_.push_back({request_id, std::exchange(buffer_, {})});
  return {};
}

Status CheckpointWriter::wait_for_commits(size_t pending_count) {
  while (pending_commits_.size() > pending_count) {
    PendingCommit commit = std::move(pending_commits_.front());
    pending_commits_.pop_front();
    LOCKSTEP_RETURN_IF_ERROR(channel_.wait_for_reply(commit.request_id).status());
    buffer_ = std::move(commit.buffer);
  }
  return {};
}

Status CheckpointWriter::update_layout(const CheckpointState& state) {
  Layout layout{.version = state.layout_version};
  for (const RegionArray& array : state.arrays) {
    LOCKSTEP_ASSIGN_OR_RETURN(layout.grids.emplace_back(), TileGrid::create(array));
    std::vector<Rectangle>& rectangles = layout.rectangles.emplace_back();
    for (const ArrayPatch& patch : array.patches) rectangles.push_back(patch.rectangle);
  }
  if (layout == layout_) return {};
  // The version and the grids are equal on all ranks, so they agree on whether to enter assign_tiles.
  if (layout.version == layout_.version && layout.grids == layout_.grids) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the patches of rank {} changed, but layout_version is still {}", communicator_.rank(),
                      layout.version);
  }
  LOCKSTEP_RETURN_IF_ERROR(communicator_.check_all_ranks_active("plan_checkpoint")
                               .with_context("the checkpoint's arrays have a new layout"));
  layout_ = std::move(layout);
  owned_tiles_.clear();
  stored_tile_count_ = 0;
  for (size_t array_index = 0; array_index < layout_.grids.size(); ++array_index) {
    LOCKSTEP_RETURN_IF_ERROR(assign_tiles(array_index));
  }
  return {};
}

Status CheckpointWriter::assign_tiles(size_t array_index) {
  constexpr uint32_t kNoOwner = UINT32_MAX;
  const TileGrid& grid = layout_.grids[array_index];
  const std::vector<Rectangle>& rectangles = layout_.rectangles[array_index];
  std::vector<uint32_t> owner_ranks(grid.get_tile_count(), kNoOwner);
  std::map<size_t, size_t> patch_index_by_tile;
  for (size_t patch_index = 0; patch_index < rectangles.size(); ++patch_index) {
    for (const size_t tile_index : grid.find_intersecting_tiles(rectangles[patch_index])) {
      owner_ranks[tile_index] = communicator_.rank();
      patch_index_by_tile.emplace(tile_index, patch_index);
    }
  }
  LOCKSTEP_RETURN_IF_ERROR(communicator_.allreduce(std::span(owner_ranks), Reduction::kMinimum));
  stored_tile_count_ += owner_ranks.size() - std::count(owner_ranks.begin(), owner_ranks.end(), kNoOwner);
  for (const auto& [tile_index, patch_index] : patch_index_by_tile) {
    if (owner_ranks[tile_index] == communicator_.rank())
      owned_tiles_.push_back({array_index, patch_index, tile_index});
  }
  return {};
}

Status CheckpointWriter::Buffer::reserve_bytes(size_t size_bytes) {
  if (size_bytes <= mapping.bytes().size()) return {};
  mapping = {};
  LOCKSTEP_ASSIGN_OR_RETURN(file, create_memory_file("lockstep-checkpoint", size_bytes));
  LOCKSTEP_ASSIGN_OR_RETURN(mapping, MemoryMapping::map_file(file.get(), MemoryMapping::Access::kReadWrite));
  return {};
}

Result<proto::Write> CheckpointWriter::copy_sections(const CheckpointState& state) {
  const bool is_root = communicator_.rank() == 0;
  const std::string header =
      is_root ? encode_checkpoint_header(communicator_.rank_count(), layout_.grids) : "";
  const size_t header_size_bytes = is_root ? header.size() + state.shared_state.size() : 0;
  size_t size_bytes = header_size_bytes + state.rank_state.size() + annotation_.size();
  for (const OwnedTile& tile : owned_tiles_)
    size_bytes += layout_.grids[tile.array_index].get_tile_size_bytes(tile.tile_index);
  LOCKSTEP_RETURN_IF_ERROR(buffer_.reserve_bytes(size_bytes));

  proto::Write write;
  write.set_is_checkpoint(true);
  std::byte* position = buffer_.mapping.bytes().data();
  const auto finish_section = [&](uint64_t key, size_t section_size_bytes) {
    proto::Section& section = *write.add_sections();
    section.set_key(key);
    section.set_size_bytes(section_size_bytes);
    section.set_crc32c(compute_crc32c({position, section_size_bytes}));
    position += section_size_bytes;
  };
  if (is_root) {
    std::ranges::copy(to_bytes(header), position);
    std::ranges::copy(state.shared_state, position + header.size());
    finish_section(kCheckpointHeaderKey, header_size_bytes);
  }
  if (!state.rank_state.empty()) {
    std::ranges::copy(state.rank_state, position);
    finish_section(get_rank_state_key(communicator_.rank()), state.rank_state.size());
  }
  for (const OwnedTile& tile : owned_tiles_) {
    const TileGrid& grid = layout_.grids[tile.array_index];
    grid.copy_elements(state.arrays[tile.array_index].patches[tile.patch_index],
                       grid.view_tile(tile.tile_index, position));
    finish_section(
        get_first_tile_key(communicator_.rank_count(), layout_.grids, tile.array_index) + tile.tile_index,
        grid.get_tile_size_bytes(tile.tile_index));
  }
  if (!annotation_.empty()) {
    std::ranges::copy(to_bytes(annotation_), position);
    finish_section(get_annotation_key(communicator_.rank()), annotation_.size());
  }
  return write;
}

}  // namespace lockstep
