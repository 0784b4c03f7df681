#include "dashboard/documents.h"

#include <nlohmann/json.hpp>
#include <set>

#include "utilities/unix_time.h"

namespace lockstep::dashboard {
namespace {

using Json = nlohmann::json;

std::string serialize_document(Json document) {
  document["time"] = get_unix_time();
  return document.dump(-1, ' ', false, Json::error_handler_t::replace);
}

template <typename Range, typename Converter>
Json convert_each(const Range& elements, Converter convert) {
  Json array = Json::array();
  for (const auto& element : elements) array.push_back(convert(element));
  return array;
}

Json convert_metrics(const google::protobuf::Map<std::string, double>& metrics) {
  return std::map<std::string, double>(metrics.begin(), metrics.end());
}

Json convert_progress(const proto::Progress& progress) {
  return {{"completed_count", progress.completed_count()},
          {"total_count", progress.total_count()},
          {"metrics", convert_metrics(progress.metrics())}};
}

Json convert_account(const proto::AccountInfo& info) {
  const proto::Account& account = info.account();
  return {{"name", account.name()},
          {"users", account.users()},
          {"guaranteed_slot_count", account.guaranteed_slot_count()},
          {"used_slot_count", info.used_slot_count()},
          {"maximum_priority", account.has_maximum_priority() ? Json(account.maximum_priority()) : Json()},
          {"storage_quota_bytes",
           account.has_storage_quota_bytes() ? Json(account.storage_quota_bytes()) : Json()},
          {"stored_bytes", info.stored_bytes()}};
}

Json convert_worker(const proto::WorkerInfo& worker) {
  return {{"worker_id", worker.address().worker_id()},
          {"host", worker.address().host()},
          {"slot_count", worker.slot_count()},
          {"free_slot_count", worker.free_slot_count()},
          {"state", worker.state()},
          {"health", worker.health()},
          {"health_reason", worker.health_reason()}};
}

Json convert_attempt(const proto::AttemptInfo& attempt) {
  constexpr const char* kStateNames[] = {"launching", "running", "fenced", "committed", "loading"};
  return {{"attempt_number", attempt.attempt_number()},
          {"state", kStateNames[attempt.state()]},
          {"restored_round", attempt.restored_round()},
          {"abort_reason", attempt.abort_reason()},
          {"failed_rank", attempt.has_failed_rank() ? Json(attempt.failed_rank()) : Json()},
          {"failed_worker_id", attempt.has_failed_worker_id() ? Json(attempt.failed_worker_id()) : Json()},
          {"log_tail", attempt.log_tail()},
          {"wire_up_seconds", attempt.wire_up_seconds()},
          {"ready_time", attempt.ready_time()},
          {"allocation_time", attempt.allocation_time()},
          {"end_time", attempt.end_time()}};
}

const char* get_state_name(proto::JobState state) {
  constexpr const char* kNames[] = {"queued", "running", "succeeded", "failed", "cancelled"};
  return kNames[state];
}

Json convert_stage(const proto::StageInfo& stage) {
  constexpr const char* kKindNames[] = {"task", "gang", "service"};
  return {{"name", stage.name()},
          {"kind", kKindNames[stage.kind()]},
          {"state", get_state_name(stage.state())},
          {"wait_reason", stage.wait_reason()},
          {"process_count", stage.process_count()},
          {"succeeded_task_count", stage.succeeded_task_count()},
          {"retried_task_count", stage.retried_task_count()},
          {"acknowledged_round", stage.acknowledged_round()},
          {"attempts", convert_each(stage.attempts(), convert_attempt)},
          {"progress", convert_progress(stage.progress())},
          {"start_time", stage.start_time()},
          {"end_time", stage.end_time()},
          {"history", Json::array()},
          {"previews", Json::array()}};
}

Json convert_job_summary(const proto::JobInfo& job) {
  return {{"job_id", job.job_id()},
          {"name", job.name()},
          {"user", job.user()},
          {"priority", job.priority()},
          {"state", get_state_name(job.state())},
          {"error", job.error().message()},
          {"wait_reason", job.wait_reason()},
          {"used_slot_count", job.used_slot_count()},
          {"submit_time", job.submit_time()},
          {"end_time", job.end_time()}};
}

Json convert_preview(const std::pair<const std::string, StageTelemetry::VersionedPreview>& entry) {
  const auto& [name, preview] = entry;
  return {{"name", name}, {"version", preview.version}};
}

Json convert_log_chunk(const proto::LogChunk& chunk) {
  return {{"stage_index", chunk.stage_index()},
          {"attempt_number", chunk.attempt_number()},
          {"process_index", chunk.process_index()},
          {"is_standard_error", chunk.is_standard_error()},
          {"text", chunk.text()}};
}

Json convert_stream(const AttributedStream& stream) {
  return {{"name", stream.name},
          {"creation_time", stream.creation_time},
          {"record_count", stream.record_count},
          {"attributes", stream.attributes}};
}

}  // namespace

std::string format_overview(const proto::ClusterInfo& cluster, const proto::JobList& jobs) {
  return serialize_document({{"coordinator_count", cluster.coordinators_size()},
                             {"replication_factor", cluster.replication_factor()},
                             {"metrics", convert_metrics(cluster.metrics())},
                             {"workers", convert_each(cluster.workers(), convert_worker)},
                             {"accounts", convert_each(cluster.accounts(), convert_account)},
                             {"jobs", convert_each(jobs.jobs(), convert_job_summary)}});
}

std::string format_job(const proto::JobInfo& job, const std::map<uint32_t, StageTelemetry>& telemetry) {
  Json document = convert_job_summary(job);
  Json& stages = document["stages"] = convert_each(job.stages(), convert_stage);
  for (const auto& [stage_index, stage_telemetry] : telemetry) {
    if (stage_index >= stages.size()) continue;
    stages[stage_index]["history"] = convert_each(stage_telemetry.history, convert_progress);
    stages[stage_index]["previews"] = convert_each(stage_telemetry.previews, convert_preview);
  }
  return serialize_document(std::move(document));
}

std::string format_coordinators(const proto::ClusterInfo& cluster) {
  std::set<std::string> addresses;
  for (const proto::CoordinatorInfo& coordinator : cluster.coordinators())
    addresses.insert(coordinator.dashboard_address());
  // Coordinators on different machines can have the same loopback address.
  for (const proto::CoordinatorInfo& coordinator : cluster.coordinators()) {
    if (coordinator.is_leader()) addresses.erase(coordinator.dashboard_address());
  }
  addresses.erase("");
  return serialize_document({{"standby_addresses", addresses}});
}

std::string format_streams(const AttributedStreamPage& page) {
  return serialize_document(
      {{"streams", convert_each(page.streams, convert_stream)}, {"next_name", page.next_name}});
}

std::string format_logs(const proto::Logs& logs) {
  return serialize_document({{"chunks", convert_each(logs.chunks(), convert_log_chunk)}});
}

std::string format_metrics(const std::map<std::string, double>& metrics) {
  std::string text;
  std::string_view previous_name;
  for (const auto& [name_with_labels, value] : metrics) {
    const std::string_view name = std::string_view(name_with_labels).substr(0, name_with_labels.find('{'));
    if (std::exchange(previous_name, name) != name)
      text += fmt::format("# TYPE {} {}\n", name, name.ends_with("_total") ? "counter" : "gauge");
    text += fmt::format("{} {}\n", name_with_labels, value);
  }
  return text;
}

std::string format_worker_metrics(const proto::ClusterInfo& cluster) {
  std::string text;
  for (const auto& [name, get_value] :
       {std::pair("lockstep_worker_storage_used_bytes", &proto::WorkerInfo::storage_used_bytes),
        std::pair("lockstep_worker_storage_free_bytes", &proto::WorkerInfo::storage_free_bytes)}) {
    text += fmt::format("# TYPE {} gauge\n", name);
    for (const proto::WorkerInfo& worker : cluster.workers()) {
      if (worker.state() == "lost") continue;
      text += fmt::format("{}{{worker_id=\"{}\"}} {}\n", name, worker.address().worker_id(),
                          (worker.*get_value)());
    }
  }
  text += "# TYPE lockstep_worker_health gauge\n";
  for (const proto::WorkerInfo& worker : cluster.workers()) {
    text += fmt::format("lockstep_worker_health{{worker_id=\"{}\",health=\"{}\"}} 1\n",
                        worker.address().worker_id(), worker.health());
  }
  return text;
}

}  // namespace lockstep::dashboard
