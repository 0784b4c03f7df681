#include "workload.h"

#include <algorithm>
#include <csignal>

#include "utilities/statistics.h"

namespace lockstep::storage_benchmark {
namespace {

uint64_t compute_word(uint64_t record_id, size_t offset) {
  const uint64_t product = (record_id * 0xbf58476d1ce4e5b9 + offset) * 0x9e3779b97f4a7c15;
  return offset == 0 ? record_id : product ^ (product >> 29);
}

}  // namespace

void fill_record(uint64_t record_id, MutableByteSpan record) {
  for (size_t offset = 0; offset < record.size(); offset += sizeof(uint64_t)) {
    const uint64_t word = compute_word(record_id, offset);
    std::memcpy(&record[offset], &word, sizeof(word));
  }
}

Result<uint64_t> verify_record(ByteSpan record) {
  LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t record_id,
                            decode_value<uint64_t>(record.first(std::min(record.size(), sizeof(uint64_t)))));
  uint64_t differences = record.size() % sizeof(uint64_t);
  for (size_t offset = 0; offset + sizeof(uint64_t) <= record.size(); offset += sizeof(uint64_t)) {
    uint64_t word = 0;
    std::memcpy(&word, &record[offset], sizeof(word));
    differences |= word ^ compute_word(record_id, offset);
  }
  if (differences != 0) return make_error(ErrorCode::kDataLoss, "record {} has wrong content", record_id);
  return record_id;
}

Status check_equal(std::string_view name, uint64_t actual, uint64_t expected) {
  if (actual == expected) return {};
  return make_error(ErrorCode::kDataLoss, "{} is {}, expected {}", name, actual, expected);
}

std::string describe_durations(const std::vector<double>& seconds) {
  if (seconds.empty()) return "no samples";
  return fmt::format("median {:.1f} ms, p99 {:.1f} ms, maximum {:.1f} ms", 1e3 * compute_median(seconds),
                     1e3 * compute_quantile(seconds, 0.99), 1e3 * std::ranges::max(seconds));
}

Result<JobInfo> wait_for_success(Client& client, JobId job_id) {
  LOCKSTEP_ASSIGN_OR_RETURN(JobInfo job, client.wait_for_job(job_id, Duration::max()));
  LOCKSTEP_RETURN_IF_ERROR(job.error);
  return job;
}

Status signal_worker(Client& client, uint32_t worker_id, int signal_number) {
  LOCKSTEP_ASSIGN_OR_RETURN(const ClusterInfo cluster, client.get_cluster());
  const auto worker = std::ranges::find(cluster.workers, worker_id, &WorkerInfo::worker_id);
  LOCKSTEP_CHECK(worker != cluster.workers.end() && worker->pid != 0);
  return kill(static_cast<pid_t>(worker->pid), signal_number) == 0 ? Status() : make_errno_error("kill");
}

}  // namespace lockstep::storage_benchmark
