#include <fmt/format.h>

#include <algorithm>
#include <ctime>

#include "cli/output.h"
#include "common/text.h"

namespace lockstep::cli {
namespace {

using Row = std::vector<std::string>;

Row make_row(const auto&... cells) { return {escape_control_characters(fmt::format("{}", cells))...}; }

void print_table(const std::vector<Row>& rows) {
  std::vector<size_t> widths(rows.front().size());
  for (const Row& row : rows) {
    for (size_t index = 0; index < row.size(); ++index)
      widths[index] = std::max(widths[index], row[index].size());
  }
  for (const Row& row : rows) {
    std::string line;
    for (size_t index = 0; index < row.size(); ++index)
      line += fmt::format("{:{}}", row[index], widths[index] + 2);
    fmt::print("{}\n", line.substr(0, line.find_last_not_of(' ') + 1));
  }
}

std::string format_gigabytes(uint64_t size_bytes) {
  return fmt::format("{:.2f}", static_cast<double>(size_bytes) / 1e9);
}

std::string format_time(double unix_seconds) {
  const auto time = static_cast<std::time_t>(unix_seconds);
  std::tm fields{};
  char text[32];
  return {text, std::strftime(text, sizeof(text), "%F %T", ::localtime_r(&time, &fields))};
}

void print_attempt(const AttemptInfo& attempt) {
  fmt::print("  attempt {}: {}", attempt.attempt_number, to_string(attempt.state));
  if (attempt.restored_round > 0) fmt::print(", restored round {}", attempt.restored_round);
  if (attempt.wire_up_seconds > 0) fmt::print(", wire-up {:.3f} s", attempt.wire_up_seconds);
  if (attempt.failed_rank) fmt::print(", failed rank {}", *attempt.failed_rank);
  if (attempt.failed_worker_id) fmt::print(", failed worker {}", *attempt.failed_worker_id);
  fmt::print("\n{}{}", prefix_lines("    cause: ", escape_control_characters(attempt.abort_reason)),
             prefix_lines("    | ", escape_control_characters(attempt.log_tail, "\n\t")));
}

void print_stage(const StageInfo& stage) {
  fmt::print("\nstage {} ({}): {}", escape_control_characters(stage.name), to_string(stage.kind),
             to_string(stage.state));
  if (stage.kind == StageKind::kGang) {
    fmt::print(", {} ranks, acknowledged round {}", stage.process_count, stage.acknowledged_round);
  } else {
    fmt::print(", {} of {} succeeded, {} retried", stage.succeeded_task_count, stage.process_count,
               stage.retried_task_count);
  }
  if (stage.progress.total_count > 0) {
    fmt::print(", progress {} of {}", stage.progress.completed_count, stage.progress.total_count);
  }
  fmt::print("\n{}", prefix_lines("  waiting: ", escape_control_characters(stage.wait_reason)));
  for (const AttemptInfo& attempt : stage.attempts) print_attempt(attempt);
}

}  // namespace

std::string prefix_lines(std::string_view prefix, std::string_view text) {
  std::string lines;
  while (!text.empty()) {
    const std::string_view line = text.substr(0, text.find('\n'));
    lines += fmt::format("{}{}\n", prefix, line);
    text.remove_prefix(std::min(line.size() + 1, text.size()));
  }
  return lines;
}

void print_text(const StartedCluster& cluster) {
  fmt::print("The cluster is ready, with {} workers.\n{}Select it with: export LOCKSTEP_CLUSTER={}\n",
             cluster.info.workers.size(), prefix_lines("Dashboard: ", cluster.info.dashboard_url),
             cluster.client_file.string());
}

void print_text(const ClusterInfo& cluster) {
  std::vector<Row> rows = {make_row("COORDINATOR", "ROLE", "PID")};
  for (const CoordinatorInfo& coordinator : cluster.coordinators) {
    rows.push_back(
        make_row(coordinator.address, coordinator.is_leader ? "leader" : "standby", coordinator.pid));
  }
  print_table(rows);
  rows = {make_row("WORKER", "STATE", "HEALTH", "HOST", "PID", "SLOTS", "FREE", "GPUS", "FREE_GPUS",
                   "USED_GB", "FREE_GB", "RACK", "LABELS")};
  for (const WorkerInfo& worker : cluster.workers) {
    std::string labels;
    for (const std::string& label : worker.labels) labels += (labels.empty() ? "" : ",") + label;
    rows.push_back(make_row(worker.worker_id, worker.state, worker.health, worker.host, worker.pid,
                            worker.slot_count, worker.free_slot_count, worker.gpu_count,
                            worker.free_gpu_count, format_gigabytes(worker.storage_used_bytes),
                            format_gigabytes(worker.storage_free_bytes), worker.rack, labels));
  }
  fmt::print("\n");
  print_table(rows);
  if (!cluster.accounts.empty()) {
    fmt::print("\n");
    print_text(cluster.accounts);
  }
  fmt::print("\nReplicas: {} of checkpoints and output, {} of streams\n", cluster.replication_factor,
             cluster.stream_replication_factor);
  fmt::print("{}", prefix_lines("Dashboard: ", cluster.dashboard_url));
  for (const std::string& warning : cluster.warnings) fmt::print("Warning: {}\n", warning);
  for (const WorkerInfo& worker : cluster.workers) {
    if (!worker.health_reason.empty())
      fmt::print("Worker {} is {}: {}\n", worker.worker_id, worker.health, worker.health_reason);
  }
}

void print_text(const std::vector<AccountInfo>& accounts) {
  std::vector<Row> rows = {make_row("ACCOUNT", "GUARANTEED_SLOTS", "USED_SLOTS", "MAXIMUM_PRIORITY",
                                    "QUOTA_GB", "STORED_GB", "USERS")};
  for (const auto& [account, used_slot_count, stored_bytes] : accounts) {
    rows.push_back(
        make_row(account.name, account.guaranteed_slot_count, used_slot_count,
                 account.maximum_priority ? std::to_string(*account.maximum_priority) : "none",
                 account.storage_quota_bytes ? format_gigabytes(*account.storage_quota_bytes) : "none",
                 format_gigabytes(stored_bytes), fmt::format("{}", fmt::join(account.users, ","))));
  }
  print_table(rows);
}

void print_text(const JobInfo& job) {
  fmt::print("job {} ({}): {}\nuser {}, priority {}, submitted {}", job.job_id,
             escape_control_characters(job.name), to_string(job.state), escape_control_characters(job.user),
             job.priority, format_time(job.submit_time));
  if (job.has_ended()) fmt::print(", ended after {:.2f} s", job.end_time - job.submit_time);
  fmt::print("\n{}{}", prefix_lines("waiting: ", escape_control_characters(job.wait_reason)),
             prefix_lines("error: ", escape_control_characters(job.error.message(), "\n\t")));
  for (const StageInfo& stage : job.stages) print_stage(stage);
}

void print_text(const std::vector<JobInfo>& jobs) {
  std::vector<Row> rows = {make_row("JOB", "STATE", "USER", "SLOTS", "SUBMITTED", "NAME", "WAITING")};
  for (const JobInfo& job : jobs) {
    rows.push_back(make_row(job.job_id, to_string(job.state), job.user, job.used_slot_count,
                            format_time(job.submit_time), job.name, job.wait_reason));
  }
  print_table(rows);
}

void print_text(const std::vector<DatasetInfo>& datasets) {
  std::vector<Row> rows = {make_row("NAME", "KIND", "USER", "RECORDS", "BYTES", "CREATED", "SHARED_WITH")};
  for (const DatasetInfo& dataset : datasets) {
    const char* stream_kind = dataset.is_sealed ? "sealed stream" : "open stream";
    rows.push_back(make_row(dataset.name, dataset.is_stream ? stream_kind : "dataset", dataset.user,
                            dataset.record_count, dataset.size_bytes, format_time(dataset.creation_time),
                            fmt::format("{}", fmt::join(dataset.readers, ","))));
  }
  print_table(rows);
}

}  // namespace lockstep::cli
