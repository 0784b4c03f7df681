#include "cli/job_follower.h"

#include <unistd.h>

#include "cli/output.h"
#include "common/file_descriptor.h"
#include "lockstep/interruption.h"

namespace lockstep::cli {
namespace {

constexpr Duration kInterruptPollInterval = std::chrono::milliseconds(200);
constexpr Duration kStateReportInterval = std::chrono::seconds(1);

class JobFollower {
 public:
  JobFollower(Client& client, JobId job_id, const FollowOptions& options)
      : client_(client), job_id_(job_id), options_(options) {}

  Status follow_until_end() {
    for (LogPage page; !page.is_complete;) {
      LOCKSTEP_ASSIGN_OR_RETURN(page, client_.read_logs(job_id_, page.next_cursor, kInterruptPollInterval));
      for (const LogChunk& chunk : page.chunks) {
        if (chunk.attempt_number > attempt_number_) LOCKSTEP_RETURN_IF_ERROR(report_state());
        if (const Status status = forward_chunk(chunk); !status.ok()) {
          (void)client_.cancel_job(job_id_);
          return status.with_context("cannot forward the output");
        }
      }
      if (!page.is_complete && !check_interruption().ok() && !std::exchange(is_cancelled_, true))
        LOCKSTEP_RETURN_IF_ERROR(client_.cancel_job(job_id_));
      if (page.is_complete || Clock::now() >= next_report_time_) LOCKSTEP_RETURN_IF_ERROR(report_state());
    }
    return {};
  }

 private:
  Status forward_chunk(const LogChunk& chunk) const {
    const int descriptor =
        options_.uses_standard_output && !chunk.is_standard_error ? STDOUT_FILENO : STDERR_FILENO;
    if (!options_.prefixes_output) return write_all(descriptor, to_bytes(chunk.text));
    const std::string prefix =
        fmt::format("[attempt {}, rank {}] ", chunk.attempt_number, chunk.process_index);
    return write_all(descriptor, to_bytes(prefix_lines(prefix, chunk.text)));
  }

  Status report_state() {
    next_report_time_ = Clock::now() + kStateReportInterval;
    LOCKSTEP_ASSIGN_OR_RETURN(const JobInfo job, client_.wait_for_job(job_id_, {}));
    const std::vector<AttemptInfo>& attempts = job.stages.at(0).attempts;
    std::string report;
    for (const AttemptInfo& attempt : attempts) {
      if (attempt.attempt_number < attempt_number_ || &attempt == &attempts.back()) continue;
      report += fmt::format("lockstep: retrying after attempt {}: {}\n", attempt.attempt_number,
                            attempt.abort_reason);
      attempt_number_ = attempt.attempt_number + 1;
    }
    if (std::exchange(wait_reason_, job.wait_reason) != job.wait_reason && !wait_reason_.empty()) {
      report += fmt::format("lockstep: job {}: {}\n", job_id_, wait_reason_);
    }
    std::fputs(report.c_str(), stderr);
    return {};
  }

  Client& client_;
  JobId job_id_;
  FollowOptions options_;
  bool is_cancelled_ = false;
  uint32_t attempt_number_ = 1;
  std::string wait_reason_;
  TimePoint next_report_time_ = Clock::now() + kStateReportInterval;
};

}  // namespace

Status follow_job(Client& client, JobId job_id, const FollowOptions& options) {
  return JobFollower(client, job_id, options).follow_until_end();
}

}  // namespace lockstep::cli
