#include "runtime/gang_context.h"

#include "runtime/user_function.h"

namespace lockstep {
namespace {

constexpr size_t kMaximumKeySizeBytes = 1024;
constexpr size_t kMaximumValueSizeBytes = size_t{1} << 20;

Status make_mixed_checkpoints_error() {
  return {
      ErrorCode::kInvalidArgument,
      "a gang function may either call iterate_rounds once, or save its checkpoints with save_checkpoint"};
}

}  // namespace

GangContext::GangContext(WorkerChannel& channel, const proto::StartRank& command,
                         RuntimeCommunicator& communicator)
    : ProcessContext(channel, command, command.rank()),
      command_(command),
      communicator_(communicator),
      buffers_(channel, communicator),
      checkpointed_output_(output(), command),
      checkpoint_writer_(channel, communicator, checkpointed_output_, command.restored_round()) {}

Status GangContext::start_function(RankOptions options) {
  if (command_.has_checkpoint()) {
    LOCKSTEP_ASSIGN_OR_RETURN(CheckpointReader reader, CheckpointReader::open(channel(), communicator_));
    if (checkpoint_reader_.emplace(std::move(reader)).omits_records())
      replay_.emplace(command_.restored_round());
  }
  if (!options.has_external_communication) checkpointed_output_.track_header(communicator_, *this);
  return {};
}

Status GangContext::finish_function(const Status& outcome) {
  communicator_.flush_timeline();
  LOCKSTEP_RETURN_IF_ERROR(outcome);
  LOCKSTEP_RETURN_IF_ERROR(checkpointed_output_.finish_header());
  LOCKSTEP_RETURN_IF_ERROR(flush_output());
  LOCKSTEP_RETURN_IF_ERROR(wait_for_checkpoint());
  proto::ProcessMessage message;
  *message.mutable_profile() = profiler_.get_profile();
  return channel().send_message(std::move(message));
}

Status GangContext::run_function(const std::function<Status(Gang&)>& function, RankOptions options) {
  LOCKSTEP_RETURN_IF_ERROR(start_function(options));
  const Status outcome = call_user_function<Gang>(function, *this);
  if (!replay_ || !replay_->is_checkpoint_complete()) return finish_function(outcome);
  replay_.reset();
  output().restore_output();
  return finish_function(call_user_function<Gang>(function, *this));
}

void GangContext::handle_record(ByteSpan record) {
  if (replay_) replay_->handle_record();
  checkpointed_output_.handle_record(record);
}

Status GangContext::write_record(ByteSpan record) {
  handle_record(record);
  return ProcessContext::write_record(record);
}

Status GangContext::write_record(uint32_t partition_index, ByteSpan record) {
  handle_record(record);
  return ProcessContext::write_record(partition_index, record);
}

Status GangContext::put(std::string_view key, std::string_view value) {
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

Status GangContext::fence() {
  LOCKSTEP_RETURN_IF_ERROR(communicator_.check_all_ranks_active("fence"));
  const TimelineSpan span(communicator_, "fence");
  proto::ProcessMessage request;
  request.mutable_fence()->Swap(&next_fence_);
  const uint64_t sequence_number = communicator_.enter_runtime_collective(OperationKind::kFence, 0);
  LOCKSTEP_RETURN_IF_ERROR(channel().call_worker(std::move(request)).status());
  communicator_.complete_runtime_collective(sequence_number);
  return {};
}

Result<std::string> GangContext::get(std::string_view key) {
  proto::ProcessMessage request;
  request.mutable_get()->set_key(std::string(key));
  LOCKSTEP_ASSIGN_OR_RETURN(const WorkerChannel::Message reply, channel().call_worker(std::move(request)));
  return reply.content.reply().value();
}

Status GangContext::plan_checkpoint(const CheckpointState& state) {
  return checkpoint_writer_.update_layout(state);
}

Status GangContext::enter_round_loop() {
  if (std::exchange(has_round_loop_, true) || checkpoint_writer_.last_round() != command_.restored_round())
    return make_mixed_checkpoints_error();
  return {};
}

void GangContext::restore_loop_output() {
  checkpointed_output_.restore_output(CheckpointedOutput::Phase::kHasEnteredLoop);
}

Status GangContext::save_checkpoint(uint64_t round, const CheckpointState& state) {
  return has_round_loop_ ? make_mixed_checkpoints_error() : save_loop_checkpoint(round, state);
}

Status GangContext::save_loop_checkpoint(uint64_t round, const CheckpointState& state) {
  if (command_.stage().minimum_rank_count() > 0 && !state.rank_state.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a stage with minimum_rank_count cannot save rank_state, because the next attempt "
                      "may have another rank count");
  }
  if (replay_) {
    LOCKSTEP_RETURN_IF_ERROR(checkpointed_output_.flush_records());
    LOCKSTEP_ASSIGN_OR_RETURN(const bool is_new_round, replay_->handle_save(round, communicator_));
    if (!is_new_round) return {};
  }
  const TimelineSpan span(communicator_, "save_checkpoint");
  return checkpoint_writer_.save_checkpoint(round, state);
}

Status GangContext::wait_for_checkpoint() {
  const TimelineSpan span(communicator_, "wait_for_checkpoint");
  return checkpoint_writer_.wait_for_checkpoint();
}

uint64_t GangContext::restored_round() const {
  checkpointed_output_.restore_output(CheckpointedOutput::Phase::kHasReadRound);
  return replay_ ? 0 : command_.restored_round();
}

std::function<Status()> GangContext::exchange_flush_callback(std::function<Status()> callback) {
  return checkpointed_output_.exchange_flush_callback(std::move(callback));
}

void GangContext::report_work(double work_amount, Duration busy_duration) {
  profiler_.add_work(work_amount);
  if (command_.stage().replaces_stragglers() && communicator_.local_rank() == 0)
    progress_reporter().report_work(work_amount, busy_duration);
}

Status GangContext::report_defective_node(std::optional<uint32_t> node_index, std::string_view reason) {
  if (node_index >= communicator_.node_count()) {
    return make_error(ErrorCode::kInvalidArgument, "node_index is {}, but the attempt has {} nodes",
                      *node_index, communicator_.node_count());
  }
  Status status = Gang::report_defective_node(node_index, reason);
  // The worker ends the attempt now, whatever the program does with the status.
  proto::Finish finish;
  if (node_index) finish.set_defective_node_index(*node_index);
  LOCKSTEP_RETURN_IF_ERROR(send_finish(channel(), status, std::move(finish)));
  return status;
}

Result<std::string> GangContext::restore_shared_state() {
  LOCKSTEP_RETURN_IF_ERROR(begin_restore());
  return checkpoint_reader_->restore_shared_state();
}

Result<std::string> GangContext::restore_rank_state() {
  LOCKSTEP_RETURN_IF_ERROR(begin_restore());
  return checkpoint_reader_->restore_rank_state();
}

Status GangContext::restore_array(size_t array_index, std::span<const ArrayPatch> patches) {
  LOCKSTEP_RETURN_IF_ERROR(begin_restore());
  return checkpoint_reader_->restore_array(array_index, patches);
}

void GangContext::set_annotation(std::string annotation) {
  checkpointed_output_.set_annotation(std::move(annotation));
}

Result<RestoredAnnotations> GangContext::read_annotations() const {
  RestoredAnnotations annotations;
  if (!checkpoint_reader_) return annotations;
  LOCKSTEP_ASSIGN_OR_RETURN(annotations.rank_annotation, checkpoint_reader_->read_annotation());
  annotations.root_annotation = checkpoint_reader_->root_annotation();
  annotations.has_output_of_other_rank_count =
      command_.has_checkpoint_output() && checkpoint_reader_->get_saved_rank_count() != rank_count();
  return annotations;
}

Status GangContext::request_warm_template(std::string_view libraries) {
  proto::ProcessMessage message;
  message.set_request_warm_template(std::string(libraries));
  return channel().send_message(std::move(message));
}

Status GangContext::begin_restore() {
  checkpointed_output_.restore_output(CheckpointedOutput::Phase::kHasReadState);
  if (!checkpoint_reader_ || replay_)
    return make_error(ErrorCode::kNotFound, "the stage has no acknowledged checkpoint");
  if (checkpoint_writer_.last_round() == restored_round()) return {};
  return make_error(ErrorCode::kFailedPrecondition, "the checkpoint of round {} is replaced by round {}",
                    restored_round(), checkpoint_writer_.last_round());
}

}  // namespace lockstep
