// One rank's view of a gang attempt. Link lockstep_runtime.
#pragma once

#include "lockstep/checkpoint.h"
#include "lockstep/retained_buffer.h"
#include "lockstep/round_loop.h"
#include "lockstep/stage_context.h"

namespace lockstep {

// lockstep/collectives.h
class Communicator;
class SharedBuffer;

struct PartitionSize {
  uint64_t record_count = 0;
  uint64_t size_bytes = 0;
};

/// The records that one step has added to an input.
struct InputBatch {
  std::vector<PartitionSize> partition_sizes;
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

  /// An input with Input::is_batched is a sequence of batches, which all ranks and attempts see in the same
  /// order. Any other input is one batch. Waits for the batch, and returns nothing if the input was sealed
  /// with fewer batches. Not collective.
  virtual Result<std::optional<InputBatch>> wait_for_batch(size_t input_index, uint64_t batch_index);
  /// Returns how many batches wait_for_batch returns without waiting. It may differ between ranks.
  virtual Result<uint64_t> get_available_batch_count(size_t /*input_index*/) { return uint64_t{1}; }
  /// Reads this rank's share of a batch that wait_for_batch has returned. Without a shuffle or a broadcast,
  /// batch i belongs to rank i modulo rank_count. open_input reads these shares from the restored batch count
  /// on.
  virtual std::unique_ptr<RecordReader> open_batch(size_t input_index, uint64_t batch_index);
  /// Like open_partitions, for a batch that wait_for_batch has returned.
  virtual std::unique_ptr<RecordReader> open_batch_partitions(size_t input_index, uint64_t batch_index,
                                                              std::span<const uint32_t> partition_indices);
  /// Returns when the attempt has left the state `loading` and has its slots. Not collective.
  virtual Status wait_for_slots() { return {}; }

  /// Returns zeros that retain_buffer can hand to the worker without a copy. With kNode, it is collective
  /// over this node's ranks, which pass the same `size_bytes` and get the same memory. Collectives treat it
  /// as heap memory, not as a node buffer.
  virtual Result<SharedBuffer> allocate_retainable_buffer(size_t size_bytes, BufferScope scope);
  /// Makes a buffer of allocate_retainable_buffer read-only, at the same address, and offers it to this
  /// stage's later attempts. Its content may depend only on the stage's parameters and input, and only on
  /// batches that a rank of this node has waited for. With kNode, it is collective over this node's ranks,
  /// and makes their writes visible.
  virtual Result<RetainedBuffer> retain_buffer(std::string_view key, const SharedBuffer& buffer,
                                               BufferScope scope);
  /// Returns the buffer that an earlier attempt retained on this worker, if it had the same input. The worker
  /// may have dropped it, so a program must be able to compute it again. Not collective, but with kNode all
  /// ranks of a node get the same answer.
  virtual Result<std::optional<RetainedBuffer>> find_retained_buffer(std::string_view /*key*/,
                                                                     BufferScope /*scope*/) {
    return std::nullopt;
  }

  /// Stages an entry of this attempt's key-value store, which the next fence publishes.
  virtual Status put(std::string_view key, std::string_view value) = 0;
  /// Returns when every rank has called it; get then finds the entries that any rank has put before it.
  virtual Status fence() = 0;
  /// Returns kNotFound at once if no fence has published `key`.
  virtual Result<std::string> get(std::string_view key) = 0;

  /// Collective. Restores the checkpoint, calls `compute_round` for each remaining round, and saves
  /// checkpoints between them. After any retries, the output has the records from before, inside and after
  /// the loop once. A function calls it at most once, and then does not call save_checkpoint.
  Status iterate_rounds(RoundLoop loop, const std::function<Status(uint64_t round)>& compute_round);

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
  /// Names the part of the function that ends now, for `lockstep job explain`. Not collective; the calls of
  /// each node's first rank count. A repeated name extends its phase, and at most 16 phases are kept.
  virtual void end_phase(std::string_view /*name*/) {}

  /// Whether this node's worker had no node in the previous attempt. True in the first attempt.
  virtual bool is_new_node() const { return true; }
  /// Reports that a node has computed wrong values; without `node_index`, it is unknown which one. Earlier
  /// checkpoints may be wrong too, so the job fails with kDefectiveNode and is not retried. The node's worker
  /// is quarantined (docs/worker-health.md). Not collective. Always returns an error, for the caller to
  /// return.
  virtual Status report_defective_node(std::optional<uint32_t> /*node_index*/, std::string_view reason) {
    return {ErrorCode::kDefectiveNode, std::string(reason)};
  }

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
  /// Returns CheckpointState::consumed_batch_counts[input_index], or 0 without a checkpoint.
  virtual uint64_t get_restored_batch_count(size_t /*input_index*/) const { return 0; }

 private:
  friend class RoundIterator;

  /// Fails unless the loop is the only source of this attempt's checkpoints.
  virtual Status enter_round_loop() { return {}; }
  /// Replaces this rank's records with those of the checkpoint.
  virtual void restore_loop_output() {}
  virtual Status save_loop_checkpoint(uint64_t round, const CheckpointState& state) {
    return save_checkpoint(round, state);
  }
};

}  // namespace lockstep
