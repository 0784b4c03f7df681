#include <nlohmann/json.hpp>

#include "cli/output.h"

namespace lockstep::cli {
namespace {

using Json = nlohmann::ordered_json;

template <typename Element>
Json convert_all(const std::vector<Element>& elements, Json (*convert_element)(const Element&)) {
  Json array = Json::array();
  for (const Element& element : elements) array.push_back(convert_element(element));
  return array;
}

Json convert_optional(const auto& value) { return value ? Json(*value) : Json(); }

Json convert_rank(const ProcessInfo& rank) {
  return {{"rank", rank.index}, {"worker_id", rank.worker_id}, {"pid", rank.pid}};
}

Json convert_task(const ProcessInfo& task) {
  return {{"task_index", task.index}, {"worker_id", task.worker_id}, {"pid", task.pid}};
}

Json convert_attempt(const AttemptInfo& attempt) {
  return {{"attempt_number", attempt.attempt_number},
          {"state", to_string(attempt.state)},
          {"restored_round", attempt.restored_round},
          {"abort_reason", attempt.abort_reason},
          {"is_preempted", attempt.is_preempted},
          {"failed_rank", convert_optional(attempt.failed_rank)},
          {"failed_worker_id", convert_optional(attempt.failed_worker_id)},
          {"log_tail", attempt.log_tail},
          {"wire_up_seconds", attempt.wire_up_seconds},
          {"wire_up_phase_seconds", attempt.wire_up_phase_seconds},
          {"ready_time", attempt.ready_time},
          {"allocation_time", attempt.allocation_time},
          {"slot_time", attempt.slot_time},
          {"end_time", attempt.end_time},
          {"release_time", attempt.release_time},
          {"ranks", convert_all(attempt.ranks, convert_rank)}};
}

Json convert_stage(const StageInfo& stage) {
  Json object = {{"name", stage.name},
                 {"kind", to_string(stage.kind)},
                 {"state", to_string(stage.state)},
                 {"wait_reason", stage.wait_reason},
                 {"process_count", stage.process_count},
                 {"start_time", stage.start_time},
                 {"end_time", stage.end_time}};
  object["progress"] = {{"completed_count", stage.progress.completed_count},
                        {"total_count", stage.progress.total_count},
                        {"metrics", stage.progress.metrics}};
  if (stage.kind == StageKind::kGang) {
    object["acknowledged_round"] = stage.acknowledged_round;
    object["attempts"] = convert_all(stage.attempts, convert_attempt);
  } else {
    object["succeeded_task_count"] = stage.succeeded_task_count;
    object["retried_task_count"] = stage.retried_task_count;
    object["running_tasks"] = convert_all(stage.running_tasks, convert_task);
  }
  return object;
}

Json convert_job_summary(const JobInfo& job) {
  return {{"job_id", job.job_id.value},
          {"name", job.name},
          {"user", job.user},
          {"priority", job.priority},
          {"state", to_string(job.state)},
          {"error_code", get_error_code_name(job.error.code())},
          {"error_message", job.error.message()},
          {"wait_reason", job.wait_reason},
          {"used_slot_count", job.used_slot_count},
          {"submit_time", job.submit_time},
          {"end_time", job.end_time}};
}

Json convert_coordinator(const CoordinatorInfo& coordinator) {
  return {{"address", coordinator.address}, {"pid", coordinator.pid}, {"is_leader", coordinator.is_leader}};
}

Json convert_worker(const WorkerInfo& worker) {
  return {{"worker_id", worker.worker_id},
          {"state", worker.state},
          {"host", worker.host},
          {"pid", worker.pid},
          {"data_directory", worker.data_directory},
          {"slot_count", worker.slot_count},
          {"free_slot_count", worker.free_slot_count},
          {"gpu_count", worker.gpu_count},
          {"free_gpu_count", worker.free_gpu_count},
          {"memory_bytes", worker.memory_bytes},
          {"free_memory_bytes", worker.free_memory_bytes},
          {"rack", worker.rack},
          {"storage_used_bytes", worker.storage_used_bytes},
          {"storage_free_bytes", worker.storage_free_bytes},
          {"health", worker.health},
          {"health_reason", worker.health_reason},
          {"labels", worker.labels}};
}

Json convert_account(const AccountInfo& info) {
  return {{"name", info.account.name},
          {"users", info.account.users},
          {"guaranteed_slot_count", info.account.guaranteed_slot_count},
          {"used_slot_count", info.used_slot_count},
          {"maximum_priority", convert_optional(info.account.maximum_priority)},
          {"storage_quota_bytes", convert_optional(info.account.storage_quota_bytes)},
          {"stored_bytes", info.stored_bytes}};
}

Json convert_dataset(const DatasetInfo& dataset) {
  return {{"name", dataset.name},
          {"user", dataset.user},
          {"readers", dataset.readers},
          {"is_stream", dataset.is_stream},
          {"is_sealed", dataset.is_sealed},
          {"record_count", dataset.record_count},
          {"size_bytes", dataset.size_bytes},
          {"creation_time", dataset.creation_time},
          {"attributes", dataset.attributes}};
}

Json convert_log_chunk(const LogChunk& chunk) {
  return {{"stage_index", chunk.stage_index.value},
          {"attempt_number", chunk.attempt_number},
          {"process_index", chunk.process_index},
          {"is_standard_error", chunk.is_standard_error},
          {"text", chunk.text}};
}

void print_document(const Json& document) {
  // Processes can print bytes that are not UTF-8.
  fmt::print("{}\n", document.dump(2, ' ', false, Json::error_handler_t::replace));
}

}  // namespace

void print_json(const StartedCluster& cluster) {
  print_document(
      {{"client_file", cluster.client_file.string()}, {"dashboard_url", cluster.info.dashboard_url}});
}

void print_json(const ClusterInfo& cluster) {
  print_document({{"coordinators", convert_all(cluster.coordinators, convert_coordinator)},
                  {"workers", convert_all(cluster.workers, convert_worker)},
                  {"accounts", convert_all(cluster.accounts, convert_account)},
                  {"replication_factor", cluster.replication_factor},
                  {"stream_replication_factor", cluster.stream_replication_factor},
                  {"dashboard_url", cluster.dashboard_url},
                  {"metrics_token", cluster.metrics_token},
                  {"warnings", cluster.warnings},
                  {"metrics", cluster.metrics}});
}

void print_json(const std::vector<AccountInfo>& accounts) {
  print_document({{"accounts", convert_all(accounts, convert_account)}});
}

void print_json(const JobInfo& job) {
  Json document = convert_job_summary(job);
  document["stages"] = convert_all(job.stages, convert_stage);
  print_document(document);
}

void print_json(const std::vector<JobInfo>& jobs) {
  print_document({{"jobs", convert_all(jobs, convert_job_summary)}});
}

void print_json(const std::vector<DatasetInfo>& datasets) {
  print_document({{"datasets", convert_all(datasets, convert_dataset)}});
}

void print_json(const std::vector<LogChunk>& chunks) {
  print_document({{"logs", convert_all(chunks, convert_log_chunk)}});
}

}  // namespace lockstep::cli
