#include "runtime/rank_runner.h"

#include <numeric>

#include "runtime/checkpoint_annotations.h"
#include "runtime/checkpoint_reader.h"
#include "runtime/checkpoint_writer.h"
#include "runtime/process_context.h"
#include "runtime/span_sender.h"
#include "runtime/user_function.h"
#include "runtime/worker_link_provider.h"

namespace lockstep {
namespace {

constexpr size_t kMaximumKeySizeBytes = 1024;
constexpr size_t kMaximumValueSizeBytes = size_t{1} << 20;
// The worker's timeout must expire first, because its error names the missing ranks.
constexpr Duration kTimeoutMargin = std::chrono::seconds(5);

class GangContext final : public ProcessContext<Gang>, public CheckpointAnnotations {
 public:
  GangContext(WorkerChannel& channel, const proto::StartRank& command, RuntimeCommunicator& communicator)
      : ProcessContext(channel, command, command.rank()),
        command_(command),
        communicator_(communicator),
        checkpointed_output_(output(), command),
        checkpoint_writer_(channel, communicator, checkpointed_output_, command.restored_round()) {}

  Status run_function(const std::function<Status(Gang&)>& function, RankOptions options) {
    if (command_.has_checkpoint()) {
      LOCKSTEP_ASSIGN_OR_RETURN(
          CheckpointReader reader,
          CheckpointReader::open(channel(), communicator_, options.recovers_omitted_records));
      checkpoint_reader_.emplace(std::move(reader));
    }
    if (!options.has_external_communication) checkpointed_output_.track_header(communicator_, *this);
    const Status outcome = call_user_function<Gang>(function, *this);
    communicator_.flush_timeline();
    LOCKSTEP_RETURN_IF_ERROR(outcome);
    LOCKSTEP_RETURN_IF_ERROR(checkpointed_output_.finish_header());
    LOCKSTEP_RETURN_IF_ERROR(flush_output());
    return wait_for_checkpoint();
  }

  Status write_record(ByteSpan record) override {
    checkpointed_output_.handle_record(record);
    return ProcessContext::write_record(record);
  }

  Status write_record(uint32_t partition_index, ByteSpan record) override {
    checkpointed_output_.handle_record(record);
    return ProcessContext::write_record(partition_index, record);
  }

  uint32_t rank() const override { return command_.rank(); }
  uint32_t rank_count() const override { return communicator_.rank_count(); }
  Communicator& communicator() override { return communicator_; }

  Result<std::vector<PartitionSize>> get_partition_sizes(size_t input_index) const override {
    LOCKSTEP_RETURN_IF_ERROR(check_input_index(input_index));
    const proto::InputSummary& summary = command_.inputs(static_cast<int>(input_index));
    std::vector<PartitionSize> sizes;
    for (int index = 0; index < summary.partition_record_counts_size(); ++index) {
      sizes.push_back({summary.partition_record_counts(index), summary.partition_sizes_bytes(index)});
    }
    return sizes;
  }

  std::unique_ptr<RecordReader> open_input(size_t input_index) override {
    if (Status status = check_input_index(input_index); !status.ok())
      return std::make_unique<FailedReader>(status);
    const uint64_t partition_count = get_partition_count(input_index);
    const bool is_broadcast =
        command_.inputs(static_cast<int>(input_index)).edge() == proto::EDGE_KIND_BROADCAST;
    const uint64_t begin = is_broadcast ? 0 : partition_count * rank() / rank_count();
    const uint64_t end = is_broadcast ? partition_count : partition_count * (rank() + 1) / rank_count();
    std::vector<uint32_t> partition_indices(end - begin);
    std::iota(partition_indices.begin(), partition_indices.end(), begin);
    return open_partitions(input_index, partition_indices);
  }

