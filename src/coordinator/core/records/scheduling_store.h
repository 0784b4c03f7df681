// Stores the scheduling state that workers do not report to a new leader (docs/scheduling.md#failover).
#pragma once

#include "coordinator/core/records/logical_clock.h"
#include "coordinator/core/records/record_writer.h"
#include "scheduler/scheduler.h"

namespace lockstep::coordinator {

class SchedulingStore {
 public:
  using EvictionCounts = std::map<uint32_t, uint32_t>;  ///< By task index.

  SchedulingStore(Scheduler& scheduler, RecordWriter& writer, const LogicalClock& clock)
      : scheduler_(scheduler), writer_(writer), clock_(clock) {}

  Status load_records(const RecordSnapshot& snapshot);
  /// Queues the records that have changed. Must precede the application of `decisions`, so that a borrowed
  /// slot is stored before its task starts.
  void write_records(const SchedulingDecisions& decisions);

  EvictionCounts get_eviction_counts(StageKey stage) const;
  void set_eviction_count(StageKey stage, uint32_t task_index, uint32_t eviction_count);
  /// Causes no write: the record keeps the entry until its next change.
  void remove_eviction_count(StageKey stage, uint32_t task_index);
  void remove_eviction_counts(StageKey stage);
  /// Queues the record of the eviction counts if it has changed.
  void write_eviction_counts();

 private:
  void write_reservations();
  void write_queue();
  /// Deletes `key` if `record` is empty.
  void replace_record(const std::string& key, const google::protobuf::MessageLite& record);

  Scheduler& scheduler_;
  RecordWriter& writer_;
  const LogicalClock& clock_;

  std::string reservations_body_;
  Duration next_reservations_check_time_{};

  std::map<StageKey, EvictionCounts> eviction_counts_;
  bool have_eviction_counts_changed_ = false;

  std::set<JobId> waiting_job_ids_;  ///< The jobs that have a wait in the stored QueueRecord.
  uint64_t usage_change_count_ = 0;  ///< At the last write of the QueueRecord.
  Duration next_queue_check_time_{};
  Duration earliest_queue_write_time_{};
};

}  // namespace lockstep::coordinator
