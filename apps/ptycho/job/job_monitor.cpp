#include "ptycho/job/job_monitor.h"

#include <unistd.h>

#include <algorithm>
#include <thread>

namespace lockstep::ptycho {
namespace {

constexpr Duration kConditionInterval = std::chrono::milliseconds(20);
constexpr Duration kObservationInterval = std::chrono::milliseconds(100);
constexpr Duration kFileUpdateInterval = std::chrono::seconds(1);
constexpr Duration kOutputPreparationInterval = std::chrono::seconds(12);

bool is_terminal() { return ::isatty(STDERR_FILENO) != 0; }

std::string describe_progress(const JobInfo& job) {
  const StageInfo& solver = job.stages.back();
  const bool has_run =
      std::ranges::any_of(solver.attempts, [](const AttemptInfo& attempt) { return attempt.slot_time > 0; });
  for (const StageInfo& stage : job.stages) {
    if (has_run || &stage == &solver || stage.state == JobState::kSucceeded) continue;
    return fmt::format("job {}: {} has finished {} of {} tasks", job.job_id, stage.name,
                       stage.succeeded_task_count, stage.process_count);
  }
  if (!solver.wait_reason.empty()) return fmt::format("job {}: {}", job.job_id, solver.wait_reason);
  const auto error = solver.progress.metrics.find("error");
  if (error == solver.progress.metrics.end()) {
    return fmt::format("job {}: starting {} ranks", job.job_id, solver.process_count);
  }
  return fmt::format("job {}: round {} of {} on {} ranks, error {:.5f}", job.job_id,
                     solver.progress.completed_count, solver.progress.total_count, solver.process_count,
                     error->second);
}

}  // namespace

Status wait_until(const std::function<Result<bool>()>& condition) {
  while (true) {
    LOCKSTEP_RETURN_IF_ERROR(check_interruption());
    LOCKSTEP_ASSIGN_OR_RETURN(const bool is_true, condition());
    if (is_true) return {};
    std::this_thread::sleep_for(kConditionInterval);
  }
}

ProgressLine::~ProgressLine() { erase_text(); }

void ProgressLine::show_text(const std::string& text) {
  if (text == shown_text_ || Clock::now() < next_update_time_) return;
  erase_text();
  fmt::print(stderr, "{}{}", text, is_terminal() ? "" : "\n");
  shown_text_ = text;
  next_update_time_ = Clock::now() + (is_terminal() ? kObservationInterval : kFileUpdateInterval);
}

void ProgressLine::print_message(std::string_view message) {
  erase_text();
  fmt::print(stderr, "{}\n", message);
}

void ProgressLine::erase_text() {
  if (!shown_text_.empty() && is_terminal()) std::fputs("\r\033[K", stderr);
  shown_text_.clear();
}

JobObserver make_progress_observer(ProgressLine& line) {
  return [&line, reported_attempt_number = uint32_t{0}](const JobInfo& job) mutable {
    for (const AttemptInfo& attempt : job.stages.back().attempts) {
      if (attempt.state != AttemptState::kFenced || attempt.attempt_number <= reported_attempt_number)
        continue;
      reported_attempt_number = attempt.attempt_number;
      line.print_message(fmt::format("job {}: attempt {} was aborted: {}", job.job_id, attempt.attempt_number,
                                     attempt.abort_reason));
    }
    line.show_text(describe_progress(job));
    return Status();
  };
}

Status OutputPreparer::update_connections(Client& client, const JobInfo& job) {
  // The connections would disturb the solver's set-up, so they wait for its first rounds.
  if (job.stages.back().progress.completed_count == 0 || Clock::now() < next_update_time_) return {};
  next_update_time_ = Clock::now() + kOutputPreparationInterval;
  return client.prepare_output(job.job_id, {static_cast<uint32_t>(job.stages.size() - 1)});
}

Status get_job_error(const JobInfo& job) {
  constexpr size_t kMaximumOutputSizeBytes = 300;
  std::string message = fmt::format("job {}: {}", job.job_id, job.error.message());
  const std::vector<AttemptInfo>& attempts = job.stages.back().attempts;
  // Of a user's program, the error has only the exit status.
  if (!attempts.empty() && !attempts.back().log_tail.empty() &&
      message.find("exited with") != std::string::npos) {
    const std::string& output = attempts.back().log_tail;
    message += fmt::format("; its output ends with {:?}",
                           output.substr(output.size() - std::min(output.size(), kMaximumOutputSizeBytes)));
  }
  return {job.error.code(), message};
}

Result<JobInfo> wait_for_success(Client& client, JobId job_id, const JobObserver& observer) {
  OutputPreparer preparer;
  while (true) {
    LOCKSTEP_ASSIGN_OR_RETURN(JobInfo job, client.wait_for_job(job_id, kObservationInterval));
    if (job.state == JobState::kSucceeded) return job;
    if (job.has_ended()) return get_job_error(job);
    LOCKSTEP_RETURN_IF_ERROR(check_interruption());
    if (observer) LOCKSTEP_RETURN_IF_ERROR(observer(job));
    LOCKSTEP_RETURN_IF_ERROR(preparer.update_connections(client, job));
  }
}

}  // namespace lockstep::ptycho
