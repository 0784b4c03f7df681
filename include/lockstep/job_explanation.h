// Where the time of a job went (docs/explain.md). Link lockstep_client.
#pragma once

#include "lockstep/job_info.h"

namespace lockstep {

struct JobExplanation {
  /// In the order of their ends. The times count from `start_time`.
  std::vector<PhaseInfo> phases;
  /// Of the committed attempts of all gang stages. Empty if there is none.
  std::optional<CoreSeconds> core_seconds;
  std::vector<SlowWorker> slowest_workers;
  double start_time = 0;

  /// Adds a phase that all machines ended together, unless `end_time` is 0.
  void add_phase(std::string name, double end_time, std::string detail = {});
};

/// Omits the phases that have not ended. `start_time` is in seconds since the Unix epoch.
JobExplanation explain_job(const JobInfo& job, double start_time);

/// These end with a line break.
std::string format_text(const JobExplanation& explanation);
std::string format_json(const JobExplanation& explanation);

}  // namespace lockstep