  std::unique_ptr<RecordReader> open_partitions(size_t input_index,
                                                std::span<const uint32_t> partition_indices) override {
    if (Status status = check_partition_indices(input_index, partition_indices); !status.ok())
      return std::make_unique<FailedReader>(status);
    if (partition_indices.empty()) return std::make_unique<InputReader>(channel(), std::nullopt);
    proto::Read selection;
    selection.set_input_index(input_index);
    selection.mutable_keys()->Add(partition_indices.begin(), partition_indices.end());
    return std::make_unique<InputReader>(channel(), std::move(selection));
  }

  Status put(std::string_view key, std::string_view value) override {
    if (key.size() > kMaximumKeySizeBytes || value.size() > kMaximumValueSizeBytes) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the key has {} bytes and the value {}; the limits are {} and {}", key.size(),
                        value.size(), kMaximumKeySizeBytes, kMaximumValueSizeBytes);
    }
    proto::KeyValue& entry = *next_fence_.add_entries();
    entry.set_key(std::string(key));
    entry.set_value(std::string(value));
    return {};
  }

  Status fence() override {
    LOCKSTEP_RETURN_IF_ERROR(communicator_.check_all_ranks_active("fence"));
    const TimelineSpan span(communicator_, "fence");
    proto::ProcessMessage request;
    request.mutable_fence()->Swap(&next_fence_);
    const uint64_t sequence_number = communicator_.enter_runtime_collective(OperationKind::kFence, 0);
    LOCKSTEP_RETURN_IF_ERROR(channel().call_worker(std::move(request)).status());
    communicator_.complete_runtime_collective(sequence_number);
    return {};
  }

  Result<std::string> get(std::string_view key) override {
    proto::ProcessMessage request;
    request.mutable_get()->set_key(std::string(key));
    LOCKSTEP_ASSIGN_OR_RETURN(const WorkerChannel::Message reply, channel().call_worker(std::move(request)));
    return reply.content.reply().value();
  }

  Status plan_checkpoint(const CheckpointState& state) override {
    return checkpoint_writer_.update_layout(state);
  }

