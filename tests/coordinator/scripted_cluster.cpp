#include "coordinator/scripted_cluster.h"

#include <algorithm>

#include "common/checksum.h"
#include "common/error_message.h"
#include "metadata/leader_election.h"
#include "proto/storage_control.pb.h"

namespace lockstep {
namespace {

constexpr Duration kTickInterval = std::chrono::milliseconds(100);

storage::wire::Replica describe_replica(const ScriptedWorker& worker, const proto::BlockId& block_id) {
  storage::wire::Replica replica;
  *replica.mutable_id() = block_id;
  if (const auto block = worker.blocks.find(block_id.unique_id()); block != worker.blocks.end()) {
    replica.set_size_bytes(block->second.size_bytes());
    replica.set_state(storage::wire::REPLICA_STATE_DURABLE);
  }
  return replica;
}

proto::WorkerEvent make_storage_event(const storage::wire::WorkerStorageReport& report) {
  proto::WorkerEvent event;
  event.mutable_storage()->set_body(report.SerializeAsString());
  return event;
}

proto::WorkerEvent make_inventory_event(const ScriptedWorker& worker) {
  storage::wire::WorkerStorageReport report;
  report.mutable_inventory()->set_incarnation(worker.incarnation);
  for (const auto& [unique_id, block] : worker.blocks) {
    *report.mutable_inventory()->add_replicas() = describe_replica(worker, block.id());
  }
  return make_storage_event(report);
}

uint32_t get_root_worker_id(const proto::LaunchGang& gang) { return gang.nodes(0).address().worker_id(); }

}  // namespace

ScriptedCluster::ScriptedCluster(uint32_t worker_count, uint32_t slot_count, CoordinatorOptions options)
    : options_(std::move(options)), slot_count_(slot_count) {
  for (uint32_t worker_id = 1; worker_id <= worker_count; ++worker_id) workers_[worker_id] = {};
  LOCKSTEP_CHECK(fail_over().ok());
}

Revision ScriptedCluster::elect_successor() {
  return database_.execute_transaction({.puts = {{compare_leader_epoch(0).key, "leader"}}}).revision;
}

Status ScriptedCluster::fail_over() {
  transaction_.reset();
  are_transactions_held_ = false;
  stop_reason_ = {};
  ++options_.seed;
  options_.epoch = elect_successor();
  options_.unix_time_seconds = 1e9 + to_seconds(now_.time_since_epoch() + clock_offset_);
  MetadataSnapshot snapshot = database_.read_prefix(kCoordinatorKeyPrefix);
  for (const char* prefix : {"storage/", "recovery/"})
    std::ranges::copy(database_.read_prefix(prefix).entries, std::back_inserter(snapshot.entries));
  LOCKSTEP_ASSIGN_OR_RETURN(core_, CoordinatorCore::load(options_, snapshot, now_));
  for (auto& [worker_id, worker] : workers_) worker.connection_id.reset();
  for (const auto& [worker_id, worker] : workers_) {
    if (!worker.is_silent) connect_worker(worker_id);
  }
  return {};
}

void ScriptedCluster::advance_time(Duration duration) {
  proto::WorkerEvent heartbeat;
  heartbeat.mutable_heartbeat();
  for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
    now_ += kTickInterval;
    for (const auto& [worker_id, worker] : workers_) queue_event(worker_id, heartbeat);
    core_->advance_time(now_);
    deliver_messages();
  }
}

void ScriptedCluster::hold_transactions(bool is_held) {
  are_transactions_held_ = is_held;
  deliver_messages();
}

void ScriptedCluster::execute_held_transaction() {
  core_->handle_transaction_result(database_.execute_transaction(std::exchange(transaction_, {}).value()),
                                   now_);
  deliver_messages();
}

void ScriptedCluster::deliver_messages() {
  while (stop_reason_.ok()) {
    CoordinatorEffects effects = core_->take_effects();
    stop_reason_ = effects.stop_reason;
    for (const auto& frame : effects.frames) deliver_frame(frame);
    for (const ConnectionId connection_id : effects.closed_connections) {
      ScriptedWorker& worker = get_worker(worker_ids_by_connection_.at(connection_id));
      if (worker.connection_id == connection_id) worker.connection_id.reset();
    }
    if (effects.transaction) transaction_ = std::move(effects.transaction);
    if (!effects.has_backlog && worker_messages_.empty() && (!transaction_ || are_transactions_held_)) return;

    for (const auto& [connection_id, message] : std::exchange(worker_messages_, {})) {
      core_->handle_worker_message(connection_id, message, now_);
    }
    if (are_transactions_held_) continue;
    if (const auto transaction = std::exchange(transaction_, {})) {
      const TransactionResult result = database_.execute_transaction(*transaction);
      core_->handle_transaction_result(hidden_outcome_count_-- > 0 ? TransactionResult() : result, now_);
    }
  }
}

