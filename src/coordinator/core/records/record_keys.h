// The keys of the coordinator's durable records (docs/formats/records.md).
#pragma once

#include <string>

#include "common/identifiers.h"

namespace lockstep::coordinator {

inline constexpr uint32_t kRecordFormatVersion = 1;
/// Of the records that refer to pages of a job's output, which an earlier release would not find.
inline constexpr uint32_t kPagedOutputFormatVersion = 2;
/// Separates a record's key from the suffix of one of its chunks.
inline constexpr char kChunkSeparator = '#';

inline constexpr char kTermHistoryKey[] = "coordinator/term_history";
inline constexpr char kWitnessesKey[] = "coordinator/witnesses";
inline constexpr char kRollbackKey[] = "coordinator/rollback";
inline constexpr char kTokenKeyRecordKey[] = "coordinator/token_key";
inline constexpr char kJobCounterKey[] = "coordinator/job_counter";
inline constexpr char kReservationsKey[] = "coordinator/reservations";
inline constexpr char kEvictionsKey[] = "coordinator/evictions";
inline constexpr char kAccountsKey[] = "coordinator/accounts";
inline constexpr char kQueueKey[] = "coordinator/queue";
inline constexpr char kWorkerKeyPrefix[] = "coordinator/workers/";
inline constexpr char kHealthKeyPrefix[] = "coordinator/health/";
inline constexpr char kJobKeyPrefix[] = "coordinator/jobs/";
inline constexpr char kEndedJobKeyPrefix[] = "coordinator/ended_jobs/";

inline std::string make_worker_key(WorkerId worker_id) {
  return fmt::format("{}{:010}", kWorkerKeyPrefix, worker_id.value);
}

inline std::string make_health_key(WorkerId worker_id) {
  return fmt::format("{}{:010}", kHealthKeyPrefix, worker_id.value);
}

inline std::string make_job_key(JobId job_id) { return fmt::format("{}{:016}", kJobKeyPrefix, job_id.value); }

inline std::string make_ended_job_key(JobId job_id) {
  return fmt::format("{}{:016}", kEndedJobKeyPrefix, job_id.value);
}

inline std::string make_stage_key_prefix(JobId job_id) {
  return fmt::format("coordinator/stages/{:016}/", job_id.value);
}

inline std::string make_stage_key(JobId job_id, uint32_t stage_index) {
  return fmt::format("{}{:04}", make_stage_key_prefix(job_id), stage_index);
}

inline std::string make_task_page_key(JobId job_id, uint32_t stage_index, uint32_t page_index) {
  return fmt::format("{}/{:08}", make_stage_key(job_id, stage_index), page_index);
}

}  // namespace lockstep::coordinator