  Status save_checkpoint(uint64_t round, const CheckpointState& state) override {
    if (command_.stage().minimum_rank_count() > 0 && !state.rank_state.empty()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "a stage with minimum_rank_count cannot save rank_state, because the next attempt "
                        "may have another rank count");
    }
    const TimelineSpan span(communicator_, "save_checkpoint");
    return checkpoint_writer_.save_checkpoint(round, state);
  }
  Status wait_for_checkpoint() override {
    const TimelineSpan span(communicator_, "wait_for_checkpoint");
    return checkpoint_writer_.wait_for_checkpoint();
  }

  uint64_t restored_round() const override {
    checkpointed_output_.restore_output(CheckpointedOutput::Phase::kHasReadRound);
    return command_.restored_round();
  }

  std::function<Status()> exchange_flush_callback(std::function<Status()> callback) override {
    return checkpointed_output_.exchange_flush_callback(std::move(callback));
  }

  void report_work(double work_amount, Duration busy_duration) override {
    if (command_.stage().replaces_stragglers() && communicator_.local_rank() == 0)
      progress_reporter().report_work(work_amount, busy_duration);
  }

  Result<std::string> restore_shared_state() override {
    LOCKSTEP_RETURN_IF_ERROR(begin_restore());
    return checkpoint_reader_->restore_shared_state();
  }

  Result<std::string> restore_rank_state() override {
    LOCKSTEP_RETURN_IF_ERROR(begin_restore());
    return checkpoint_reader_->restore_rank_state();
  }

  Status restore_array(size_t array_index, std::span<const ArrayPatch> patches) override {
    LOCKSTEP_RETURN_IF_ERROR(begin_restore());
    return checkpoint_reader_->restore_array(array_index, patches);
  }

  void set_annotation(std::string annotation) override {
    checkpointed_output_.set_annotation(std::move(annotation));
  }

  void report_kept_header() override { checkpointed_output_.report_kept_header(); }

  Result<RestoredAnnotations> read_annotations() const override {
    RestoredAnnotations annotations;
    if (!checkpoint_reader_) return annotations;
    LOCKSTEP_ASSIGN_OR_RETURN(annotations.rank_annotation, checkpoint_reader_->read_annotation());
    annotations.root_annotation = checkpoint_reader_->root_annotation();
    annotations.has_output_of_other_rank_count =
        command_.has_checkpoint_output() && checkpoint_reader_->get_saved_rank_count() != rank_count();
    return annotations;
  }

 private:
  uint32_t get_partition_count(size_t input_index) const {
    return command_.inputs(static_cast<int>(input_index)).partition_record_counts_size();
  }

  Status check_partition_indices(size_t input_index, std::span<const uint32_t> partition_indices) const {
    LOCKSTEP_RETURN_IF_ERROR(check_input_index(input_index));
    for (const uint32_t partition_index : partition_indices) {
      if (partition_index < get_partition_count(input_index)) continue;
      return make_error(ErrorCode::kInvalidArgument,
                        "partition index {} is not below the partition count {} of input {}", partition_index,
                        get_partition_count(input_index), input_index);
    }
    return {};
  }

  Status begin_restore() {
    checkpointed_output_.restore_output(CheckpointedOutput::Phase::kHasReadState);
    if (!checkpoint_reader_)
      return make_error(ErrorCode::kNotFound, "the stage has no acknowledged checkpoint");
    if (checkpoint_writer_.last_round() == restored_round()) return {};
    return make_error(ErrorCode::kFailedPrecondition, "the checkpoint of round {} is replaced by round {}",
                      restored_round(), checkpoint_writer_.last_round());
  }

  const proto::StartRank& command_;
  RuntimeCommunicator& communicator_;
  proto::Fence next_fence_;
  mutable CheckpointedOutput checkpointed_output_;
  CheckpointWriter checkpoint_writer_;
  std::optional<CheckpointReader> checkpoint_reader_;
};

CommunicatorOptions make_communicator_options(WorkerChannel& channel, const proto::StartRank& command,
                                              std::vector<FileDescriptor> descriptors) {
  LOCKSTEP_CHECK(descriptors.size() == 3);
  CommunicatorOptions options{
      .rank = command.rank(),
      .node_rank_counts = {command.node_rank_counts().begin(), command.node_rank_counts().end()},
      .attempt_id = {command.attempt_id()},
      .timeout = from_seconds(command.stage().collective_timeout_seconds()) + kTimeoutMargin,
      .files = {.memory = std::move(descriptors[0]), .status_page = std::move(descriptors[1])},
      .link_provider = std::make_unique<WorkerLinkProvider>(std::move(descriptors[2])),
      .host_rank_count = command.host_rank_count(),
      .span_sink = create_span_sender(channel, command),
      .uses_single_host_schedules = command.uses_single_host_schedules(),
  };
  if (command.rank() == 0) {
    options.on_first_barrier = [&channel] {
      proto::ProcessMessage message;
      message.set_has_completed_barrier(true);
      static_cast<void>(channel.send_message(message));  // Only the reported wire-up time depends on it.
    };
  }
  return options;
}

}  // namespace

Status run_rank(WorkerChannel& channel, WorkerChannel::Message command,
                const std::function<Status(Gang&)>& function, RankOptions options) {
  const proto::StartRank& start = command.content.start_rank();
  const auto communicator =
      create_communicator(make_communicator_options(channel, start, std::move(command.descriptors)));
  const Status outcome = communicator.ok()
                             ? GangContext(channel, start, **communicator).run_function(function, options)
                             : communicator.status();
  LOCKSTEP_RETURN_IF_ERROR(
      send_finish(channel, outcome, outcome.ok() ? (*communicator)->collective_hash() : 0));
  return outcome;
}

}  // namespace lockstep
