#pragma once

#include "runtime/checkpoint_annotations.h"
#include "runtime/checkpoint_reader.h"
#include "runtime/checkpoint_replay.h"
#include "runtime/checkpoint_writer.h"
#include "runtime/process_context.h"
#include "runtime/rank_profiler.h"
#include "runtime/retainable_buffers.h"
#include "runtime/warm_template.h"

namespace lockstep {

struct RankOptions {
  bool has_external_communication = false;  ///< The ranks may use MPI or PyTorch.
};

/// The Gang of a rank that a worker has started. The constructor's arguments must outlive it.
class GangContext final : public ProcessContext<Gang>,
                          public CheckpointAnnotations,
                          public WarmTemplateRequester {
 public:
  GangContext(WorkerChannel& channel, const proto::StartRank& command, RuntimeCommunicator& communicator);

  /// Collective. Precedes the program's use of this Gang.
  Status start_function(RankOptions options);
  /// Returns `outcome` if it is an error. Otherwise waits until the worker has the output and the last
  /// checkpoint is acknowledged.
  Status finish_function(const Status& outcome);
  /// Calls `function` between start_function and finish_function.
  Status run_function(const std::function<Status(Gang&)>& function, RankOptions options);

  uint32_t rank() const override { return command_.rank(); }
  uint32_t rank_count() const override { return communicator_.rank_count(); }
  Communicator& communicator() override { return communicator_; }

  Result<std::vector<PartitionSize>> get_partition_sizes(size_t input_index) const override;
  std::unique_ptr<RecordReader> open_input(size_t input_index) override;
  std::unique_ptr<RecordReader> open_partitions(size_t input_index,
                                                std::span<const uint32_t> partition_indices) override;
  Result<std::optional<InputBatch>> wait_for_batch(size_t input_index, uint64_t batch_index) override;
  Result<uint64_t> get_available_batch_count(size_t input_index) override;
  std::unique_ptr<RecordReader> open_batch(size_t input_index, uint64_t batch_index) override;
  std::unique_ptr<RecordReader> open_batch_partitions(size_t input_index, uint64_t batch_index,
                                                      std::span<const uint32_t> partition_indices) override;
  uint64_t get_restored_batch_count(size_t input_index) const override;
  Status wait_for_slots() override;

  Result<SharedBuffer> allocate_retainable_buffer(size_t size_bytes, BufferScope scope) override {
    return buffers_.allocate_buffer(size_bytes, scope);
  }
  Result<RetainedBuffer> retain_buffer(std::string_view key, const SharedBuffer& buffer,
                                       BufferScope scope) override {
    return buffers_.retain_buffer(key, buffer, scope);
  }
  Result<std::optional<RetainedBuffer>> find_retained_buffer(std::string_view key,
                                                             BufferScope scope) override {
    return buffers_.find_buffer(key, scope);
  }

  Status write_record(ByteSpan record) override;
  Status write_record(uint32_t partition_index, ByteSpan record) override;
  std::function<Status()> exchange_flush_callback(std::function<Status()> callback) override;
  void report_work(double work_amount, Duration busy_duration) override;
  void end_phase(std::string_view name) override { profiler_.end_phase(name); }

  bool is_new_node() const override { return command_.is_new_node(); }
  Status report_defective_node(std::optional<uint32_t> node_index, std::string_view reason) override;

  Status put(std::string_view key, std::string_view value) override;
  Status fence() override;
  Result<std::string> get(std::string_view key) override;

  Status plan_checkpoint(const CheckpointState& state) override;
  Status save_checkpoint(uint64_t round, const CheckpointState& state) override;
  Status wait_for_checkpoint() override;
  uint64_t restored_round() const override;
  Result<std::string> restore_shared_state() override;
  Result<std::string> restore_rank_state() override;
  Status restore_array(size_t array_index, std::span<const ArrayPatch> patches) override;

  void set_annotation(std::string annotation) override;
  void report_kept_header() override { checkpointed_output_.report_kept_header(); }
  Result<RestoredAnnotations> read_annotations() const override;

  Status request_warm_template(std::string_view libraries) override;

 private:
  Status enter_round_loop() override;
  void restore_loop_output() override;
  Status save_loop_checkpoint(uint64_t round, const CheckpointState& state) override;

  void handle_record(ByteSpan record);
  bool is_batched(size_t input_index) const;
  /// Fails for a batched input.
  Result<uint32_t> get_partition_count(size_t input_index) const;
  /// Returns this rank's share of an input's or a batch's partitions.
  std::vector<uint32_t> select_partitions(size_t input_index, uint32_t partition_count) const;
  std::unique_ptr<RecordReader> read_partitions(proto::Read selection,
                                                std::span<const uint32_t> partition_indices);
  Status begin_restore();

  const proto::StartRank& command_;
  RuntimeCommunicator& communicator_;
  proto::Fence next_fence_;
  std::map<size_t, uint64_t> known_batch_counts_;  ///< That have arrived, by input index.
  RankProfiler profiler_{channel(), communicator_};
  RetainableBuffers buffers_;
  mutable CheckpointedOutput checkpointed_output_;
  CheckpointWriter checkpoint_writer_;
  std::optional<CheckpointReader> checkpoint_reader_;
  std::optional<CheckpointReplay> replay_;  ///< While it is set, the function sees no checkpoint.
  bool has_round_loop_ = false;
};

}  // namespace lockstep
