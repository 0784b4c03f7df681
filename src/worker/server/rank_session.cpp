#include "worker/server/rank_session.h"

#include "common/rank_resources.h"
#include "lockstep/checkpoint.h"
#include "process/process_inspection.h"
#include "worker/core/failure.h"
#include "worker/server/process_setup.h"
#include "worker/server/warm_templates.h"

namespace lockstep {
namespace {

// A SIGSTOP of the rank itself needs no inspection. A program without the runtime is often the child of a
// wrapper script, and only an inspection finds that it is stopped.
constexpr Duration kRuntimeRankInspectionInterval = std::chrono::seconds(4);
constexpr Duration kPlainRankInspectionInterval = std::chrono::milliseconds(500);

}  // namespace

NodeServers::NodeServers(RetainedMemory& retained_memory, GangMachine& machine, const proto::GangData& data)
    : memory(retained_memory, machine.launch(), machine.topology().local_rank_count(),
             machine.topology().local_rank_count() *
                 get_rank_resources(machine.definition().stage()).memory_bytes),
      versions(machine.attempt_id().value, data, machine.get_batches(),
               memory.get_lease().get_files().get_input_history()),
      batches(machine, versions),
      buffers(machine, memory, versions) {
  memory.start_attempt(data);
}

ProcessAssignment make_gang_assignment(GangMachine& machine, uint32_t rank, std::string name) {
  const proto::LaunchGang& launch = machine.launch();
  return {.job_id = launch.job_id(),
          .stage_index = launch.stage_index(),
          .attempt_id = launch.attempt_id(),
          .attempt_number = launch.attempt_number(),
          .process_index = rank,
          .name = std::move(name),
          .on_failure = std::bind_front(&GangMachine::handle_failure, &machine)};
}

RankSession::RankSession(WorkerContext& context, GangMachine& machine, NodeData& data, uint32_t local_rank,
                         std::function<void(ProcessExit)> on_exit)
    : warm_templates_(*context.warm_templates),
      machine_(machine),
      data_(data),
      local_rank_(local_rank),
      rank_(machine.topology().first_local_rank() + local_rank),
      slot_(std::in_place, context.slots, get_rank_resources(machine.definition().stage())),
      process_(context, make_assignment(std::move(on_exit)),
               machine.definition().program().uses_runtime() ? kRuntimeRankInspectionInterval
                                                             : kPlainRankInspectionInterval),
      reads_(context.storage, process_, std::bind_front(&GangMachine::handle_failure, &machine)),
      needs_finish_(machine.definition().program().uses_runtime()) {}

ProcessAssignment RankSession::make_assignment(std::function<void(ProcessExit)> on_exit) {
  ProcessAssignment assignment = make_gang_assignment(machine_, rank_, fmt::format("rank {}", rank_));
  assignment.on_message = std::bind_front(&RankSession::handle_message, this);
  assignment.on_exit = std::move(on_exit);
  return assignment;
}

Environment RankSession::make_rank_environment() const {
  Environment environment{{"LOCKSTEP_RANK", std::to_string(rank_)},
                          {"LOCKSTEP_LOCAL_RANK", std::to_string(local_rank_)}};
  if (const auto gpus = slot_->get_visible_gpus()) environment[kGpuVariable] = *gpus;
  return environment;
}

void RankSession::enter_fence(const KeyValues& entries, Callback on_completed) {
  // `machine_` may already have completed the fence, whose answer is deferred.
  if (on_fence_completed_) {
    return fail_rank(make_error(ErrorCode::kFailedPrecondition,
                                "{} called a fence before its previous fence had completed",
                                process_.name()));
  }
  on_fence_completed_ = std::move(on_completed);
  machine_.handle_fence(local_rank_, entries);
}

void RankSession::acknowledge_checkpoint() {
  process_.send_reply(pending_checkpoints_.front().request_id);
  pending_checkpoints_.pop_front();
  ++acknowledged_checkpoint_count_;
  if (!pending_checkpoints_.empty() && machine_.is_active()) submit_oldest_checkpoint();
}

void RankSession::handle_checkpoint(uint64_t request_id, const proto::Checkpoint& request) {
  if (pending_checkpoints_.size() == kMaximumPendingCheckpointCount) {
    return fail_rank(make_error(ErrorCode::kFailedPrecondition,
                                "the checkpoint of round {} began while {} were unacknowledged",
                                request.round(), pending_checkpoints_.size()));
  }
  pending_checkpoints_.push_back({request_id, request, std::exchange(checkpoint_write_, std::nullopt)});
  if (pending_checkpoints_.size() == 1) submit_oldest_checkpoint();
}

void RankSession::submit_oldest_checkpoint() {
  PendingCheckpoint& checkpoint = pending_checkpoints_.front();
  if (checkpoint.write) {
    data_.servers->memory.add_checkpoint_write(checkpoint.write->content.write,
                                               std::move(checkpoint.write->file));
    data_.commits->get_writer(acknowledged_checkpoint_count_, proto::Part::ROLE_CONTENT)
        .add_write(local_rank_, std::move(checkpoint.write->content), [] {});
  }
  machine_.handle_checkpoint(local_rank_, checkpoint.request);
}

RankActivity RankSession::get_activity() const {
  if (reads_.has_pending_reads() || pending_write_count_ > 0 || !pending_checkpoints_.empty() ||
      on_fence_completed_ || waiting_request_)
    return {};
  const std::optional<ThreadUsage> usage = read_main_thread_usage(process_.pid());
  if (!usage) return {};
  return {.is_in_user_code = true, .is_runnable = usage->is_runnable, .cpu_time = usage->cpu_time};
}

void RankSession::fail_rank(const Status& status) {
  machine_.handle_failure(process_.make_failure(status, /*is_user_failure=*/true));
}

void RankSession::release_resources() {
  reads_.cancel_reads();
  slot_.reset();
}

void RankSession::handle_message(proto::ProcessMessage& message, std::vector<FileDescriptor> descriptors) {
  if (machine_.state() != GangMachine::State::kRunning || finish_hash_) return;
  needs_finish_ = true;
  ++request_count_;
  const uint64_t request_id = message.request_id();
  switch (message.message_case()) {
    case proto::ProcessMessage::kRead:
    case proto::ProcessMessage::kWaitForBatch:
    case proto::ProcessMessage::kWaitForSlots:
    case proto::ProcessMessage::kFindBuffer:
      if (!try_answer(message)) waiting_request_ = std::move(message);
      return;
    case proto::ProcessMessage::kCountBatches:
      return process_.send_reply(request_id, data_.servers->batches.count_batches(message.count_batches()));
    case proto::ProcessMessage::kAllocateBuffer:
      return send_file(request_id,
                       data_.servers->buffers.allocate_buffer(local_rank_, message.allocate_buffer()));
    case proto::ProcessMessage::kRetainBuffer:
      if (!descriptors.empty())
        data_.servers->buffers.retain_buffer(rank_, message.retain_buffer(), std::move(descriptors[0]));
      return process_.send_reply(request_id);
    case proto::ProcessMessage::kRequestWarmTemplate:
      return warm_templates_.load_libraries(machine_.definition(), message.request_warm_template());
    case proto::ProcessMessage::kWrite:
      return handle_write(request_id, std::move(*message.mutable_write()), std::move(descriptors));
    case proto::ProcessMessage::kRestoreOutput:
      return restore_output();
    case proto::ProcessMessage::kKeepsHeader:
      return machine_.handle_header_kept();
    case proto::ProcessMessage::kCheckpoint:
      return handle_checkpoint(request_id, message.checkpoint());
    case proto::ProcessMessage::kFence:
      return enter_fence(message.fence().entries(), [this, request_id] { process_.send_reply(request_id); });
    case proto::ProcessMessage::kGet:
      return handle_get(request_id, message.get());
    case proto::ProcessMessage::kHasCompletedBarrier:
      return data_.on_first_barrier();
    case proto::ProcessMessage::kProfile:
      profile_ = std::move(*message.mutable_profile());
      return;
    case proto::ProcessMessage::kFinish:
      return handle_finish(message.finish());
    default:
      return;
  }
}

void RankSession::handle_input_changed() {
  if (waiting_request_ && try_answer(*waiting_request_)) waiting_request_.reset();
}

bool RankSession::try_answer(const proto::ProcessMessage& message) {
  const uint64_t request_id = message.request_id();
  if (message.has_read()) return try_read(request_id, message.read());
  if (message.has_find_buffer()) return try_find_buffer(request_id, message.find_buffer());
  std::optional<proto::Reply> reply;
  if (message.has_wait_for_batch()) {
    reply = data_.servers->batches.describe_batch(message.wait_for_batch());
  } else if (machine_.get_batches().has_slots()) {
    reply.emplace();
  }
  if (reply) process_.send_reply(request_id, std::move(*reply));
  return reply.has_value();
}

bool RankSession::try_read(uint64_t request_id, const proto::Read& read) {
  if (read.has_batch_index()) {
    // The pages of a stream would exhaust the limit of retained input with its first batches.
    const auto manifest = data_.servers->batches.find_manifest(read);
    if (manifest) reads_.serve_read(request_id, read, *manifest);
    return manifest.has_value();
  }
  const proto::GangData& manifests = data_.manifests;
  reads_.serve_read(request_id, read, manifests.inputs(),
                    manifests.has_checkpoint() ? &manifests.checkpoint() : nullptr, &data_.servers->memory);
  return true;
}

bool RankSession::try_find_buffer(uint64_t request_id, const proto::BufferKey& key) {
  const std::optional<SharedFile> file = data_.servers->buffers.find_buffer(rank_, key);
  if (file) send_file(request_id, *file ? (*file)->duplicate() : FileDescriptor());
  return file.has_value();
}

void RankSession::send_file(uint64_t request_id, Result<FileDescriptor> file) {
  if (!file.ok()) return process_.send_error(request_id, file.status());
  process_.send_reply(request_id, {}, std::move(*file));
}

void RankSession::handle_write(uint64_t request_id, proto::Write write,
                               std::vector<FileDescriptor> descriptors) {
  const bool is_checkpoint = write.is_checkpoint();
  if (is_checkpoint && checkpoint_write_)
    return fail_rank({ErrorCode::kFailedPrecondition, "a checkpoint has more than one Write"});
  Result<MappedWrite> mapped_write = MappedWrite::map_write(std::move(write), descriptors);
  if (!mapped_write.ok()) {
    const bool is_user_failure = mapped_write.status().code() == ErrorCode::kInvalidArgument;
    return machine_.handle_failure(process_.make_failure(mapped_write.status(), is_user_failure));
  }
  if (is_checkpoint) {
    checkpoint_write_ = CheckpointWrite{std::move(*mapped_write), std::move(descriptors[0])};
    return;
  }
  ++pending_write_count_;
  PartWriter& writer = data_.commits->get_writer(
      acknowledged_checkpoint_count_ + pending_checkpoints_.size(),
      mapped_write->write.is_output_tail() ? proto::Part::ROLE_OUTPUT_TAIL : proto::Part::ROLE_OUTPUT);
  writer.add_write(local_rank_, std::move(*mapped_write), [this, request_id] {
    --pending_write_count_;
    process_.send_reply(request_id);
  });
}

void RankSession::restore_output() {
  if (pending_write_count_ > 0 || acknowledged_checkpoint_count_ + pending_checkpoints_.size() > 0)
    return fail_rank(
        {ErrorCode::kFailedPrecondition, "restore_output follows a Checkpoint or a pending Write"});
  data_.commits->get_writer(0, proto::Part::ROLE_OUTPUT).discard_writes(local_rank_);
  machine_.handle_output_restored();
}

void RankSession::handle_get(uint64_t request_id, const proto::Get& get) {
  proto::Reply reply;
  if (const auto value = machine_.find_value(get.key())) {
    reply.set_value(std::string(*value));
  } else {
    *reply.mutable_error() =
        to_proto(make_error(ErrorCode::kNotFound, "no fence has published the key '{}'", get.key()));
  }
  process_.send_reply(request_id, std::move(reply));
}

void RankSession::report_defective_node(uint32_t node_index, const Status& reason) {
  const uint32_t worker_id = machine_.launch().nodes(static_cast<int>(node_index)).address().worker_id();
  proto::Failure failure = process_.make_failure(
      make_error(ErrorCode::kDefectiveNode, "{} found that worker {} (node {}) computes wrong values: {}",
                 process_.name(), worker_id, node_index, reason.message()),
      /*is_user_failure=*/false);
  failure.set_suspect_worker_id(worker_id);
  machine_.handle_failure(std::move(failure));
}

void RankSession::handle_finish(const proto::Finish& finish) {
  if (const Status status = to_status(finish.error()); !status.ok()) {
    if (finish.has_defective_node_index() &&
        std::cmp_less(finish.defective_node_index(), machine_.launch().nodes_size()))
      return report_defective_node(finish.defective_node_index(), status);
    return machine_.handle_failure(process_.make_failure(
        status.with_context(process_.name()), /*is_user_failure=*/!data_.has_closed_link(local_rank_)));
  }
  finish_hash_ = finish.collective_hash();
  // A program that has only attached the library continues, and its exit status decides.
  if (!machine_.definition().program().uses_runtime()) return;
  process_.flush_output();
  report_success();
}

void RankSession::report_success() {
  // The coordinator may launch the next gang on these GPUs before this node hears of the commit.
  slot_.reset();
  if (data_.profiler) data_.profiler->add_rank(profile_, /*is_first_rank=*/local_rank_ == 0);
  machine_.handle_rank_finished(local_rank_, finish_hash_);
}

void RankSession::handle_exit(ProcessExit exit) {
  if (finish_hash_ && machine_.definition().program().uses_runtime()) return;
  const bool has_succeeded = exit.is_success() && (finish_hash_ || !needs_finish_);
  if (!profile_.has_usage()) {
    profile_.mutable_usage()->set_cpu_seconds(to_seconds(exit.user_time + exit.system_time));
    profile_.mutable_usage()->set_communication_seconds(to_seconds(exit.system_time));
  }
  if (has_succeeded) return report_success();
  machine_.handle_failure(process_.make_exit_failure(exit));
}

}  // namespace lockstep
