// A job that passes through every phase of the engine, on the public API only:
//
//   stream -> route (tasks) -> tag (tasks) -> sum (tasks) -> gang -> copy (tasks)
#pragma once

#include "lockstep/gang.h"

namespace lockstep::faults {

/// Shuffles the stream's records by key.
Status route_records(Task& task);
/// Shuffles them again and sends a random nonce to every partition, so that each attempt's output differs.
Status tag_records(Task& task);
/// Writes the sum of the values and the sum of the nonces, which must be equal in all partitions.
Status sum_records(Task& task);
Status copy_records(Task& task);

/// Runs rounds of dense, region and all-to-all collectives, with checkpoints.
Status run_rounds(Gang& gang);

/// Submits the job, writes its stream, observes it until it ends and reads its results.
Status run_job();
/// Reads the stream and the outputs of a job that has succeeded.
Status read_results(JobId job_id);

}  // namespace lockstep::faults
