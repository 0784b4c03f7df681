#include "beamlines/program/compute_jobs.h"

#include <cmath>
#include <cstring>
#include <ctime>

#include "lockstep/collectives.h"
#include "lockstep/gang.h"
#include "ptycho/records/serialization.h"
#include "utilities/unix_time.h"

namespace lockstep::ptycho {
namespace {

constexpr char kComputeFunction[] = "compute";
constexpr double kRoundSeconds = 0.1;

double get_thread_cpu_seconds() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
}

void use_cpu_time(double seconds) {
  volatile double value = 2;
  for (const double end = get_thread_cpu_seconds() + seconds; get_thread_cpu_seconds() < end;) {
    for (int index = 0; index < 10'000; ++index) value = std::sqrt(value) + 1;
  }
}

Result<ComputeJobPlan> decode_parameters(std::string_view parameters) {
  ComputeJobPlan plan;
  FieldReader reader(to_bytes(parameters));
  reader.read_array(plan.process_seconds);
  reader.read_values(plan.checkpoint_seconds);
  LOCKSTEP_RETURN_IF_ERROR(reader.get_status("parameters"));
  return plan;
}

Status write_work(StageContext& context, double start_time, double cpu_seconds, uint32_t slot_count) {
  const KeptWork work{start_time, get_unix_time(), cpu_seconds * slot_count, static_cast<double>(slot_count)};
  return context.write_record(std::as_bytes(std::span(&work, 1)));
}

Status compute_task(Task& task) {
  LOCKSTEP_ASSIGN_OR_RETURN(const ComputeJobPlan plan, decode_parameters(task.parameters()));
  const double start_time = get_unix_time();
  const double seconds = plan.process_seconds.at(task.task_index());
  use_cpu_time(seconds);
  return write_work(task, start_time, seconds, 1);
}

Status compute_rank(Gang& gang) {
  LOCKSTEP_ASSIGN_OR_RETURN(const ComputeJobPlan plan, decode_parameters(gang.parameters()));
  const RoundLoop loop{
      .round_count = static_cast<uint64_t>(std::ceil(plan.process_seconds.at(0) / kRoundSeconds)),
      .checkpoint_interval = static_cast<uint64_t>(std::round(plan.checkpoint_seconds / kRoundSeconds))};
  return gang.iterate_rounds(loop, [&](uint64_t /*round*/) -> Status {
    const double start_time = get_unix_time();
    use_cpu_time(kRoundSeconds);
    LOCKSTEP_RETURN_IF_ERROR(gang.communicator().barrier());
    return gang.rank() == 0 ? write_work(gang, start_time, kRoundSeconds, gang.rank_count()) : Status();
  });
}

}  // namespace

void add_compute_functions(FunctionRegistry& registry) {
  registry.task_functions[kComputeFunction] = compute_task;
  registry.gang_functions[kComputeFunction] = compute_rank;
}

Job make_compute_job(const ComputeJobPlan& plan) {
  const bool is_gang = plan.rank_count > 0;
  Stage stage{.kind = is_gang ? StageKind::kGang : StageKind::kTask,
              .function = kComputeFunction,
              .process_count = is_gang ? plan.rank_count : static_cast<uint32_t>(plan.process_seconds.size()),
              .is_output = true};
  FieldWriter writer(stage.parameters);
  writer.write_array(plan.process_seconds);
  writer.write_values(plan.checkpoint_seconds);
  return {.name = kComputeFunction, .stages = {std::move(stage)}};
}

Status read_kept_work(Client& client, JobId job_id, std::vector<KeptWork>& work) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto reader, client.open_output(job_id, {0}));
  return reader->visit_records([&](ByteSpan record) {
    std::memcpy(&work.emplace_back(), record.data(), std::min(record.size(), sizeof(KeptWork)));
    return Status();
  });
}

}  // namespace lockstep::ptycho