void ScriptedCluster::deliver_frame(const CoordinatorEffects::OutgoingFrame& frame) {
  const auto worker_id = worker_ids_by_connection_.find(frame.connection_id);
  if (worker_id == worker_ids_by_connection_.end()) {
    proto::ClientResponse response;
    LOCKSTEP_CHECK(response.ParseFromString(frame.bytes));
    responses_[response.request_id()] = response;
  } else if (!get_worker(worker_id->second).is_silent) {
    proto::CoordinatorMessage message;
    LOCKSTEP_CHECK(message.ParseFromString(frame.bytes) && message.epoch() == options_.epoch);
    for (const proto::Command& command : message.commands()) execute_command(worker_id->second, command);
  }
}

void ScriptedCluster::execute_command(uint32_t worker_id, const proto::Command& command) {
  get_worker(worker_id).confirmed_link_count += command.heartbeat().unreachable_worker_ids_size();
  ScriptedWorker& worker = get_worker(worker_id);
  if (!command.has_heartbeat()) worker.commands.push_back(command);
  if (command.has_worker_accepted()) queue_event(worker_id, make_inventory_event(worker));
  if (command.has_define_stage()) worker.job_ids.insert(command.define_stage().job_id());
  if (command.has_release_job()) worker.job_ids.erase(command.release_job().job_id());
  if (command.has_launch_task())
    worker.tasks[command.launch_task().attempt().attempt_id()] = command.launch_task();
  if (command.has_kill_task()) worker.tasks.erase(command.kill_task().attempt_id());
  if (command.has_launch_gang()) worker.gangs[command.launch_gang().attempt_id()] = command.launch_gang();
  if (command.has_commit_result()) worker.write_position = command.commit_result().position();
  if (command.has_record_position()) worker.write_position = command.record_position();
  if (command.has_storage()) execute_storage_command(worker_id, command.storage());
  if (command.has_abort_gang()) {
    worker.gangs.erase(command.abort_gang().attempt_id());
    proto::WorkerEvent event;
    event.mutable_gang_released()->set_attempt_id(command.abort_gang().attempt_id());
    queue_event(worker_id, event);
  }
}

void ScriptedCluster::execute_storage_command(uint32_t worker_id, const proto::StorageCommand& command) {
  ScriptedWorker& worker = get_worker(worker_id);
  storage::wire::WorkerStorageCommand body;
  LOCKSTEP_CHECK(body.ParseFromString(command.body()));
  storage::wire::WorkerStorageReport report;
  for (const proto::BlockId& block_id : body.deletions()) {
    worker.blocks.erase(block_id.unique_id());
    *report.add_replicas() = describe_replica(worker, block_id);
  }
  for (const proto::BlockId& block_id : body.probes())
    *report.add_probed_replicas() = describe_replica(worker, block_id);
  for (const storage::wire::CopyBlock& copy : body.copies()) {
    worker.blocks[copy.block().id().unique_id()] = copy.block();
    *report.add_replicas() = describe_replica(worker, copy.block().id());
    *report.add_copy_results()->mutable_id() = copy.block().id();
  }
  queue_event(worker_id, make_storage_event(report));
}

proto::WorkerAddress ScriptedCluster::get_address(uint32_t worker_id) {
  proto::WorkerAddress address;
  address.set_worker_id(worker_id);
  address.set_failure_domain(std::to_string(worker_id));
  address.set_host(fmt::format("host{}", worker_id));
  return address;
}

void ScriptedCluster::connect_worker(uint32_t worker_id) {
  ScriptedWorker& worker = get_worker(worker_id);
  worker.is_silent = false;
  worker.connection_id = {++last_identifier_};
  worker_ids_by_connection_[*worker.connection_id] = worker_id;
  proto::WorkerEvent event;
  proto::RegisterWorker& registration = *event.mutable_register_worker();
  *registration.mutable_address() = get_address(worker_id);
  registration.set_slot_count(slot_count_);
  *registration.mutable_write_position() = worker.write_position;
  for (const auto& [attempt_id, gang] : worker.gangs) registration.add_gangs()->set_attempt_id(attempt_id);
  for (const auto& [attempt_id, task] : worker.tasks) *registration.add_running_tasks() = task.attempt();
  for (const proto::TaskFinished& finished : worker.finished_tasks)
    *registration.add_finished_tasks() = finished;
  registration.set_has_more_finished_tasks(worker.has_more_finished_tasks);
  for (const uint64_t job_id : worker.job_ids) registration.add_job_ids(job_id);
  send_event(worker_id, event);
}

void ScriptedCluster::disconnect_worker(uint32_t worker_id) {
  core_->handle_connection_closed(std::exchange(get_worker(worker_id).connection_id, {}).value(), now_);
  deliver_messages();
}

