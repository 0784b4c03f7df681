// Checks a submitted job. docs/formats/client-protocol.md lists the limits.
#pragma once

#include "proto/records.pb.h"
#include "scheduler/scheduler.h"
#include "storage/catalog/storage_catalog.h"

namespace lockstep::coordinator {

/// Returns the job's record without its job_id, user and submit_time: defaults are applied, saved datasets
/// are replaced by their manifests, and each process_count that does not depend on a stream is set.
/// An error names the offending stage and value.
Result<proto::JobRecord> validate_job(const proto::SubmitJob& submission, const Scheduler& scheduler,
                                      const StorageCatalog& catalog);

}  // namespace lockstep::coordinator
