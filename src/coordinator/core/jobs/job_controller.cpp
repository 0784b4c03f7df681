#include "coordinator/core/jobs/job_controller.h"

#include <algorithm>

#include "common/error_message.h"
#include "coordinator/core/records/record_keys.h"

namespace lockstep::coordinator {
namespace {

constexpr Duration kReleaseTimeout = std::chrono::seconds(15);
constexpr Duration kRestoredDataCheckInterval = std::chrono::seconds(5);
// Copies start only once a silent holder is declared lost.
constexpr Duration kMinimumReplicaTimeout = std::chrono::seconds(10);
// While its output is being copied, a job may exceed a queue_timeout that is shorter than this.
constexpr Duration kCopyTimeout = std::chrono::minutes(10);
constexpr int kStageIndexBitCount = 16;

std::set<uint32_t> list_gang_input_stages(const proto::JobSpec& spec) {
  std::set<uint32_t> stage_indices;
  for (const proto::Stage& stage : spec.stages()) {
    if (stage.kind() != proto::STAGE_KIND_GANG) continue;
    for (const proto::StageInput& input : stage.inputs()) {
      if (input.has_stage_index()) stage_indices.insert(input.stage_index());
    }
  }
  return stage_indices;
}

bool is_being_copied(const JobDataset& dataset) {
  for (uint32_t index = 0; index < dataset.get_fragment_count(); ++index) {
    const RetainedManifest* data = dataset.get_fragment_data(index);
    if (data != nullptr && data->is_being_copied()) return true;
  }
  return false;
}

}  // namespace

uint64_t to_save_source_id(StageKey stage) {
  return (stage.job_id.value << kStageIndexBitCount) | stage.stage_index;
}

StageKey to_stage_key(uint64_t save_source_id) {
  return {{save_source_id >> kStageIndexBitCount},
          static_cast<uint32_t>(save_source_id % (1 << kStageIndexBitCount))};
}

JobController::JobController(CoreContext& context, proto::JobRecord record)
    : context_(context),
      record_(std::move(record)),
      sources_(context, record_),
      distributor_(context, record_),
      lost_data_timeout_(context.clock),
      release_timeout_(context.clock) {
  const proto::JobSpec& spec = record_.spec();
  context_.scheduler.add_job(get_job_id(), {.user = record_.user(),
                                            .priority = spec.priority(),
                                            .required_labels = get_required_labels(),
                                            .queue_timeout = from_seconds(spec.queue_timeout_seconds())});
  const std::set<uint32_t> gang_inputs = list_gang_input_stages(spec);
  for (int index = 0; index < spec.stages_size(); ++index)
    add_stage(index, choose_output_policy(index, gang_inputs));
}

std::vector<std::string> JobController::get_required_labels() const {
  return {record_.spec().required_labels().begin(), record_.spec().required_labels().end()};
}

ReplicationPolicy JobController::choose_output_policy(uint32_t stage_index,
                                                      const std::set<uint32_t>& gang_inputs) const {
  const proto::Stage& stage = record_.spec().stages(static_cast<int>(stage_index));
  if (stage.is_output() || stage.kind() == proto::STAGE_KIND_GANG) {
    return {context_.options.replication_factor, get_required_labels()};
  }
  // The gang's first commit waits for these copies, and a new job can recompute them.
  constexpr uint32_t kMaximumGangInputFactor = 2;
  if (gang_inputs.contains(stage_index))
    return {std::min(context_.options.stream_replication_factor, kMaximumGangInputFactor),
            get_required_labels()};
  return {};
}

StageInputs JobController::connect_inputs(proto::Stage& stage) {
  StageInputs inputs{.program = &sources_.get_program(stage.program_index())};
  for (proto::StageInput& input : *stage.mutable_inputs()) {
    StageInput edge{.is_broadcast = input.edge() == proto::EDGE_KIND_BROADCAST,
                    .is_batched = input.is_batched()};
    if (input.has_stage_index()) {
      edge.producer = stages_.at(input.stage_index());
      edge.dataset = &edge.producer->get_output();
    } else if (input.has_stream_name()) {
      edge.dataset = &sources_.get_stream(input.stream_name());
    } else {
      edge.dataset = &sources_.add_manifest(
          fmt::format("input {} of stage \"{}\"", inputs.edges.size(), stage.name()), input.uploaded());
      *input.mutable_uploaded() = proto::Manifest();  // DefineStage does not carry it.
      uploaded_inputs_.push_back(
          {static_cast<int>(stages_.size()), static_cast<int>(inputs.edges.size()), edge.dataset});
    }
    inputs.edges.push_back(edge);
  }
  return inputs;
}

void JobController::add_stage(uint32_t stage_index, ReplicationPolicy output_policy) {
  proto::Stage& spec = *record_.mutable_spec()->mutable_stages(static_cast<int>(stage_index));
  const StageDefinition definition{
      context_, *this, {get_job_id(), stage_index}, spec, connect_inputs(spec), std::move(output_policy)};
  if (spec.kind() == proto::STAGE_KIND_GANG) {
    stages_.push_back(&gang_stages_.try_emplace(stage_index, definition).first->second);
  } else if (spec.has_stateful_service()) {
    stages_.push_back(&stateful_stages_.try_emplace(stage_index, definition, record_).first->second);
  } else {
    stages_.push_back(&task_stages_.try_emplace(stage_index, definition).first->second);
  }
  for (const StageInput& input : definition.inputs.edges) {
    if (input.producer != nullptr) input.producer->add_consumer(*stages_.back());
  }
}

Status JobController::restore_records(const RecordSnapshot& snapshot) {
  for (uint32_t index = 0; index < stages_.size(); ++index) {
    if (!snapshot.bodies.contains(make_stage_key(get_job_id(), index))) continue;
    LOCKSTEP_RETURN_IF_ERROR(stages_[index]->restore_record(snapshot));
  }
  for (auto& [index, stage] : task_stages_) LOCKSTEP_RETURN_IF_ERROR(stage.restore_pages(snapshot));
  return {};
}

void JobController::start() {
  is_started_ = true;
  update_streams();
  context_.jobs_to_plan.insert(get_job_id());
}

void JobController::update_streams() {
  if (!is_running()) return;
  update_saved_inputs();
  const Result<bool> needs_plan = sources_.update_streams();
  if (!needs_plan.ok()) {
    fail_job(needs_plan.status());
    return;
  }
  if (*needs_plan) context_.jobs_to_plan.insert(get_job_id());
  for (auto& [index, stage] : task_stages_) stage.update_task_count();
  for (auto& [index, stage] : gang_stages_) stage.handle_fragment_ready();
}

void JobController::update_saved_inputs() {
  bool has_changed = false;
  for (const proto::JobRecord::SavedInput& saved_input : record_.saved_inputs()) {
    const DatasetView* view = context_.catalog->find_dataset(saved_input.name());
    if (view == nullptr || view->dataset_id != saved_input.dataset_id() || view->adoption_generation == 0 ||
        compute_fingerprint(view->manifest) == saved_input.fingerprint())
      continue;
    for (const auto& [stage_index, input_index, dataset] : uploaded_inputs_) {
      const StageController& reader = *stages_[stage_index];
      if (dataset->get_fragment_fingerprint(0) != saved_input.fingerprint() ||
          dataset->is_fragment_readable(0) || reader.has_started() || reader.is_committed())
        continue;
      dataset->set_fragment(0, view->manifest);
      has_changed = true;
    }
  }
  if (!has_changed) return;
  proto::JobRecord record = copy_without_locations(record_);
  for (const auto& [stage_index, input_index, dataset] : uploaded_inputs_) {
    *record.mutable_spec()->mutable_stages(stage_index)->mutable_inputs(input_index)->mutable_uploaded() =
        dataset->make_manifest(kAllPartitions);
  }
  context_.writer.put_record(make_job_key(get_job_id()), record);
  context_.jobs_to_plan.insert(get_job_id());
}

void JobController::prepare_workers(const GangPlacement& reservation) {
  for (const WorkerSlots& slots : reservation.workers)
    define_stage(slots.worker_id, reservation.stage.stage_index);
}

bool JobController::accept_reported_results(size_t& item_budget) {
  return !is_running() || std::ranges::all_of(task_stages_, [&](auto& entry) {
    return entry.second.accept_reported_results(item_budget);
  });
}

void JobController::finish_recovery() {
  if (!is_running()) return;
  for (StageController* stage : stages_) stage->finish_recovery();
  context_.jobs_to_plan.insert(get_job_id());
}

void JobController::fail_job(Status error) {
  if (has_ended() || !error_.ok()) return;
  error_ = std::move(error);
  context_.jobs_to_plan.insert(get_job_id());
}

void JobController::cancel_job(const std::string& user) {
  if (error_.ok()) failure_state_ = proto::JOB_STATE_CANCELLED;
  fail_job(make_error(ErrorCode::kCancelled, "the job was cancelled by {}", user));
}

void JobController::handle_save_result(uint32_t stage_index, const Status& status) {
  if (!status.ok()) return fail_job(status);
  completed_saves_.insert(stage_index);
  context_.jobs_to_plan.insert(get_job_id());
}

void JobController::update_plan() {
  if (!is_running()) return;
  bool is_complete = false;
  if (error_.ok() && !context_.is_recovering) plan_stages();
  for (auto& [index, stage] : gang_stages_) {
    if (error_.ok()) stage.handle_deferred_commit();
  }
  if (error_.ok() && !context_.is_recovering) {
    check_lost_data();
    is_complete = error_.ok() && commit_results();
  }
  if (is_complete || !error_.ok()) end_job();
}

void JobController::plan_stages() {
  sources_.clear_requests();
  for (StageController* stage : stages_) {
    stage->discard_stale_work();
    stage->update_missing_output();
    stage->get_output().clear_requests();
  }
  for (auto stage = stages_.rbegin(); stage != stages_.rend(); ++stage) (*stage)->plan_work();
}

void JobController::check_lost_data() {
  const bool was_waiting = is_waiting_for_lost_data();
  lost_data_description_ = sources_.describe_lost_data();
  for (const StageController* stage : stages_) {
    if (lost_data_description_.empty()) lost_data_description_ = stage->describe_lost_data();
  }
  if (was_waiting == is_waiting_for_lost_data()) return;
  context_.jobs_to_plan.insert(get_job_id());  // Gangs release or renew their reservations.
  if (was_waiting) {
    lost_data_timeout_.cancel();
    return;
  }
  if (record_.job_id() <= context_.rollback_detector.get_generation()) check_restored_data();
  lost_data_timeout_.start(from_seconds(record_.spec().queue_timeout_seconds()), [this] {
    fail_job({ErrorCode::kDataLoss, lost_data_description_});
  });
}

void JobController::check_restored_data() {
  const bool had_inventories = context_.rollback_detector.have_restored_workers_reported();
  restored_data_check_.start(kRestoredDataCheckInterval, [this, had_inventories] {
    if (!is_running() || !is_waiting_for_lost_data()) return;
    if (!had_inventories || !context_.rollback_detector.have_restored_workers_reported())
      return check_restored_data();
    fail_job(make_error(ErrorCode::kDataLoss,
                        "the job was restored from earlier metadata, and no worker still has its data: {}",
                        lost_data_description_));
  });
}

std::string JobController::describe_unreachable_replicas(uint32_t stage_index) const {
  for (size_t index = stage_index + 1; index < stages_.size(); ++index) {
    const JobDataset& output = stages_[index]->get_output();
    if (output.get_policy().replication_factor == 0) continue;
    if (std::string description = output.describe_unreadable_request(); !description.empty())
      return description;
  }
  return {};
}

void JobController::set_awaited_output(const JobDataset* output) {
  awaited_output_ = output;
  if (output == nullptr) {
    replica_wait_reason_.clear();
    return replica_timeout_.cancel();
  }
  replica_wait_reason_ = fmt::format("{} needs replicas in {} failure domains", output->get_description(),
                                     output->get_policy().replication_factor);
  if (replica_timeout_.is_pending()) return;
  const Duration timeout =
      std::max(from_seconds(record_.spec().queue_timeout_seconds()), kMinimumReplicaTimeout);
  start_replica_timeout(timeout, timeout);
}

void JobController::start_replica_timeout(Duration delay, Duration waited_duration) {
  replica_timeout_.start(delay, [this, waited_duration] {
    if (waited_duration < kCopyTimeout && is_being_copied(*awaited_output_))
      return start_replica_timeout(kMinimumReplicaTimeout, waited_duration + kMinimumReplicaTimeout);
    fail_job({ErrorCode::kUnavailable, replica_wait_reason_});
  });
}

bool JobController::commit_results() {
  bool is_complete = true;
  const JobDataset* awaited_output = nullptr;
  for (uint32_t index = 0; index < stages_.size(); ++index) {
    StageController& stage = *stages_[index];
    const proto::Stage& spec = record_.spec().stages(static_cast<int>(index));
    if (!stage.is_required()) continue;
    if (stage.get_underreplicated_output() != nullptr) {
      awaited_output = stage.get_underreplicated_output();
    } else if (!stage.has_missing_output()) {
      stage.advance_commit();
    }
    is_complete &= stage.is_committed();
    if (spec.saved_name().empty()) continue;
    is_complete &= completed_saves_.contains(index);
    if (!stage.is_commit_durable() || requested_saves_.contains(index)) continue;
    if (!stage.get_output().await_durability()) {
      awaited_output = &stage.get_output();
      continue;
    }
    requested_saves_.insert(index);
    stage.find_paged_output() ? start_paged_save(index) : save_output(index, stage.make_output_manifest());
  }
  set_awaited_output(awaited_output);
  return is_complete;
}

void JobController::save_output(uint32_t stage_index, const proto::Manifest& last_parts) {
  const proto::Stage& spec = stages_[stage_index]->get_spec();
  context_.catalog->save_dataset(to_save_source_id({get_job_id(), stage_index}), spec.saved_name(),
                                 record_.user(), last_parts, get_required_labels(),
                                 spec.permits_repartitioning());
}

void JobController::start_paged_save(uint32_t stage_index) {
  context_.backlog.add_work([observer = std::weak_ptr(save_observer_), stage_index,
                             next_index = uint32_t{0}](size_t& item_budget) mutable {
    if (observer.expired()) return true;
    if (std::exchange(item_budget, 0) == 0) return false;
    JobController& job = **observer.lock();
    const ManifestPage page = job.get_paged_output(stage_index)->make_manifest_page(next_index);
    next_index = page.next_index;
    if (next_index == 0) {
      job.save_output(stage_index, page.manifest);
      return true;
    }
    const Status status = job.context_.catalog->append_saved_parts(
        to_save_source_id({job.get_job_id(), stage_index}), job.record_.user(), page.manifest,
        job.get_required_labels());
    if (!status.ok()) job.fail_job(status);
    return !status.ok();
  });
}

void JobController::end_job() {
  save_observer_.reset();
  for (const uint32_t index : requested_saves_)
    context_.catalog->abandon_save(to_save_source_id({get_job_id(), index}));
  end_time_ = context_.clock.get_unix_time();
  const Status cause =
      error_.ok() ? Status(ErrorCode::kCancelled, "the job has succeeded without this stage") : error_;
  for (StageController* stage : stages_) stage->stop_processes(cause);
  context_.scheduler.remove_job(get_job_id());
  lost_data_timeout_.cancel();
  release_timeout_.start(kReleaseTimeout, [this] { context_.jobs_to_plan.insert(get_job_id()); });
  context_.jobs_to_plan.insert(get_job_id());
}

bool JobController::is_released() const {
  return !release_timeout_.is_pending() ||
         std::ranges::all_of(gang_stages_, [](const auto& entry) { return entry.second.is_released(); });
}

TaskStage* JobController::find_task_stage(uint32_t stage_index) {
  const auto entry = task_stages_.find(stage_index);
  return is_running() && entry != task_stages_.end() ? &entry->second : nullptr;
}

GangStage* JobController::find_gang_stage(uint32_t stage_index) {
  const auto entry = gang_stages_.find(stage_index);
  return is_running() && entry != gang_stages_.end() ? &entry->second : nullptr;
}

StatefulServiceStage* JobController::find_stateful_stage(uint32_t stage_index) {
  const auto entry = stateful_stages_.find(stage_index);
  return is_running() && entry != stateful_stages_.end() ? &entry->second : nullptr;
}

proto::JobInfo JobController::make_job_info() const {
  proto::JobInfo info;
  info.set_job_id(record_.job_id());
  info.set_name(record_.spec().name());
  info.set_user(record_.user());
  info.set_priority(record_.spec().priority());
  info.set_submit_time(record_.submit_time());
  return info;
}

proto::JobInfo JobController::summarize_job() const {
  proto::JobInfo info = make_job_info();
  if (std::ranges::any_of(stages_, &StageController::has_started)) info.set_state(proto::JOB_STATE_RUNNING);
  if (has_ended()) return info;
  info.set_used_slot_count(context_.scheduler.get_used_slot_count(get_job_id()));
  info.set_wait_reason(context_.is_recovering ? "a new leading coordinator is collecting the workers' reports"
                                              : lost_data_description_);
  for (const StageController* stage : stages_) {
    const bool is_relevant = info.used_slot_count() == 0 || stage->has_started();
    if (is_relevant && info.wait_reason().empty()) info.set_wait_reason(stage->get_wait_reason());
  }
  if (info.wait_reason().empty()) info.set_wait_reason(replica_wait_reason_);
  return info;
}

proto::JobInfo JobController::describe_job(bool includes_processes) const {
  proto::JobInfo info = summarize_job();
  for (const StageController* stage : stages_) {
    proto::StageInfo& stage_info = *info.add_stages();
    stage_info = stage->describe_stage({.includes_processes = includes_processes});
    if (!has_ended()) stage_info.set_wait_reason(stage->get_wait_reason());
  }
  return info;
}

std::optional<proto::Manifest> JobController::find_output(uint32_t stage_index) {
  if (stage_index >= stages_.size() || !stages_[stage_index]->is_commit_durable()) return std::nullopt;
  if (!record_.spec().stages(static_cast<int>(stage_index)).is_output()) return std::nullopt;
  return stages_[stage_index]->make_output_manifest();
}

std::shared_ptr<JobDataset> JobController::find_paged_output(uint32_t stage_index) const {
  if (stage_index >= stages_.size() || !stages_[stage_index]->is_commit_durable()) return nullptr;
  return stages_[stage_index]->get_spec().saved_name().empty() ? get_paged_output(stage_index) : nullptr;
}

std::shared_ptr<JobDataset> JobController::get_paged_output(uint32_t stage_index) const {
  return stages_.at(stage_index)->find_paged_output();
}

const proto::Manifest* JobController::find_output_checkpoint(uint32_t stage_index) const {
  if (stage_index >= stages_.size() || !record_.spec().stages(static_cast<int>(stage_index)).is_output())
    return nullptr;
  return stages_[stage_index]->find_last_commit();
}

proto::JobInfo JobController::describe_ended_job() const {
  proto::JobInfo info = make_job_info();
  info.set_end_time(end_time_.value());
  info.set_state(error_.ok() ? proto::JOB_STATE_SUCCEEDED : failure_state_);
  *info.mutable_error() = to_proto(error_);
  for (const StageController* stage : stages_) {
    proto::StageInfo& stage_info = *info.add_stages();
    stage_info = stage->describe_stage({.includes_processes = true, .includes_queued_records = true});
    if (stage_info.state() == proto::JOB_STATE_SUCCEEDED) continue;
    stage_info.set_state(stage->has_started() || error_.ok() ? info.state() : proto::JOB_STATE_CANCELLED);
    stage_info.set_end_time(*end_time_);
  }
  return info;
}

proto::EndedJobRecord JobController::make_ended_record() {
  proto::EndedJobRecord record;
  *record.mutable_info() = describe_ended_job();
  record.set_submission_key(record_.submission_key());
  *record.mutable_required_labels() = record_.spec().required_labels();
  for (int index = 0; index < record_.spec().stages_size(); ++index) {
    if (!record_.spec().stages(index).is_output() || !stages_[index]->is_committed()) continue;
    proto::EndedJobRecord::Output& output = *record.add_outputs();
    output.set_stage_index(index);
    if (completed_saves_.contains(index)) {
      output.set_saved_name(record_.spec().stages(index).saved_name());
    } else if (const auto paged = stages_[index]->find_paged_output()) {
      output.mutable_pages()->set_task_count(paged->get_fragment_count());
      if (!paged->is_narrow()) output.mutable_pages()->set_partition_count(paged->get_partition_count());
    } else {
      *output.mutable_manifest() = stages_[index]->make_output_manifest();
    }
  }
  for (const auto& [index, stage] : gang_stages_) stage.add_commit_counts(record);
  return record;
}

}  // namespace lockstep::coordinator
