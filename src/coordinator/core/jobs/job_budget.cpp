#include "coordinator/core/jobs/job_budget.h"

namespace lockstep::coordinator {
namespace {

constexpr size_t kMaximumTaskCount = 8'000'000;
constexpr size_t kMaximumRecordSizeBytes = size_t{512} << 20;

Status check_share(std::string_view unit, size_t requested, size_t used, size_t limit) {
  if (used + 2 * requested <= limit) return {};
  return make_error(ErrorCode::kResourceExhausted,
                    "the job has {} {}, and the active jobs have {}; a job may take half of what remains of "
                    "the limit of {}",
                    requested, unit, used, limit);
}

}  // namespace

Status JobBudget::check_job(const proto::JobRecord& record) const {
  const Usage usage = measure_job(record);
  LOCKSTEP_RETURN_IF_ERROR(check_share("tasks", usage.task_count, total_.task_count, kMaximumTaskCount));
  return check_share("bytes of definitions and input manifests", usage.record_size_bytes,
                     total_.record_size_bytes, kMaximumRecordSizeBytes);
}

void JobBudget::add_job(const proto::JobRecord& record) {
  const Usage& usage = usages_[{record.job_id()}] = measure_job(record);
  total_.task_count += usage.task_count;
  total_.record_size_bytes += usage.record_size_bytes;
}

void JobBudget::remove_job(JobId job_id) {
  const Usage usage = usages_.extract(job_id).mapped();
  total_.task_count -= usage.task_count;
  total_.record_size_bytes -= usage.record_size_bytes;
}

JobBudget::Usage JobBudget::measure_job(const proto::JobRecord& record) const {
  Usage usage{.record_size_bytes = record.ByteSizeLong()};
  size_t segment_count = 0;
  for (const proto::JobRecord::Stream& stream : record.streams()) {
    const DatasetView* view = catalog_.find_dataset(stream.name());
    if (view == nullptr) continue;
    segment_count = std::max<size_t>(segment_count, view->manifest.parts_size());
    usage.record_size_bytes += view->manifest.ByteSizeLong();
  }
  for (const proto::Stage& stage : record.spec().stages()) {
    if (stage.kind() == proto::STAGE_KIND_GANG) continue;
    usage.task_count += stage.process_count() > 0 ? stage.process_count() : segment_count;
  }
  return usage;
}

}  // namespace lockstep::coordinator
