#include "coordinator/core/jobs/stage_controller.h"

#include "coordinator/core/records/record_keys.h"

namespace lockstep::coordinator {
namespace {

constexpr size_t kMaximumFailureMessageSizeBytes = 16'384;
constexpr size_t kMaximumLogTailSizeBytes = 4096;

}  // namespace

StageController::StageController(StageDefinition definition, std::optional<uint32_t> output_partition_count)
    : context_(definition.context),
      owner_(definition.owner),
      key_(definition.key),
      spec_(definition.spec),
      inputs_(std::move(definition.inputs)),
      shared_output_(std::make_shared<JobDataset>(
          context_, key_.job_id, fmt::format("the output of stage \"{}\"", spec_.name()),
          output_partition_count, std::move(definition.output_policy))) {}

proto::StageInfo StageController::describe_stage(DescriptionOptions options) const {
  proto::StageInfo info;
  info.set_name(spec_.name());
  info.set_kind(spec_.kind());
  info.set_start_time(start_time_);
  if (has_started()) info.set_state(proto::JOB_STATE_RUNNING);
  if (options.includes_queued_records ? is_committed_ : is_commit_durable_)
    info.set_state(proto::JOB_STATE_SUCCEEDED);
  add_details(options, info);
  if (info.state() == proto::JOB_STATE_SUCCEEDED) info.set_end_time(end_time_);
  return info;
}

std::string StageController::get_wait_reason() const {
  if (context_.is_recovering) return {};
  if (std::string reason = describe_lost_data(); !reason.empty()) return reason;
  if (std::string reason = context_.scheduler.get_wait_reason(key_); !reason.empty()) return reason;
  const JobDataset* dataset = has_started() ? nullptr : inputs_.find_unreadable_dataset(kAllPartitions);
  return dataset == nullptr ? describe_retry() : "waiting for " + dataset->get_description();
}

void StageController::record_start() {
  if (start_time_ == 0) start_time_ = context_.clock.get_unix_time();
}

void StageController::update_missing_output() {
  const bool lacks_data = spec_.is_output() && !output_.is_readable(kAllPartitions);
  has_missing_output_ = !is_committed_ && (lacks_data || !can_commit_producers());
  underreplicated_output_ = nullptr;
  fragment_durabilities_.clear();
  depends_on_uncommitted_gang_ =
      !is_committed_ && (spec_.kind() == proto::STAGE_KIND_GANG ||
                         std::ranges::any_of(inputs_.edges, [](const StageInput& input) {
                           return input.producer != nullptr && input.producer->depends_on_uncommitted_gang();
                         }));
  if (is_committed_ || has_missing_output_) return;
  if (spec_.is_output() && !output_.await_durability()) underreplicated_output_ = &output_;
  if (underreplicated_output_ == nullptr) underreplicated_output_ = find_underreplicated_ancestor_output();
}

const JobDataset* StageController::find_underreplicated_ancestor_output() const {
  for (const StageInput& input : inputs_.edges) {
    const StageController* producer = input.find_unbatched_producer();
    if (producer != nullptr && producer->get_underreplicated_output() != nullptr)
      return producer->get_underreplicated_output();
  }
  return nullptr;
}

bool StageController::await_fragment_durability(uint32_t count, bool is_read_again) {
  if (has_committed_fragments(count)) return true;
  const auto [entry, is_new] = fragment_durabilities_.try_emplace({count, is_read_again}, true);
  bool& is_durable = entry->second;
  if (!is_new) return is_durable;
  for (uint32_t index = committed_fragment_count_; index < count && (is_read_again || spec_.is_output());
       ++index) {
    RetainedManifest* data = output_.get_fragment_data(index);
    is_durable &= data != nullptr && data->await_durability(key_.job_id);
  }
  for (const StageInput& input : inputs_.edges) {
    StageController* producer = input.producer;
    if (producer == nullptr) continue;
    is_durable &= input.is_narrow()
                      ? producer->await_fragment_durability(count, /*is_read_again=*/false)
                      : !producer->has_missing_output() && producer->get_underreplicated_output() == nullptr;
  }
  return is_durable;
}

bool StageController::can_commit_producers() const {
  return std::ranges::none_of(inputs_.edges, [](const StageInput& input) {
    return input.find_unbatched_producer() != nullptr && input.producer->has_missing_output();
  });
}

void StageController::commit_producers() {
  for (const StageInput& input : inputs_.edges) {
    if (StageController* producer = input.find_unbatched_producer()) producer->commit_output();
  }
}

void StageController::record_uncommitted_inputs() {
  for (const StageInput& input : inputs_.edges) {
    if (StageController* producer = input.find_unbatched_producer()) producer->record_uncommitted_output();
  }
}

void StageController::mark_committed() {
  is_committed_ = true;
  context_.writer.call_when_durable([this] {
    is_commit_durable_ = true;
    request_plan();
  });
}

std::string StageController::get_record_key() const { return make_stage_key(key_.job_id, key_.stage_index); }

void accumulate_progress(const proto::Progress& progress, proto::Progress& total) {
  total.set_completed_count(total.completed_count() + progress.completed_count());
  total.set_total_count(total.total_count() + progress.total_count());
  for (const auto& [name, value] : progress.metrics()) (*total.mutable_metrics())[name] += value;
}

proto::Failure truncate_failure(proto::Failure failure) {
  proto::Error& error = *failure.mutable_error();
  if (error.code() == 0) error.set_code(static_cast<uint32_t>(ErrorCode::kInternal));
  std::string& message = *error.mutable_message();
  if (message.size() > kMaximumFailureMessageSizeBytes) {
    message.replace(kMaximumFailureMessageSizeBytes / 2, message.size() - kMaximumFailureMessageSizeBytes,
                    " [...] ");
  }
  std::string& log_tail = *failure.mutable_log_tail();
  if (log_tail.size() > kMaximumLogTailSizeBytes)
    log_tail.erase(0, log_tail.size() - kMaximumLogTailSizeBytes);
  return failure;
}

}  // namespace lockstep::coordinator
