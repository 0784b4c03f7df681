// Waits for a reconstruction job and shows its progress.
#pragma once

#include "lockstep/interruption.h"

namespace lockstep::ptycho {

/// Evaluates `condition` every few milliseconds until it is true or fails, or until an interruption.
Status wait_until(const std::function<Result<bool>()>& condition);

/// A status line on standard error. A terminal shows it in place; a file gets at most one line a second.
class ProgressLine {
 public:
  ~ProgressLine();

  void show_text(const std::string& text);
  /// Prints a line that stays.
  void print_message(std::string_view message);

 private:
  void erase_text();

  std::string shown_text_;
  TimePoint next_update_time_;
};

/// Keeps a client connected to the workers that will hold the image of a running job.
class OutputPreparer {
 public:
  /// Call it with each new state of the job.
  Status update_connections(Client& client, const JobInfo& job);

 private:
  TimePoint next_update_time_;
};

using JobObserver = std::function<Status(const JobInfo&)>;

/// Returns an observer that shows a reconstruction job in `line`.
JobObserver make_progress_observer(ProgressLine& line);

/// Returns the job once it has succeeded, or its error. `observer` is called about ten times a second.
/// Meanwhile, `client` connects to the workers that will hold the image.
Result<JobInfo> wait_for_success(Client& client, JobId job_id, const JobObserver& observer = {});

/// Returns why `job`, which has ended, did not succeed.
Status get_job_error(const JobInfo& job);

}  // namespace lockstep::ptycho
