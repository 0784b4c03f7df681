// Gives each scan the options under which it was measured, also after a `pipeline update`.
#pragma once

#include <mutex>

#include "ptycho/control/scan_status.h"
#include "ptycho/pipeline/pipeline_options.h"
#include "ptycho/pipeline/retained_records.h"

namespace lockstep::ptycho {

inline constexpr char kOptionsRecordsName[] = "options";

/// Returns the options of a pipeline's job, with temporary copies of their files. Returns kNotFound if the
/// job has saved none, or if another executable has.
Result<std::shared_ptr<PipelineOptions>> read_saved_options(Client& client, const std::string& pipeline_name,
                                                            JobId job_id);

/// Thread-safe.
class OptionsHistory {
 public:
  /// `options` are those of the job `job_id`, with the paths that the files have on this worker. The
  /// references must stay valid.
  OptionsHistory(Client& client, const PipelineOptions& options, JobId job_id)
      : client_(client),
        options_(options),
        job_id_(job_id),
        records_(client, options.name, kOptionsRecordsName) {}

  /// Saves this job's options and their files for its successors.
  Status save_options() const;
  /// Deletes the saved options of the earlier jobs that no scan has or can get.
  Status delete_unused_options() const;

  /// Returns the options of `scan`, with the current ranks, resources, priority and labels. Their files exist
  /// as long as the result does.
  Result<std::shared_ptr<const PipelineOptions>> load_options(const ScanStatus& scan);

 private:
  /// Returns the current options, with the geometry that is stored with `scan`.
  Result<std::shared_ptr<PipelineOptions>> restore_geometry_options(const ScanStatus& scan) const;

  Client& client_;
  const PipelineOptions& options_;
  const JobId job_id_;
  const RetainedRecords records_;
  std::mutex mutex_;  ///< Guards the next two.
  JobId cached_job_id_;
  std::shared_ptr<const PipelineOptions> cached_options_;
};

}  // namespace lockstep::ptycho
