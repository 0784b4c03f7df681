#pragma once

#include <deque>

#include "collectives/communicator_factory.h"
#include "runtime/checkpoint_file.h"
#include "runtime/checkpoint_format.h"
#include "runtime/checkpointed_output.h"
#include "runtime/worker_channel.h"

namespace lockstep {

/// Implements Gang::save_checkpoint: copies this rank's sections to a memory file, from which the worker
/// stores and commits them while the rank continues.
class CheckpointWriter {
 public:
  CheckpointWriter(WorkerChannel& channel, RuntimeCommunicator& communicator, CheckpointedOutput& output,
                   uint64_t restored_round);
  CheckpointWriter(const CheckpointWriter&) = delete;
  CheckpointWriter& operator=(const CheckpointWriter&) = delete;

  /// Assigns the tiles to ranks, if the layout of `state` is new.
  Status update_layout(const CheckpointState& state);
  Status save_checkpoint(uint64_t round, const CheckpointState& state);
  Status wait_for_checkpoint() { return wait_for_commits(0); }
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
    std::vector<bool> has_elected_owners;
    std::vector<std::vector<Rectangle>> rectangles;  // Only of arrays with elected owners.

    friend bool operator==(const Layout&, const Layout&) = default;
  };

  struct PendingCommit {
    uint64_t request_id = 0;
    FileDescriptor file;
  };

  /// Returns when at most `pending_count` checkpoints are unacknowledged.
  Status wait_for_commits(size_t pending_count);
  /// `request` has the round, the hash and the keys of the state.
  Status request_commit(proto::Checkpoint request);
  Status vote_as_idle_rank(const OperationRecord& checkpoint);
  Status assign_tiles(size_t array_index);
  std::vector<OwnedTile> list_stored_tiles(const CheckpointState& state) const;
  Status send_sections(const CheckpointState& state);
  Status copy_sections(const CheckpointState& state, CheckpointFile& file);

  WorkerChannel& channel_;
  RuntimeCommunicator& communicator_;
  CheckpointedOutput& output_;
  FileDescriptor next_file_;  // From send_sections until request_commit.
  std::deque<PendingCommit> pending_commits_;
  FileDescriptor acknowledged_file_;  // The worker retains it until the next acknowledgement.
  std::vector<FileDescriptor> free_files_;
  uint64_t last_round_;
  std::string annotation_;  // Of the latest checkpoint.
  Layout layout_;
  std::vector<OwnedTile> owned_tiles_;
  size_t stored_tile_count_ = 0;  // Over all ranks, for the arrays with elected owners.
};

}  // namespace lockstep
