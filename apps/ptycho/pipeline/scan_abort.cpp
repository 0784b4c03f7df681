#include "ptycho/pipeline/scan_abort.h"

#include "ptycho/job/reconstruction_job.h"
#include "ptycho/pipeline/pipeline_state.h"

namespace lockstep::ptycho {
namespace {

constexpr char kAbortKey[] = "abort/1";

}  // namespace

Status abort_scan(Client& client, const ScanStatus& scan) {
  if (scan.step_state == StepState::kFinished || scan.result.is_delivered())
    return make_error(ErrorCode::kFailedPrecondition, "the scan {} has already finished", scan.name);
  if (scan.skips_solver)
    return make_error(ErrorCode::kFailedPrecondition, "the pipeline of the scan {} has no solver", scan.name);
  LOCKSTEP_RETURN_IF_ERROR(client.set_stream_attribute(scan.name, kAbortKey, "true"));
  // The controller may have submitted a job that the scan's status does not name yet.
  LOCKSTEP_ASSIGN_OR_RETURN(const ScanStatus current, read_scan_status(client, scan.name));
  LOCKSTEP_ASSIGN_OR_RETURN(const DatasetInfo stream, client.get_dataset(scan.name));
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<JobInfo> jobs, client.list_jobs());
  for (const JobInfo& job : jobs) {
    const bool is_new_job = current.job_id == JobId() && job.user == stream.user &&
                            job.name == make_reconstruction_job_name(current.get_stream_name());
    if (!job.has_ended() && (job.job_id == current.job_id || is_new_job))
      LOCKSTEP_RETURN_IF_ERROR(client.cancel_job(job.job_id));
  }
  return {};
}

Result<bool> is_scan_aborted(Client& client, const std::string& scan_name) {
  LOCKSTEP_ASSIGN_OR_RETURN(const DatasetInfo stream, client.get_dataset(scan_name));
  return stream.attributes.contains(kAbortKey);
}

}  // namespace lockstep::ptycho
