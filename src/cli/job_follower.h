#pragma once

#include "lockstep/client.h"

namespace lockstep::cli {

struct FollowOptions {
  bool uses_standard_output = true;  ///< Otherwise both streams of the ranks go to standard error.
  bool prefixes_output = false;
};

/// Forwards the output of a job of one gang until it ends, and reports its waits and retries on standard
/// error. Cancels the job after an interrupt, or when the output cannot be written.
Status follow_job(Client& client, JobId job_id, const FollowOptions& options);

}  // namespace lockstep::cli
