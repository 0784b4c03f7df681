// Ctrl-C in a program that submits jobs, which would otherwise outlive it. Link lockstep_client.
#pragma once

#include "lockstep/client.h"

namespace lockstep {

/// Makes the first SIGINT or SIGTERM fail check_interruption. A second one ends the process.
void install_interruption_handler();

/// Returns kCancelled after such a signal.
Status check_interruption();

/// Like Client::wait_for_job, but cancels the job and returns kCancelled after such a signal.
Result<JobInfo> wait_for_job_or_interruption(Client& client, JobId job_id,
                                             Duration timeout = Duration::max());

}  // namespace lockstep
