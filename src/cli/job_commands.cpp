#include <algorithm>
#include <thread>

#include "cli/output.h"
#include "common/file.h"
#include "common/text.h"
#include "lockstep/job_explanation.h"
#include "utilities/service_metrics.h"

namespace lockstep::cli {
namespace {

constexpr Duration kLongPollTimeout = std::chrono::seconds(20);
/// An instance of a stage with guards_cancellation repeats its metrics every second.
constexpr Duration kCaptureReportTimeout = std::chrono::seconds(3);
constexpr Duration kCaptureReportPollInterval = std::chrono::milliseconds(50);

void print_log_chunk(const JobInfo& job, const LogChunk& chunk) {
  const StageInfo& stage = job.stages.at(chunk.stage_index.value);
  const std::string prefix =
      fmt::format("[{}, attempt {}, {} {}] ", stage.name, chunk.attempt_number,
                  stage.kind == StageKind::kGang ? "rank" : "task", chunk.process_index);
  fmt::print("{}", prefix_lines(prefix, chunk.text));
}

/// A new leader has no metrics until each instance repeats them.
Result<JobInfo> wait_for_capture_reports(Client& client, JobId job_id) {
  bool may_be_recovering = true;  // A recovering leader may not know all running instances.
  const auto lacks_report = [&](const StageInfo& stage) {
    const auto metric = stage.progress.metrics.find(kCaptureReportMetricName);
    const double report_count = metric == stage.progress.metrics.end() ? 0 : metric->second;
    return stage.guards_cancellation &&
           report_count <
               static_cast<double>(may_be_recovering ? stage.process_count : stage.running_tasks.size());
  };
  Result<JobInfo> job = client.get_job(job_id);
  const TimePoint deadline = Clock::now() + kCaptureReportTimeout;
  while (job.ok() && !job->has_ended() && std::ranges::any_of(job->stages, lacks_report) &&
         Clock::now() < deadline) {
    std::this_thread::sleep_for(kCaptureReportPollInterval);
    LOCKSTEP_ASSIGN_OR_RETURN(ClusterInfo cluster, client.get_cluster());
    may_be_recovering = cluster.metrics["lockstep_leader_recovering"] > 0;
    job = client.get_job(job_id);
  }
  return job;
}

Status check_active_captures(Client& client, JobId job_id) {
  LOCKSTEP_ASSIGN_OR_RETURN(const JobInfo job, wait_for_capture_reports(client, job_id));
  const auto has_active_capture = [](const StageInfo& stage) {
    const auto metric = stage.progress.metrics.find(kActiveCaptureMetricName);
    return stage.kind == StageKind::kService && metric != stage.progress.metrics.end() && metric->second > 0;
  };
  if (job.has_ended() || std::ranges::none_of(job.stages, has_active_capture)) return {};
  return make_error(
      ErrorCode::kFailedPrecondition,
      "job {} ({}) is capturing data that a cancellation would truncate; `lockstep pipeline stop` "
      "waits for the series in progress, and `lockstep job cancel --force` does not",
      job_id, job.name);
}

}  // namespace

Status list_jobs(Client& client, const GlobalOptions& global) {
  return print_result(global, client.list_jobs());
}

Status show_job(Client& client, const GlobalOptions& global, JobId job_id) {
  return print_result(global, client.get_job(job_id));
}

Status wait_for_job(Client& client, const GlobalOptions& global, JobId job_id, double timeout_seconds) {
  const bool has_timeout = timeout_seconds > 0;
  JobInfo job;
  do {
    LOCKSTEP_ASSIGN_OR_RETURN(
        job, client.wait_for_job(job_id, has_timeout ? from_seconds(timeout_seconds) : kLongPollTimeout));
  } while (!job.has_ended() && !has_timeout);
  if (global.prints_json) LOCKSTEP_RETURN_IF_ERROR(show_job(client, global, job_id));
  if (job.state == JobState::kSucceeded) return {};
  if (job.state == JobState::kCancelled)
    return make_error(ErrorCode::kCancelled, "job {} was cancelled", job_id);
  if (job.state == JobState::kFailed)
    return make_error(ErrorCode::kAborted, "job {} failed: {}", job_id, job.error.message());
  return make_error(ErrorCode::kDeadlineExceeded, "job {} is still {} after {:g} s", job_id,
                    to_string(job.state), timeout_seconds);
}

Status cancel_job(Client& client, const GlobalOptions& global, JobId job_id, bool is_forced) {
  if (!is_forced) LOCKSTEP_RETURN_IF_ERROR(check_active_captures(client, job_id));
  LOCKSTEP_RETURN_IF_ERROR(client.cancel_job(job_id));
  return global.prints_json ? show_job(client, global, job_id) : Status();
}

Status show_logs(Client& client, const GlobalOptions& global, JobId job_id, bool follows) {
  LOCKSTEP_ASSIGN_OR_RETURN(const JobInfo job, client.wait_for_job(job_id, {}));
  std::vector<LogChunk> json_chunks;
  LogPage page;
  do {
    LOCKSTEP_ASSIGN_OR_RETURN(
        page, client.read_logs(job_id, page.next_cursor, follows ? kLongPollTimeout : Duration()));
    for (const LogChunk& chunk : page.chunks) {
      if (chunk.is_gap_notice()) {
        std::fflush(stdout);
        fmt::print(stderr, "{}", chunk.text);
      } else if (!global.prints_json) {
        print_log_chunk(job, chunk);
      }
      if (global.prints_json) json_chunks.push_back(chunk);
    }
    std::fflush(stdout);
  } while (!page.is_complete && (follows || !page.chunks.empty()));
  if (global.prints_json) print_json(json_chunks);
  return {};
}

Status print_explanation(Client& client, const GlobalOptions& global, JobId job_id) {
  LOCKSTEP_ASSIGN_OR_RETURN(const JobInfo job, client.wait_for_job(job_id, {}));
  const JobExplanation explanation = explain_job(job, job.submit_time);
  if (!global.prints_json) {
    fmt::print("job {} is {}{}. The times are seconds after its submission.\n\n", job_id,
               to_string(job.state),
               job.wait_reason.empty() ? "" : ": " + escape_control_characters(job.wait_reason));
  }
  fmt::print("{}", global.prints_json ? format_json(explanation) : format_text(explanation));
  return {};
}

Status export_timeline(Client& client, JobId job_id, const std::string& output_file) {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string trace, client.read_timeline(job_id));
  return write_file_atomically(output_file, trace, 0644);
}

}  // namespace lockstep::cli
