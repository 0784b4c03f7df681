#include "ptycho/pipeline/archiver.h"

#include "ptycho/pipeline/scan_archive.h"

namespace lockstep::ptycho {
namespace {

using namespace std::chrono_literals;

constexpr Duration kWatchTimeout = 250ms;
constexpr size_t kMaximumJobCount = 4;
/// A job without progress for this time gets a warning, and keeps running.
constexpr Duration kProgressTimeout = 30s;
constexpr Duration kFirstRetryDelay = 1s;
constexpr uint32_t kMaximumDoublingCount = 8;
/// Limits the writes of the record. The next archiver examines the scans of up to this many page-outs again.
constexpr uint64_t kSavedPageOutInterval = 16;

}  // namespace

Status Archiver::read_changes() {
  if (!cursor_) {
    LOCKSTEP_ASSIGN_OR_RETURN(const PipelineState state, PipelineStore(client_, options_.name).read_state());
    cursor_ = {.page_out_count = state.archiver.page_out_count};
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const DatasetChanges changes,
                            client_.wait_for_dataset_updates(options_.name + "/", *cursor_, kWatchTimeout));
  LOCKSTEP_ASSIGN_OR_RETURN(std::vector<ScanStatus> scans,
                            convert_to_scan_statuses(client_, options_.name, changes.datasets));
  const uint64_t page_out_count = std::exchange(*cursor_, changes.next_cursor).page_out_count;
  for (const std::string& name : changes.deleted_names) pending_scans_.erase(name);
  for (ScanStatus& scan : scans) {
    const auto entry = pending_scans_.find(scan.name);
    const bool is_pending = scan.is_finished() && !scan.is_archived();
    if (entry != pending_scans_.end() && (!is_pending || entry->second.status.version != scan.version ||
                                          entry->second.status.creation_time != scan.creation_time))
      pending_scans_.erase(entry);
    if (!is_pending) continue;
    pending_scans_.try_emplace(scan.name, PendingScan{.page_out_count = page_out_count})
        .first->second.status = scan;
  }
  return {};
}

Status Archiver::set_problem(PendingScan& scan, std::string problem) {
  if (std::exchange(scan.problem, std::move(problem)) == scan.problem) return {};
  // The job may have written the attribute since.
  Result<ScanStatus> current = read_scan_status(client_, scan.status.name);
  if (!current.ok() || current->is_archived()) return ignore_not_found(current.status());
  current->archive.error = scan.problem;
  return ignore_not_found(write_archive_status(client_, scan.status.name, current->archive));
}

Status Archiver::start_job(PendingScan& scan) {
  // A later controller finds the running job, because the ended ones fail again at once.
  LOCKSTEP_ASSIGN_OR_RETURN(
      scan.job_id,
      client_.submit_job(make_archive_job(
          options_, scan.status, fmt::format("{:x}/{}", options_.options_digest, scan.failure_count))));
  scan.progress_time = Clock::now();
  return {};
}

Status Archiver::check_job(PendingScan& scan) {
  const Result<JobInfo> job = client_.wait_for_job(scan.job_id, Duration());
  LOCKSTEP_RETURN_IF_ERROR(ignore_not_found(job.status()));
  if (job.ok() && !job->has_ended()) {
    const uint64_t completed_count = job->stages.front().progress.completed_count;
    if (std::exchange(scan.completed_count, completed_count) != completed_count)
      scan.progress_time = Clock::now();
    if (Clock::now() < scan.progress_time + kProgressTimeout) return {};
    return set_problem(
        scan, fmt::format("job {} makes no progress: {}", scan.job_id,
                          job->wait_reason.empty() ? options_.archive_directory.native() + " may not answer"
                                                   : job->wait_reason));
  }
  scan.job_id = {};
  scan.retry_time =
      Clock::now() + kFirstRetryDelay * (1 << std::min(scan.failure_count++, kMaximumDoublingCount));
  if (job.ok() && job->state != JobState::kSucceeded) return set_problem(scan, job->error.message());
  // A success removes the scan with the next changes, unless it was deleted while no leader reported that.
  if (client_.get_dataset(scan.status.name).status().code() == ErrorCode::kNotFound) scan.status.name.clear();
  return {};
}

Status Archiver::publish_record() {
  ArchiverRecord record{.directory = options_.archive_directory, .page_out_count = cursor_->page_out_count};
  for (const auto& [name, scan] : pending_scans_) {
    record.page_out_count = std::min(record.page_out_count, scan.page_out_count);
    if (record.warning.empty() && !scan.problem.empty())
      record.warning = fmt::format("{} is not archived: {}", name, scan.problem);
  }
  record.page_out_count -= record.page_out_count % kSavedPageOutInterval;
  if (published_record_ == record) return {};
  LOCKSTEP_RETURN_IF_ERROR(PipelineStore(client_, options_.name).save_archiver_record(record));
  published_record_ = std::move(record);
  return {};
}

Result<bool> Archiver::advance_jobs() {
  LOCKSTEP_RETURN_IF_ERROR(read_changes());
  std::vector<PendingScan*> due_scans;
  size_t job_count = 0;
  size_t working_job_count = 0;
  for (auto& [name, scan] : pending_scans_) {
    if (scan.job_id != JobId()) LOCKSTEP_RETURN_IF_ERROR(check_job(scan));
    job_count += scan.job_id != JobId() ? 1 : 0;
    working_job_count +=
        scan.job_id != JobId() && Clock::now() < scan.progress_time + kProgressTimeout ? 1 : 0;
    if (scan.job_id == JobId() && Clock::now() >= scan.retry_time) due_scans.push_back(&scan);
  }
  std::ranges::sort(due_scans, {}, [](const PendingScan* scan) {
    return std::pair(scan->failure_count, scan->status.creation_time);
  });
  const bool is_hung = job_count >= kMaximumJobCount && working_job_count == 0;
  for (PendingScan* scan : due_scans) {
    if (job_count++ >= kMaximumJobCount) break;
    LOCKSTEP_RETURN_IF_ERROR(start_job(*scan));
  }
  std::erase_if(pending_scans_, [](const auto& entry) { return entry.second.status.name.empty(); });
  LOCKSTEP_RETURN_IF_ERROR(publish_record());
  return is_hung ||
         std::ranges::none_of(pending_scans_, [](const auto& entry) { return entry.second.problem.empty(); });
}

}  // namespace lockstep::ptycho
