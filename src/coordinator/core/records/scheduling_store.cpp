#include "coordinator/core/records/scheduling_store.h"

#include <algorithm>
#include <utility>

#include "coordinator/core/records/record_keys.h"
#include "scheduler/stage_reference.h"

namespace lockstep::coordinator {
namespace {

constexpr Duration kReservationsCheckInterval = std::chrono::milliseconds(50);
constexpr Duration kQueueCheckInterval = std::chrono::seconds(1);
// The record of a long queue is written less often, so that it does not delay launches and commits.
constexpr double kQueueRecordBytesPerSecond = 16'384;

}  // namespace

Status SchedulingStore::load_records(const RecordSnapshot& snapshot) {
  const auto parse_optional_record = [&](const char* key, google::protobuf::MessageLite& record) {
    return snapshot.bodies.contains(key) ? snapshot.parse_record(key, record) : Status();
  };
  proto::ReservationsRecord reservations;
  proto::QueueRecord queue;
  proto::EvictionsRecord evictions;
  LOCKSTEP_RETURN_IF_ERROR(parse_optional_record(kReservationsKey, reservations));
  LOCKSTEP_RETURN_IF_ERROR(parse_optional_record(kQueueKey, queue));
  LOCKSTEP_RETURN_IF_ERROR(parse_optional_record(kEvictionsKey, evictions));
  reservations_body_ = reservations.SerializeAsString();
  for (const proto::QueueRecord::Wait& wait : queue.waits())
    waiting_job_ids_.insert(JobId{wait.stage().job_id()});
  for (const proto::EvictionsRecord::Task& task : evictions.tasks()) {
    const StageKey stage = decode_stage_key(task.stage());
    if (snapshot.bodies.contains(make_job_key(stage.job_id)))
      eviction_counts_[stage][task.task_index()] = task.eviction_count();
  }
  scheduler_.restore_records(reservations, queue, clock_.get_unix_time());
  return {};
}

void SchedulingStore::write_records(const SchedulingDecisions& decisions) {
  const Duration now = clock_.get_active_time();
  if (now >= next_reservations_check_time_ || !decisions.gangs.empty() ||
      std::ranges::any_of(decisions.processes, &ProcessPlacement::is_borrowed)) {
    write_reservations();
  }
  // A stored wait that has ended would shorten the job's next one.
  const auto ends_wait = [this](const auto& placement) {
    return waiting_job_ids_.contains(placement.stage.job_id);
  };
  if (std::ranges::any_of(decisions.gangs, ends_wait) || std::ranges::any_of(decisions.processes, ends_wait))
    next_queue_check_time_ = now;
  if (now >= std::max(next_queue_check_time_, earliest_queue_write_time_)) write_queue();
}

void SchedulingStore::write_reservations() {
  next_reservations_check_time_ = clock_.get_active_time() + kReservationsCheckInterval;
  const proto::ReservationsRecord record = scheduler_.make_reservations_record();
  std::string body = record.SerializeAsString();
  if (body == reservations_body_) return;
  reservations_body_ = std::move(body);
  replace_record(kReservationsKey, record);
}

void SchedulingStore::write_queue() {
  next_queue_check_time_ = clock_.get_active_time() + kQueueCheckInterval;
  const proto::QueueRecord record = scheduler_.make_queue_record(clock_.get_time(), clock_.get_unix_time());
  const uint64_t previous_count = std::exchange(usage_change_count_, scheduler_.get_usage_change_count());
  if (record.waits().empty() && waiting_job_ids_.empty() && usage_change_count_ == previous_count) return;
  waiting_job_ids_.clear();
  for (const proto::QueueRecord::Wait& wait : record.waits())
    waiting_job_ids_.insert(JobId{wait.stage().job_id()});
  replace_record(kQueueKey, record);
  earliest_queue_write_time_ =
      clock_.get_active_time() +
      from_seconds(static_cast<double>(record.ByteSizeLong()) / kQueueRecordBytesPerSecond);
}

SchedulingStore::EvictionCounts SchedulingStore::get_eviction_counts(StageKey stage) const {
  const auto entry = eviction_counts_.find(stage);
  return entry == eviction_counts_.end() ? EvictionCounts() : entry->second;
}

void SchedulingStore::set_eviction_count(StageKey stage, uint32_t task_index, uint32_t eviction_count) {
  eviction_counts_[stage][task_index] = eviction_count;
  have_eviction_counts_changed_ = true;
}

void SchedulingStore::remove_eviction_count(StageKey stage, uint32_t task_index) {
  if (const auto entry = eviction_counts_.find(stage); entry != eviction_counts_.end())
    entry->second.erase(task_index);
}

void SchedulingStore::remove_eviction_counts(StageKey stage) {
  if (eviction_counts_.erase(stage) > 0) have_eviction_counts_changed_ = true;
}

void SchedulingStore::write_eviction_counts() {
  if (!std::exchange(have_eviction_counts_changed_, false)) return;
  proto::EvictionsRecord record;
  for (const auto& [stage, counts] : eviction_counts_) {
    for (const auto& [task_index, eviction_count] : counts) {
      proto::EvictionsRecord::Task& task = *record.add_tasks();
      *task.mutable_stage() = encode_stage_key(stage);
      task.set_task_index(task_index);
      task.set_eviction_count(eviction_count);
    }
  }
  replace_record(kEvictionsKey, record);
}

void SchedulingStore::replace_record(const std::string& key, const google::protobuf::MessageLite& record) {
  if (record.ByteSizeLong() == 0) return writer_.delete_record(key);
  writer_.put_record(key, record);
}

}  // namespace lockstep::coordinator
