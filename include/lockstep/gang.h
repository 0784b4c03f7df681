// One rank's view of a gang attempt. Link lockstep_runtime.
#pragma once

#include "lockstep/checkpoint.h"
#include "lockstep/stage_context.h"

namespace lockstep {

class Communicator;  // lockstep/collectives.h

struct PartitionSize {
  uint64_t record_count = 0;
  uint64_t size_bytes = 0;
};

class Gang : public StageContext {
 public:
  virtual uint32_t rank() const = 0;
  virtual uint32_t rank_count() const = 0;
  /// The collectives of this attempt, and its placement on nodes.
  virtual Communicator& communicator() = 0;

  /// Returns the size of each partition of an input; all ranks get the same values. With open_partitions,
  /// it lets a program assign input to ranks by any rule.
  virtual Result<std::vector<PartitionSize>> get_partition_sizes(size_t input_index) const = 0;
  /// Reads the given partitions in the given order. Several ranks may read one partition.
  virtual std::unique_ptr<RecordReader> open_partitions(size_t input_index,
                                                        std::span<const uint32_t> partition_indices) = 0;

  /// Stages an entry of this attempt's key-value store, which the next fence publishes.
  virtual Status put(std::string_view key, std::string_view value) = 0;
  /// Returns when every rank has called it; get then finds the entries that any rank has put before it.
  virtual Status fence() = 0;
  /// Returns kNotFound at once if no fence has published `key`.
  virtual Result<std::string> get(std::string_view key) = 0;

  /// Collective. Selects the rank that stores each tile of `state.arrays`, and reads no elements. Otherwise
  /// save_checkpoint does so for a new layout, which waits for all ranks and fails in run_on_first_ranks.
  virtual Status plan_checkpoint(const CheckpointState& /*state*/) { return {}; }
  /// Collective. Copies `state` and returns; the commit runs in the background. By default it first waits for
  /// the previous checkpoint. `round` must be equal on all ranks and exceed the previous or restored round.
  /// It does not wait for other ranks' copies, so call node_barrier before changing state in a node buffer.
  /// The checkpoint includes the records that the ranks have written so far.
  virtual Status save_checkpoint(uint64_t round, const CheckpointState& state) = 0;
  /// Returns when the latest save_checkpoint is acknowledged.
  virtual Status wait_for_checkpoint() = 0;

  /// Reports that this rank has computed `work_amount` units, such as frames, in `busy_duration` of wall time
  /// without waits for other nodes. Call it once per round. Stage::replaces_stragglers compares the reports
  /// of each node's first rank to find slow machines.
  virtual void report_work(double /*work_amount*/, Duration /*busy_duration*/) {}

  /// The round of the last checkpoint that was acknowledged before this attempt, or 0 if there is none.
  /// The restore functions read that checkpoint, and return kNotFound without one. Call them before the
  /// first save_checkpoint, which replaces it.
  /// Resuming also restores the stage output: the checkpoint's records replace those that this rank wrote
  /// before its first call of a restore function or, if it calls none, of restored_round.
  virtual uint64_t restored_round() const = 0;
  virtual Result<std::string> restore_shared_state() = 0;
  virtual Result<std::string> restore_rank_state() = 0;
  /// Fills `patches` from CheckpointState::arrays[array_index]. Reads only the tiles that they intersect.
  virtual Status restore_array(size_t array_index, std::span<const ArrayPatch> patches) = 0;
};

}  // namespace lockstep
