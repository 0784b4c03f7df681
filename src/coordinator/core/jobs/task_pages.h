// Reads the records that hold the outputs of consecutive tasks (docs/formats/records.md).
#pragma once

#include "coordinator/core/jobs/job_dataset.h"

namespace lockstep::coordinator {

inline constexpr uint32_t kPageTaskCount = 64;

/// `manifest` is nullptr or empty if the record omits the output.
void restore_fragment(JobDataset& output, uint32_t index, Fingerprint fingerprint, proto::Manifest* manifest);
/// Restores the fragments of all pages of the stage, and returns their count. A nonzero `final_count` is that
/// of a committed stage, whose pages must be complete.
Result<uint32_t> restore_task_pages(const RecordSnapshot& snapshot, StageKey stage, uint32_t final_count,
                                    JobDataset& output);

}  // namespace lockstep::coordinator
