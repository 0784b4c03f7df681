#include "ptycho/pipeline/storage_probe.h"

#include <algorithm>

namespace lockstep::ptycho {
namespace {

constexpr Duration kSlowOperationDuration = std::chrono::seconds(10);
/// It exceeds the time in which the coordinator detects a lost worker.
constexpr Duration kWriteTimeout = std::chrono::seconds(15);

bool is_timeout(const Status& status) {
  return status.code() == ErrorCode::kUnavailable || status.code() == ErrorCode::kDeadlineExceeded;
}

}  // namespace

TimePoint StorageProbe::handle_operation_started() {
  const std::lock_guard lock(mutex_);
  return *start_times_.insert(Clock::now());
}

void StorageProbe::handle_operation_ended(TimePoint start_time, const Status& status) {
  const std::lock_guard lock(mutex_);
  start_times_.extract(start_time);
  has_timeout_ |= is_timeout(status);
}

Status StorageProbe::check_storage() {
  const std::lock_guard lock(mutex_);
  if (write_.valid())
    return write_.wait_for(Duration()) == std::future_status::ready ? write_.get() : Status();
  const TimePoint now = Clock::now();
  const bool is_slow = !start_times_.empty() && now > *start_times_.begin() + kSlowOperationDuration;
  if (now < next_write_time_ || !(has_timeout_ || is_slow)) return {};
  has_timeout_ = false;
  next_write_time_ = now + kSlowOperationDuration;
  write_ = std::async(std::launch::async, &StorageProbe::write_record, this);
  return {};
}

Status StorageProbe::write_record() const {
  const std::string name = options_.name + "/control/probe";
  const std::vector<std::string>& labels = options_.reconstruction.labels;
  // These two requests concern only the coordinators.
  if (!client_.create_stream(name, {.required_labels = labels}).ok()) return {};
  const auto writer = client_.open_stream_writer(name, {.timeout = kWriteTimeout});
  if (!writer.ok()) return {};
  Status status = (*writer)->append_record(to_bytes(name)).status();
  if (status.ok()) status = (*writer)->close();
  std::ignore = client_.delete_dataset(name);
  if (!is_timeout(status)) return {};
  const Result<ClusterInfo> cluster = client_.get_cluster();
  const auto is_usable = [&](const WorkerInfo& worker) { return is_usable_worker(worker, labels); };
  if (!cluster.ok() ||
      std::ranges::count_if(cluster->workers, is_usable) <= cluster->stream_replication_factor)
    return {};
  return status.with_context("the controller cannot reach the storage of other workers");
}

}  // namespace lockstep::ptycho
