// The commit of the leading tasks of a TaskStage, whose outputs a gang has received as batches, or are
// too many for one step.
#include <algorithm>

#include "coordinator/core/jobs/task_pages.h"
#include "coordinator/core/jobs/task_stage.h"
#include "coordinator/core/records/record_keys.h"

namespace lockstep::coordinator {
namespace {

/// Writing this much of a manifest takes the time of one item of a step.
constexpr size_t kItemSizeBytes = 500;

}  // namespace

bool TaskStage::needs_paged_commit() const {
  return spec_.is_output() && !is_service() &&
         output_.get_manifest_size_bytes() > context_.options.paged_output_size_bytes;
}

void TaskStage::advance_commit() {
  if (is_committed_ || !output_.get_fingerprint(kAllPartitions)) return;
  if (!needs_paged_commit() || has_committed_fragments(output_.get_fragment_count())) return commit_output();
  paged_commit_ = std::make_shared<TaskStage*>(this);
  context_.backlog.add_work([stage = std::weak_ptr(paged_commit_)](size_t& item_budget) {
    return stage.expired() || (*stage.lock())->commit_next_pages(item_budget);
  });
}

bool TaskStage::commit_next_pages(size_t& item_budget) {
  // That plan may discard outputs. Otherwise it continues the commit.
  if (context_.jobs_to_plan.contains(key_.job_id) || is_committed_) return true;
  const uint32_t task_count = output_.get_fragment_count();
  uint32_t end_index = committed_fragment_count_;
  for (; end_index < task_count && (item_budget > 0 || end_index % kPageTaskCount != 0); ++end_index) {
    const proto::Manifest& manifest = output_.get_fragment_data(end_index)->get_manifest();
    item_budget -= std::min(item_budget, 1 + manifest.ByteSizeLong() / kItemSizeBytes);
  }
  commit_fragments(end_index);
  if (end_index == task_count) request_plan();
  return end_index == task_count;
}

std::shared_ptr<JobDataset> TaskStage::find_paged_output() const {
  return paged_task_count_ > 0 ? shared_output_ : nullptr;
}

void TaskStage::commit_fragments(uint32_t count) {
  if (has_committed_fragments(count)) return;
  for (const StageInput& input : inputs_.edges) {
    if (input.producer == nullptr) continue;
    if (input.is_narrow()) {
      input.producer->commit_fragments(count);
    } else {
      input.producer->commit_output();
    }
  }
  const uint32_t first_index = std::exchange(committed_fragment_count_, count);
  write_pages(first_index, count);
  update_recorded_task_count();
}

void TaskStage::update_recorded_task_count() {
  const uint32_t count =
      output_.get_policy().replication_factor > 0 ? committed_fragment_count_ : released_fragment_count_;
  context_.writer.call_when_durable([this, count] { recorded_task_count_ = count; });
}

void TaskStage::release_fragments(uint32_t count) {
  if (is_committed_ || spec_.is_output() || consumers_.size() > 1 || count <= released_fragment_count_)
    return;
  LOCKSTEP_CHECK(count <= committed_fragment_count_);
  uint32_t first_index = std::exchange(released_fragment_count_, count);
  for (uint32_t index = first_index; index < count; ++index) {
    if (tasks_[index].state == TaskState::kRunning) kill_attempt(tasks_[index].attempt_id);
    // A task whose output was lost must leave the queue before its own input is released.
    if (tasks_[index].is_needed) request_plan();
  }
  while (first_index < count && output_.get_fragment_data(first_index) == nullptr) ++first_index;
  if (stores_outputs()) write_pages(first_index, count);  // No record may name the released blocks.
  for (uint32_t index = first_index; index < count; ++index)
    output_.reset_fragment(index, output_.get_fragment_fingerprint(index));
  update_recorded_task_count();
  for (const StageInput& input : inputs_.edges) {
    if (input.producer != nullptr && input.is_narrow()) input.producer->release_fragments(count);
  }
}

bool TaskStage::is_stored_only_in_pages() const {
  const auto needs_whole_output = [this](const proto::StageInput& input) {
    return input.has_stage_index() && input.stage_index() == key_.stage_index && !input.is_batched();
  };
  return !is_required() && std::ranges::none_of(consumers_, [&](const StageController* consumer) {
    return std::ranges::any_of(consumer->get_spec().inputs(), needs_whole_output);
  });
}

void TaskStage::write_pages(uint32_t first_index, uint32_t end_index) {
  if (first_index == end_index) return;
  for (uint32_t page = first_index / kPageTaskCount; page * kPageTaskCount < end_index; ++page) {
    proto::TaskStageRecord record;
    const uint32_t page_end = std::min((page + 1) * kPageTaskCount, committed_fragment_count_);
    for (uint32_t index = page * kPageTaskCount; index < page_end; ++index) {
      record.add_output_fingerprints(output_.get_fragment_fingerprint(index).value());
      proto::Manifest& manifest = *record.add_outputs();
      const RetainedManifest* data = output_.get_fragment_data(index);
      if (data != nullptr && stores_outputs() && index >= released_fragment_count_)
        manifest = data->get_manifest();
    }
    context_.writer.put_record(make_task_page_key(key_.job_id, key_.stage_index, page), record);
  }
}

Status TaskStage::restore_pages(const RecordSnapshot& snapshot) {
  if (is_committed_) return {};
  LOCKSTEP_ASSIGN_OR_RETURN(committed_fragment_count_,
                            restore_task_pages(snapshot, key_, paged_task_count_, output_));
  tasks_.resize(output_.get_fragment_count());
  is_committed_ = is_commit_durable_ = paged_task_count_ > 0;
  if (committed_fragment_count_ > 0 && !is_committed_) record_start();
  return {};
}

}  // namespace lockstep::coordinator
