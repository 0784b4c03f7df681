// The value types of lockstep/job.h, lockstep/job_info.h and lockstep/stream.h.
#include "bindings.h"
#include "lockstep/job_info.h"
#include "lockstep/stream.h"

namespace lockstep::python {
namespace {

template <typename Class, typename Enumeration>
auto make_name_getter(Enumeration Class::*member) {
  return [member](const Class& object) { return to_string(object.*member); };
}

/// For text from processes, which may not be UTF-8.
template <typename Class>
auto make_text_getter(std::string Class::*member) {
  return
      [member](const Class& object) { return py::bytes(object.*member).attr("decode")("utf-8", "replace"); };
}

void bind_definitions(py::module_& module) {
  py::enum_<StageKind>(module, "StageKind").value("TASK", StageKind::kTask).value("GANG", StageKind::kGang);
  py::class_<SavedDataset>(module, "SavedDataset").def(py::init<std::string>());
  py::class_<StreamSource>(module, "StreamSource").def(py::init<std::string>());
  py::class_<UploadedDataset>(module, "UploadedDataset")
      .def(py::init<decltype(UploadedDataset::partitions)>());
  py::class_<Input>(module, "Input").def(py::init<decltype(Input::source), bool, bool>());
  py::class_<Program>(module, "Program")
      .def(py::init<>())
      .def_readwrite("executable", &Program::executable)
      .def_readwrite("arguments", &Program::arguments)
      .def_readwrite("files", &Program::files)
      .def_readwrite("environment", &Program::environment)
      .def_readwrite("working_directory", &Program::working_directory)
      .def_readwrite("uses_runtime", &Program::uses_runtime);
  py::class_<RankResources>(module, "RankResources").def(py::init<uint32_t, uint32_t, uint64_t>());
  py::class_<Stage>(module, "Stage")
      .def(py::init<>())
      .def_readwrite("name", &Stage::name)
      .def_readwrite("kind", &Stage::kind)
      .def_readwrite("program", &Stage::program)
      .def_readwrite("function", &Stage::function)
      .def_readwrite("parameters", &Stage::parameters)
      .def_readwrite("inputs", &Stage::inputs)
      .def_readwrite("process_count", &Stage::process_count)
      .def_readwrite("output_partition_count", &Stage::output_partition_count)
      .def_readwrite("is_output", &Stage::is_output)
      .def_readwrite("saved_name", &Stage::saved_name)
      .def_readwrite("max_user_failures", &Stage::max_user_failures)
      .def_readwrite("max_infrastructure_failures", &Stage::max_infrastructure_failures)
      .def_readwrite("reserves_slots", &Stage::reserves_slots)
      .def_readwrite("minimum_rank_count", &Stage::minimum_rank_count)
      .def_readwrite("replaces_stragglers", &Stage::replaces_stragglers)
      .def_readwrite("defers_slots", &Stage::defers_slots)
      .def_readwrite("producer_slot_count", &Stage::producer_slot_count)
      .def_readwrite("rank_resources", &Stage::rank_resources)
      .def_readwrite("collective_timeout", &Stage::collective_timeout);
  py::class_<Job>(module, "Job")
      .def(py::init<>())
      .def_readwrite("name", &Job::name)
      .def_readwrite("stages", &Job::stages)
      .def_readwrite("priority", &Job::priority)
      .def_readwrite("required_labels", &Job::required_labels)
      .def_readwrite("queue_timeout", &Job::queue_timeout)
      .def_readwrite("submission_key", &Job::submission_key)
      .def("add_stage", &Job::add_stage);
}

void bind_snapshots(py::module_& module) {
  py::class_<Progress>(module, "Progress")
      .def_readonly("completed_count", &Progress::completed_count)
      .def_readonly("total_count", &Progress::total_count)
      .def_readonly("metrics", &Progress::metrics);
  py::class_<ProcessInfo>(module, "ProcessInfo")
      .def_readonly("index", &ProcessInfo::index)
      .def_readonly("worker_id", &ProcessInfo::worker_id)
      .def_readonly("pid", &ProcessInfo::pid);
  py::class_<AttemptInfo>(module, "AttemptInfo")
      .def_readonly("attempt_number", &AttemptInfo::attempt_number)
      .def_property_readonly("state", make_name_getter(&AttemptInfo::state))
      .def_readonly("restored_round", &AttemptInfo::restored_round)
      .def_property_readonly("abort_reason", make_text_getter(&AttemptInfo::abort_reason))
      .def_readonly("failed_rank", &AttemptInfo::failed_rank)
      .def_readonly("failed_worker_id", &AttemptInfo::failed_worker_id)
      .def_property_readonly("log_tail", make_text_getter(&AttemptInfo::log_tail))
      .def_readonly("wire_up_seconds", &AttemptInfo::wire_up_seconds)
      .def_readonly("wire_up_phase_seconds", &AttemptInfo::wire_up_phase_seconds)
      .def_readonly("ranks", &AttemptInfo::ranks)
      .def_readonly("ready_time", &AttemptInfo::ready_time)
      .def_readonly("allocation_time", &AttemptInfo::allocation_time)
      .def_readonly("end_time", &AttemptInfo::end_time)
      .def_readonly("release_time", &AttemptInfo::release_time);
  py::class_<StageInfo>(module, "StageInfo")
      .def_readonly("name", &StageInfo::name)
      .def_property_readonly("kind", make_name_getter(&StageInfo::kind))
      .def_property_readonly("state", make_name_getter(&StageInfo::state))
      .def_readonly("wait_reason", &StageInfo::wait_reason)
      .def_readonly("process_count", &StageInfo::process_count)
      .def_readonly("succeeded_task_count", &StageInfo::succeeded_task_count)
      .def_readonly("retried_task_count", &StageInfo::retried_task_count)
      .def_readonly("running_tasks", &StageInfo::running_tasks)
      .def_readonly("acknowledged_round", &StageInfo::acknowledged_round)
      .def_readonly("attempts", &StageInfo::attempts)
      .def_readonly("progress", &StageInfo::progress)
      .def_readonly("start_time", &StageInfo::start_time)
      .def_readonly("end_time", &StageInfo::end_time);
  py::class_<JobInfo>(module, "JobInfo")
      .def_readonly("job_id", &JobInfo::job_id)
      .def_readonly("name", &JobInfo::name)
      .def_readonly("user", &JobInfo::user)
      .def_readonly("priority", &JobInfo::priority)
      .def_property_readonly("state", make_name_getter(&JobInfo::state))
      .def_readonly("wait_reason", &JobInfo::wait_reason)
      .def_readonly("used_slot_count", &JobInfo::used_slot_count)
      .def_readonly("submit_time", &JobInfo::submit_time)
      .def_readonly("end_time", &JobInfo::end_time)
      .def_readonly("stages", &JobInfo::stages)
      .def_property_readonly("has_ended", &JobInfo::has_ended)
      .def("raise_error", [](const JobInfo& job) { unwrap(job.error); });
  py::class_<LogChunk>(module, "LogChunk")
      .def_readonly("stage_index", &LogChunk::stage_index)
      .def_readonly("attempt_number", &LogChunk::attempt_number)
      .def_readonly("process_index", &LogChunk::process_index)
      .def_readonly("is_standard_error", &LogChunk::is_standard_error)
      .def_property_readonly("text", make_text_getter(&LogChunk::text));
  py::class_<LogPage>(module, "LogPage")
      .def_readonly("chunks", &LogPage::chunks)
      .def_readonly("next_cursor", &LogPage::next_cursor)
      .def_readonly("is_complete", &LogPage::is_complete);
  py::class_<Preview>(module, "Preview")
      .def_readonly("height", &Preview::height)
      .def_readonly("width", &Preview::width)
      .def_property_readonly("pixels", [](const Preview& preview) { return py::bytes(preview.pixels); });
  py::class_<CoordinatorInfo>(module, "CoordinatorInfo")
      .def_readonly("address", &CoordinatorInfo::address)
      .def_readonly("pid", &CoordinatorInfo::pid)
      .def_readonly("is_leader", &CoordinatorInfo::is_leader);
  py::class_<WorkerInfo>(module, "WorkerInfo")
      .def_readonly("worker_id", &WorkerInfo::worker_id)
      .def_readonly("host", &WorkerInfo::host)
      .def_readonly("pid", &WorkerInfo::pid)
      .def_readonly("data_directory", &WorkerInfo::data_directory)
      .def_readonly("slot_count", &WorkerInfo::slot_count)
      .def_readonly("free_slot_count", &WorkerInfo::free_slot_count)
      .def_readonly("gpu_count", &WorkerInfo::gpu_count)
      .def_readonly("free_gpu_count", &WorkerInfo::free_gpu_count)
      .def_readonly("memory_bytes", &WorkerInfo::memory_bytes)
      .def_readonly("free_memory_bytes", &WorkerInfo::free_memory_bytes)
      .def_readonly("labels", &WorkerInfo::labels)
      .def_readonly("rack", &WorkerInfo::rack)
      .def_readonly("storage_used_bytes", &WorkerInfo::storage_used_bytes)
      .def_readonly("storage_free_bytes", &WorkerInfo::storage_free_bytes)
      .def_readonly("health", &WorkerInfo::health)
      .def_readonly("health_reason", &WorkerInfo::health_reason)
      .def_readonly("state", &WorkerInfo::state);
  py::class_<ClusterInfo>(module, "ClusterInfo")
      .def_readonly("coordinators", &ClusterInfo::coordinators)
      .def_readonly("workers", &ClusterInfo::workers)
      .def_readonly("replication_factor", &ClusterInfo::replication_factor)
      .def_readonly("stream_replication_factor", &ClusterInfo::stream_replication_factor)
      .def_readonly("dashboard_url", &ClusterInfo::dashboard_url)
      .def_readonly("warnings", &ClusterInfo::warnings)
      .def_readonly("metrics", &ClusterInfo::metrics);
  py::class_<DatasetInfo>(module, "DatasetInfo")
      .def_readonly("name", &DatasetInfo::name)
      .def_readonly("user", &DatasetInfo::user)
      .def_readonly("readers", &DatasetInfo::readers)
      .def_readonly("is_stream", &DatasetInfo::is_stream)
      .def_readonly("is_sealed", &DatasetInfo::is_sealed)
      .def_readonly("record_count", &DatasetInfo::record_count)
      .def_readonly("size_bytes", &DatasetInfo::size_bytes)
      .def_readonly("creation_time", &DatasetInfo::creation_time)
      .def_readonly("attributes", &DatasetInfo::attributes);
}

}  // namespace

void bind_jobs(py::module_& module) {
  bind_definitions(module);
  bind_snapshots(module);
}

}  // namespace lockstep::python
