#pragma once

#include "collectives/communicator_factory.h"
#include "runtime/checkpoint_format.h"
#include "runtime/worker_channel.h"

namespace lockstep {

/// Implements Gang::save_checkpoint: copies this rank's sections to a memory file, from which the worker
/// stores and commits them while the rank continues.
class CheckpointWriter {
 public:
  CheckpointWriter(WorkerChannel& channel, RuntimeCommunicator& communicator, uint64_t restored_round)
      : channel_(channel),
        communicator_(communicator),
        pending_commit_(channel),
        last_round_(restored_round) {}

  Status save_checkpoint(uint64_t round, const CheckpointState& state);
  Status wait_for_checkpoint() { return pending_commit_.wait_for_reply(); }
  uint64_t last_round() const { return last_round_; }

 private:
  struct OwnedTile {
    size_t array_index = 0;
    size_t patch_index = 0;
    size_t tile_index = 0;
  };

  struct Layout {
    uint64_t version = 0;
    std::vector<TileGrid> grids;
    std::vector<std::vector<Rectangle>> rectangles;

    friend bool operator==(const Layout&, const Layout&) = default;
  };

  Status update_layout(const CheckpointState& state);
  Status assign_tiles(size_t array_index);
  Status reserve_buffer(size_t size_bytes);
  Result<proto::Write> copy_sections(const CheckpointState& state);

  WorkerChannel& channel_;
  RuntimeCommunicator& communicator_;
  PendingRequest pending_commit_;
  uint64_t last_round_;
  Layout layout_;
  std::vector<OwnedTile> owned_tiles_;
  size_t stored_tile_count_ = 0;  // Over all ranks.
  FileDescriptor buffer_file_;
  MemoryMapping buffer_;
};

}  // namespace lockstep