void ScriptedCluster::crash_worker(uint32_t worker_id) {
  ScriptedWorker& worker = get_worker(worker_id);
  worker = {.is_silent = true,
            .incarnation = worker.incarnation + 1,
            .connection_id = worker.connection_id,
            .blocks = worker.blocks};
  disconnect_worker(worker_id);
}

void ScriptedCluster::queue_event(uint32_t worker_id, const proto::WorkerEvent& event) {
  const ScriptedWorker& worker = get_worker(worker_id);
  if (worker.is_silent || !worker.connection_id) return;
  proto::WorkerMessage message;
  message.set_incarnation(worker.incarnation);
  *message.add_events() = event;
  worker_messages_.emplace_back(*worker.connection_id, std::move(message));
}

void ScriptedCluster::send_event(uint32_t worker_id, const proto::WorkerEvent& event) {
  queue_event(worker_id, event);
  deliver_messages();
}

uint64_t ScriptedCluster::send_request(proto::ClientRequest request, const PeerIdentity& identity) {
  const ConnectionId connection_id{++last_identifier_};
  proto::ClientRequest opening;
  opening.mutable_open_session()->set_session_id(connection_id.value);
  core_->handle_client_request(connection_id, identity, opening, now_);
  request.set_request_id(connection_id.value);
  core_->handle_client_request(connection_id, identity, request, now_);
  deliver_messages();
  return request.request_id();
}

const proto::ClientResponse* ScriptedCluster::find_response(uint64_t request_id) const {
  const auto response = responses_.find(request_id);
  return response == responses_.end() ? nullptr : &response->second;
}

Result<proto::ClientResponse> ScriptedCluster::execute_request(proto::ClientRequest request,
                                                               const PeerIdentity& identity) {
  const proto::ClientResponse* response = find_response(send_request(std::move(request), identity));
  if (response == nullptr) return make_error(ErrorCode::kUnavailable, "there is no response");
  LOCKSTEP_RETURN_IF_ERROR(to_status(response->error()));
  return *response;
}

Result<uint64_t> ScriptedCluster::submit_job(const proto::JobSpec& spec, const std::string& submission_key) {
  proto::ClientRequest request;
  *request.mutable_submit_job()->mutable_spec() = spec;
  request.mutable_submit_job()->set_submission_key(submission_key);
  LOCKSTEP_ASSIGN_OR_RETURN(const proto::ClientResponse response, execute_request(request));
  return response.job_id();
}

proto::JobInfo ScriptedCluster::get_job(uint64_t job_id) {
  proto::ClientRequest request;
  request.mutable_get_job()->set_job_id(job_id);
  request.mutable_get_job()->set_includes_processes(true);
  return execute_request(request)->job();
}

Result<proto::Manifest> ScriptedCluster::get_output(uint64_t job_id, uint32_t stage_index) {
  proto::ClientRequest request;
  request.mutable_get_output()->set_job_id(job_id);
  request.mutable_get_output()->set_stage_index(stage_index);
  LOCKSTEP_ASSIGN_OR_RETURN(const proto::ClientResponse response, execute_request(request));
  return response.manifest();
}

std::vector<RunningTask> ScriptedCluster::list_tasks(uint32_t stage_index) const {
  std::vector<RunningTask> tasks;
  for (const auto& [worker_id, worker] : workers_) {
    for (const auto& [attempt_id, launch] : worker.tasks) {
      if (!worker.is_silent && launch.attempt().stage_index() == stage_index)
        tasks.push_back({worker_id, launch});
    }
  }
  std::ranges::sort(tasks, {}, [](const RunningTask& task) { return task.launch.attempt().task_index(); });
  return tasks;
}

void ScriptedCluster::finish_task(const RunningTask& task, const Sections& output) {
  proto::TaskFinished finished;
  if (!output.empty()) {
    *finished.add_parts() = store_block(task.launch.attempt().attempt_id(), output, task.worker_id,
                                        std::max(task.launch.output_replication_factor(), 1U));
  }
  report_task(task, std::move(finished));
}

void ScriptedCluster::fail_task(const RunningTask& task, const Status& error, bool is_user_failure) {
  proto::TaskFinished finished;
  *finished.mutable_failure()->mutable_error() = to_proto(error);
  finished.mutable_failure()->set_is_user_failure(is_user_failure);
  report_task(task, std::move(finished));
}

void ScriptedCluster::report_task(const RunningTask& task, proto::TaskFinished finished) {
  *finished.mutable_attempt() = task.launch.attempt();
  finished.set_input_fingerprint(task.launch.input_fingerprint());
  get_worker(task.worker_id).tasks.erase(finished.attempt().attempt_id());
  get_worker(task.worker_id).finished_tasks.push_back(finished);
  proto::WorkerEvent event;
  *event.mutable_task_finished() = std::move(finished);
  send_event(task.worker_id, event);
}

