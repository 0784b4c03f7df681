#include <thread>

#include "faults/workload/history.h"
#include "faults/workload/parameters.h"
#include "faults/workload/values.h"
#include "faults/workload/workload.h"
#include "lockstep/client.h"

namespace lockstep::faults {
namespace {

constexpr StageIndex kSumStage{2};
constexpr StageIndex kGangStage{3};
constexpr StageIndex kCopyStage{4};
constexpr Duration kObservationInterval = std::chrono::milliseconds(50);
constexpr size_t kSegmentSizeBytes = 32 * sizeof(Record);

const History& get_history() {
  static const History history("client", 0, 0);
  return history;
}

Job make_job(const Parameters& parameters) {
  Program program{.environment = {{kParametersVariable, std::getenv(kParametersVariable)}}};
  if (!parameters.uploads_program) {
    program.arguments = {std::filesystem::read_symlink(std::exchange(program.executable, {}))};
  }
  Job job{.name = parameters.name};
  Input input{StreamSource{parameters.name}};
  const auto append_stage = [&](Stage stage) {
    stage.program = program;
    stage.inputs = {input};
    input = {job.add_stage(std::move(stage))};
  };
  append_stage({.function = "route", .output_partition_count = parameters.partition_count});
  append_stage({.function = "tag", .output_partition_count = parameters.partition_count});
  append_stage({.function = "sum", .is_output = parameters.keeps_task_output});
  append_stage({.kind = StageKind::kGang,
                .function = "gang",
                .process_count = parameters.rank_count,
                .is_output = parameters.keeps_output});
  append_stage({.function = "copy", .is_output = parameters.keeps_output});
  job.stages[kGangStage.value].program.environment[kGangVariable] = "1";
  return job;
}

Status write_stream(Client& client, const Parameters& parameters) {
  LOCKSTEP_ASSIGN_OR_RETURN(
      const auto writer,
      client.open_stream_writer(parameters.name, {.segment_size_bytes = kSegmentSizeBytes,
                                                  .maximum_unacknowledged_bytes = kSegmentSizeBytes / 2}));
  for (uint64_t index = 0; index < parameters.record_count; ++index) {
    get_history().enter_phase("ingest", index);
    const Record record = make_record(index, 0, mix_bits(parameters.seed + index));
    LOCKSTEP_RETURN_IF_ERROR(writer->append_record(encode_value(record)).status());
  }
  LOCKSTEP_RETURN_IF_ERROR(writer->close());
  return client.seal_stream(parameters.name);
}

/// Records the read unless the dataset does not exist yet.
Status read_dataset(std::string_view dataset, const Result<std::unique_ptr<RecordReader>>& reader) {
  LOCKSTEP_RETURN_IF_ERROR(reader.status().with_context(dataset));
  Json records = Json::array();
  LOCKSTEP_RETURN_IF_ERROR(visit_decoded_records(**reader, [&](const Record& record) {
                             records.push_back({record.key, record.origin, record.get_value()});
                             return Status();
                           }).with_context(dataset));
  get_history().record_event("read", {{"dataset", dataset}, {"records", records}});
  return {};
}

/// Until the job ends, records what a user sees: the acknowledged round, and the output once it is readable.
Status observe_job(Client& client, JobId job_id) {
  uint64_t acknowledged_round = 0;
  bool needs_output = get_parameters().keeps_output;
  while (true) {
    LOCKSTEP_ASSIGN_OR_RETURN(const JobInfo job, client.wait_for_job(job_id, kObservationInterval));
    const uint64_t round = job.stages.at(kGangStage.value).acknowledged_round;
    if (std::exchange(acknowledged_round, round) != round) {
      get_history().record_event("acknowledgement", {{"round", round}});
    }
    if (job.has_ended()) return job.error;
    if (!needs_output) continue;
    const Status status = read_dataset("gang", client.open_output(job_id, kGangStage));
    needs_output = status.code() == ErrorCode::kNotFound;
    if (!needs_output) LOCKSTEP_RETURN_IF_ERROR(status);
  }
}

Status read_results(Client& client, JobId job_id) {
  const Job job = make_job(get_parameters());
  for (const StageIndex index : {kSumStage, kGangStage, kCopyStage}) {
    const Stage& stage = job.stages[index.value];
    if (stage.is_output)
      LOCKSTEP_RETURN_IF_ERROR(read_dataset(stage.function, client.open_output(job_id, index)));
  }
  return read_dataset("stream", client.open_dataset(job.name));
}

}  // namespace

Status run_job() {
  const Parameters& parameters = get_parameters();
  const History& history = get_history();
  LOCKSTEP_ASSIGN_OR_RETURN(const auto client, Client::connect());
  LOCKSTEP_RETURN_IF_ERROR(client->create_stream(parameters.name));
  history.enter_phase("submit");
  LOCKSTEP_ASSIGN_OR_RETURN(const JobId job_id, client->submit_job(make_job(parameters)));
  history.record_event("submitted", {{"job_id", job_id.value}});
  LOCKSTEP_RETURN_IF_ERROR(write_stream(*client, parameters).with_context("write the stream"));
  history.enter_phase("wait");
  LOCKSTEP_RETURN_IF_ERROR(observe_job(*client, job_id));
  history.enter_phase("read");
  LOCKSTEP_RETURN_IF_ERROR(read_results(*client, job_id));
  history.enter_phase("ended");
  return {};
}

Status read_results(JobId job_id) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto client, Client::connect());
  return read_results(*client, job_id);
}

}  // namespace lockstep::faults
