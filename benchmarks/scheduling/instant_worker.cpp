#include "instant_worker.h"

#include "storage/format/fingerprint.h"

namespace lockstep {
namespace {

namespace wire = storage::wire;

constexpr uint64_t kBlockSizeBytes = 100'000'000;
// These two are the page sizes of a real worker.
constexpr size_t kFinishedTaskPageSizeBytes = size_t{256} << 10;
constexpr int kInventoryPageReplicaCount = 2000;

constexpr uint64_t kNodeTileCount = 5;

proto::BlockId make_block_id(uint64_t writer_id, uint64_t unique_id) {
  proto::BlockId id;
  id.set_writer_id(writer_id);
  id.set_unique_id(unique_id);
  return id;
}

proto::Part make_empty_part(uint64_t writer_id, uint64_t block_index) {
  proto::Part part;
  *part.mutable_block()->mutable_id() =
      make_block_id(writer_id, combine_fingerprints(writer_id, block_index));
  part.mutable_block()->set_size_bytes(kBlockSizeBytes);
  return part;
}

void add_section(proto::Part& part, uint64_t key, uint64_t size_bytes) {
  part.add_section_keys(key);
  part.add_section_sizes_bytes(size_bytes);
  part.add_section_record_counts(1);
  part.add_section_crc32cs(key);
}

/// Without a `partition_count`, the output is the partition of the task's index.
proto::Part make_part(const proto::TaskAttempt& attempt, uint32_t partition_count) {
  proto::Part part = make_empty_part(attempt.attempt_id(), 0);
  if (partition_count > 0) {
    part.mutable_section_table()->set_bucket_count(partition_count);
    part.mutable_section_table()->set_bucket_capacity(1);
    part.mutable_section_table()->set_maximum_key(partition_count - 1);
    part.mutable_section_table()->set_fingerprint(attempt.task_index() + 1);
    return part;
  }
  add_section(part, attempt.task_index(), kBlockSizeBytes);
  return part;
}

}  // namespace

proto::WorkerEvent& InstantWorker::add_event() {
  messages_.emplace_back().set_incarnation(1);
  return *messages_.back().add_events();
}

void InstantWorker::send_registration() {
  messages_.clear();
  proto::RegisterWorker& registration = *add_event().mutable_register_worker();
  registration.mutable_address()->set_worker_id(worker_id_);
  registration.mutable_address()->set_host("host" + std::to_string(worker_id_));
  registration.mutable_address()->set_failure_domain(std::to_string(worker_id_));
  registration.set_slot_count(slot_count_);
  for (const proto::LaunchTask& task : running_tasks_) *registration.add_running_tasks() = task.attempt();
  for (const auto& [stage, partition_count] : partition_counts_) registration.add_job_ids(stage.first);
  if (gang_) registration.add_gangs()->set_attempt_id(gang_->attempt_id());
  reported_task_count_ = 0;
  registration.set_has_more_finished_tasks(add_finished_tasks(*registration.mutable_finished_tasks()));
}

bool InstantWorker::add_finished_tasks(google::protobuf::RepeatedPtrField<proto::TaskFinished>& page) {
  for (size_t size_bytes = 0;
       reported_task_count_ < finished_tasks_.size() && size_bytes < kFinishedTaskPageSizeBytes;)
    size_bytes += (*page.Add() = finished_tasks_[reported_task_count_++]).ByteSizeLong();
  return reported_task_count_ < finished_tasks_.size();
}

void InstantWorker::handle_command(const proto::Command& command) {
  if (command.has_worker_accepted()) send_inventory();
  if (command.has_storage()) handle_storage_command(command.storage());
  handle_gang_command(command);
  if (command.has_define_stage()) {
    const proto::DefineStage& definition = command.define_stage();
    partition_counts_[{definition.job_id(), definition.stage_index()}] =
        definition.stage().output_partition_count();
  }
  if (command.has_launch_task()) running_tasks_.emplace_back(command.launch_task()).clear_inputs();
  if (command.has_kill_task()) {
    std::erase_if(running_tasks_, [&](const proto::LaunchTask& task) {
      return task.attempt().attempt_id() == command.kill_task().attempt_id();
    });
  }
  if (command.has_release_job()) {
    const uint64_t job_id = command.release_job().job_id();
    std::erase_if(partition_counts_, [&](const auto& entry) { return entry.first.first == job_id; });
    std::erase_if(finished_tasks_, [&](const auto& task) { return task.attempt().job_id() == job_id; });
  }
  if (command.request_finished_tasks()) {
    proto::FinishedTaskPage& page = *add_event().mutable_finished_task_page();
    page.set_has_more(add_finished_tasks(*page.mutable_tasks()));
  }
}

size_t InstantWorker::finish_tasks(std::vector<InstantWorker>& workers) {
  for (const proto::LaunchTask& task : running_tasks_) {
    const proto::TaskAttempt& attempt = task.attempt();
    proto::TaskFinished& finished = finished_tasks_.emplace_back();
    *finished.mutable_attempt() = attempt;
    finished.set_input_fingerprint(task.input_fingerprint());
    proto::Part& part = *finished.add_parts() =
        make_part(attempt, partition_counts_.at({attempt.job_id(), attempt.stage_index()}));
    store_block(*part.mutable_block(), std::max(1U, task.output_replication_factor()), workers);
    *add_event().mutable_task_finished() = finished;
  }
  return std::exchange(running_tasks_, {}).size();
}

void InstantWorker::handle_gang_command(const proto::Command& command) {
  if (command.has_launch_gang()) {
    gang_ = command.launch_gang();
    commit_count_ = 0;
    acknowledged_round_ = gang_->data().restored_round();
    add_event().mutable_gang_launched()->set_attempt_id(gang_->attempt_id());
    if (gang_->node_index() == 0) add_event().mutable_gang_wired_up()->set_attempt_id(gang_->attempt_id());
  }
  if (command.has_commit_result() && command.commit_result().error().code() == 0) ++acknowledged_round_;
  if (command.has_abort_gang()) {
    gang_.reset();
    add_event().mutable_gang_released()->set_attempt_id(command.abort_gang().attempt_id());
  }
}

void InstantWorker::commit_checkpoint(std::vector<InstantWorker>& workers) {
  if (!gang_ || gang_->node_index() != 0 ||
      gang_->data().restored_round() + commit_count_ > acknowledged_round_)
    return;
  proto::CommitGang commit;
  commit.set_attempt_id(gang_->attempt_id());
  commit.set_sequence_number(++commit_count_);
  commit.set_round(acknowledged_round_ + 1);
  uint64_t key_count = 0;
  for (const proto::GangNode& node : gang_->nodes()) {
    proto::Part& part = *commit.mutable_manifest()->add_parts() =
        make_empty_part(gang_->attempt_id(), commit_count_ << 32 | key_count);
    for (uint64_t count = 0; count < kNodeTileCount; ++count)
      add_section(part, key_count++, kBlockSizeBytes / kNodeTileCount);
    workers[node.address().worker_id() - 1].store_block(*part.mutable_block(), gang_->replication_factor(),
                                                        workers);
  }
  commit.set_expected_key_count(key_count);
  *add_event().mutable_commit_gang() = std::move(commit);
}

void InstantWorker::store_block(proto::BlockRef& block, size_t replica_count,
                                std::vector<InstantWorker>& workers) const {
  for (size_t index = 0; index < replica_count; ++index) {
    InstantWorker& holder =
        workers[(worker_id_ - 1 + index * workers.size() / replica_count) % workers.size()];
    holder.store_replica(block);
    block.add_worker_ids(holder.worker_id_);
  }
}

void InstantWorker::send_report(const wire::WorkerStorageReport& report) {
  add_event().mutable_storage()->set_body(report.SerializeAsString());
}

wire::Replica InstantWorker::describe_replica(const proto::BlockId& id) const {
  wire::Replica replica;
  *replica.mutable_id() = id;
  if (replicas_.contains(id.unique_id())) {
    replica.set_size_bytes(kBlockSizeBytes);
    replica.set_state(wire::REPLICA_STATE_DURABLE);
  }
  return replica;
}

void InstantWorker::send_inventory() {
  wire::WorkerStorageReport page;
  for (const auto& [unique_id, writer_id] : replicas_) {
    *page.mutable_inventory()->add_replicas() = describe_replica(make_block_id(writer_id, unique_id));
    if (page.inventory().replicas_size() < kInventoryPageReplicaCount) continue;
    page.mutable_inventory()->set_has_more(true);
    send_report(std::exchange(page, {}));
  }
  page.mutable_inventory()->set_incarnation(1);
  send_report(page);
}

void InstantWorker::store_replica(const proto::BlockRef& block) {
  replicas_[block.id().unique_id()] = block.id().writer_id();
  wire::WorkerStorageReport report;
  *report.add_replicas() = describe_replica(block.id());
  send_report(report);
}

void InstantWorker::handle_storage_command(const proto::StorageCommand& envelope) {
  wire::WorkerStorageCommand command;
  command.ParseFromString(envelope.body());
  wire::WorkerStorageReport report;
  for (const proto::BlockId& id : command.deletions()) {
    replicas_.erase(id.unique_id());
    *report.add_replicas() = describe_replica(id);
  }
  for (const proto::BlockId& id : command.probes()) *report.add_probed_replicas() = describe_replica(id);
  for (const wire::CopyBlock& copy : command.copies()) {
    store_replica(copy.block());
    *report.add_copy_results()->mutable_id() = copy.block().id();
  }
  send_report(report);
}

}  // namespace lockstep