std::optional<proto::LaunchGang> ScriptedCluster::find_gang() const {
  for (const auto& [worker_id, worker] : workers_) {
    for (const auto& [attempt_id, gang] : worker.gangs) {
      if (!worker.is_silent && gang.node_index() == 0) return gang;
    }
  }
  return std::nullopt;
}

void ScriptedCluster::pass_start_fence(const proto::LaunchGang& gang) {
  proto::WorkerEvent event;
  event.mutable_gang_wired_up()->set_attempt_id(gang.attempt_id());
  send_event(get_root_worker_id(gang), event);
}

void ScriptedCluster::fail_gang(const proto::LaunchGang& gang, bool is_user_failure) {
  proto::WorkerEvent event;
  event.mutable_gang_failed()->set_attempt_id(gang.attempt_id());
  proto::Failure& failure = *event.mutable_gang_failed()->mutable_failure();
  *failure.mutable_error() = to_proto({ErrorCode::kInternal, "rank 1 failed"});
  failure.set_is_user_failure(is_user_failure);
  failure.set_process_index(1);
  failure.set_reporting_worker_id(get_root_worker_id(gang));
  failure.set_log_tail("last line");
  send_event(get_root_worker_id(gang), event);
}

proto::CommitGang ScriptedCluster::prepare_commit(const proto::LaunchGang& gang, uint64_t sequence_number,
                                                  std::optional<uint64_t> round) {
  proto::CommitGang commit;
  commit.set_attempt_id(gang.attempt_id());
  commit.set_sequence_number(sequence_number);
  commit.set_is_output(!round);
  commit.set_round(round.value_or(0));
  commit.set_expected_key_count(1);
  *commit.mutable_manifest()->add_parts() =
      store_block(gang.attempt_id(), {{0, "state"}}, get_root_worker_id(gang), gang.replication_factor());
  return commit;
}

Status ScriptedCluster::send_commit(const proto::LaunchGang& gang, const proto::CommitGang& commit) {
  std::vector<proto::Command>& commands = get_worker(get_root_worker_id(gang)).commands;
  commands.clear();
  proto::WorkerEvent event;
  *event.mutable_commit_gang() = commit;
  send_event(get_root_worker_id(gang), event);
  const auto answer = std::ranges::find_if(commands, &proto::Command::has_commit_result);
  if (answer == commands.end()) return make_error(ErrorCode::kUnavailable, "there is no answer");
  return to_status(answer->commit_result().error());
}

proto::Part ScriptedCluster::store_block(uint64_t writer_id, const Sections& sections,
                                         uint32_t first_worker_id, uint32_t replica_count) {
  proto::Part part;
  proto::BlockRef& block = *part.mutable_block();
  block.mutable_id()->set_writer_id(writer_id);
  block.mutable_id()->set_unique_id(++last_identifier_);
  for (const auto& [key, content] : sections) {
    part.add_section_keys(key);
    part.add_section_sizes_bytes(content.size());
    part.add_section_record_counts(1);
    part.add_section_crc32cs(compute_crc32c(to_bytes(content)));
    block.set_size_bytes(block.size_bytes() + content.size());
  }
  for (size_t offset = 0; std::cmp_less(block.worker_ids_size(), replica_count); ++offset) {
    LOCKSTEP_CHECK(offset < workers_.size());
    const auto worker_id = static_cast<uint32_t>((first_worker_id - 1 + offset) % workers_.size() + 1);
    if (get_worker(worker_id).is_silent) continue;
    block.add_worker_ids(worker_id);
    get_worker(worker_id).blocks[block.id().unique_id()] = block;
    storage::wire::WorkerStorageReport report;
    *report.add_replicas() = describe_replica(get_worker(worker_id), block.id());
    queue_event(worker_id, make_storage_event(report));
  }
  return part;
}

size_t ScriptedCluster::count_replicas() const {
  size_t count = 0;
  for (const auto& [worker_id, worker] : workers_) count += worker.blocks.size();
  return count;
}

proto::JobSpec make_job(const std::vector<StageOptions>& stages) {
  proto::JobSpec spec;
  spec.add_programs()->add_arguments("program");
  for (const StageOptions& options : stages) {
    proto::Stage& stage = *spec.add_stages();
    stage.set_name(fmt::format("stage{}", spec.stages_size() - 1));
    stage.set_kind(options.kind);
    stage.set_process_count(options.process_count);
    stage.set_output_partition_count(options.output_partition_count);
    stage.set_is_output(options.is_output);
    for (const uint32_t stage_index : options.input_stages) stage.add_inputs()->set_stage_index(stage_index);
  }
  return spec;
}

}  // namespace lockstep
