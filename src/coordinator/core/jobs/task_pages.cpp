#include "coordinator/core/jobs/task_pages.h"

#include "proto/records.pb.h"

namespace lockstep::coordinator {

void restore_fragment(JobDataset& output, uint32_t index, Fingerprint fingerprint,
                      proto::Manifest* manifest) {
  if (manifest != nullptr && compute_fingerprint(*manifest) == fingerprint) {
    output.set_fragment(index, std::move(*manifest));
  } else {
    output.reset_fragment(index, fingerprint);
  }
}

Result<uint32_t> restore_task_pages(const RecordSnapshot& snapshot, StageKey stage, uint32_t final_count,
                                    JobDataset& output) {
  uint32_t count = 0;
  for (uint32_t page = 0;; ++page) {
    const std::string key = make_task_page_key(stage.job_id, stage.stage_index, page);
    if (!snapshot.bodies.contains(key)) break;
    proto::TaskStageRecord record;
    LOCKSTEP_RETURN_IF_ERROR(snapshot.parse_record(key, record));
    if (count != page * kPageTaskCount || record.outputs_size() != record.output_fingerprints_size())
      return make_error(ErrorCode::kDataLoss, "metadata record {} does not continue the previous page", key);
    const uint32_t first_index = std::exchange(count, count + record.outputs_size());
    if (output.get_fragment_count() < count) output.set_fragment_count(count, /*is_final=*/false);
    for (int offset = 0; offset < record.outputs_size(); ++offset)
      restore_fragment(output, first_index + offset, record.output_fingerprints(offset),
                       record.mutable_outputs(offset));
  }
  if (final_count == 0) return count;
  if (count != final_count) {
    return make_error(ErrorCode::kDataLoss, "the pages of metadata record {} have {} tasks, expected {}",
                      make_stage_key(stage.job_id, stage.stage_index), count, final_count);
  }
  if (!output.is_fragment_count_final()) output.set_fragment_count(count, /*is_final=*/true);
  return count;
}

}  // namespace lockstep::coordinator
